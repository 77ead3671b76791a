package org.nareva.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KernelStressTest {
  /**
   * A block kernel that stays with C1 allocates its vectors, which causes collections inside the
   * loop that calls it. A processor without an AVX level uses its highest.
   */
  @ParameterizedTest
  @CsvSource({"2, packBlock", "3, packBlock", "2, unpackBlock", "3, unpackBlock"})
  @Timeout(300)
  void kernelsKeepTheirResultsUnderFrequentCollections(int avxLevel, String allocatingMethod)
      throws Exception {
    List<String> command =
        new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-XX:+IgnoreUnrecognizedVMOptions",
            "-XX:UseAVX=" + avxLevel,
            "-Xbatch",
            "-XX:+UseSerialGC",
            "-Xmn3m",
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=dontinline,*.*Block*",
            "-XX:CompileCommand=dontinline,*.checkResidues",
            "-XX:CompileCommand=MaxNodeLimit,*." + allocatingMethod + ",1",
            "-cp",
            System.getProperty("java.class.path"),
            KernelStress.class.getName(),
            "1500"));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(process.getInputStream()).asString(UTF_8).endsWith("mismatches: []\n");
    assertThat(process.waitFor()).isZero();
  }
}
