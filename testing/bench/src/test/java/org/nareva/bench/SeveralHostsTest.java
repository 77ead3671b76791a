package org.nareva.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.bench.host.HostServer;
import org.nareva.bench.host.RunStorage;
import org.nareva.bench.network.LinkProxy;
import org.nareva.config.Address;
import org.nareva.config.FreePorts;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs a small federation on hosts at several loopback addresses. */
class SeveralHostsTest {
  private static final String TOKEN = "a-token-for-this-test";
  private static final String WORKLOAD =
      """
      {"regions": [9], "dimension": 3000, "rounds": 3, "deadline_s": 30, "national_replicas": 1,
       "train_s": [1, 1]}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final StringWriter output = new StringWriter();
  private final List<HostServer> hosts = new ArrayList<>();

  private HostServer startHost(String name, String listenHost, int port) throws IOException {
    Path root = Files.createDirectories(directory.resolve(name));
    return new HostServer(listenHost, port, TOKEN, new RunStorage.Standalone(root, root));
  }

  private void restartHost(int index, String name) throws IOException {
    Address address = hosts.get(index).getAddress();
    hosts.get(index).close();
    hosts.set(index, startHost(name, address.host(), address.port()));
  }

  private int runBench(String token) {
    try {
      List<String> addresses = hosts.stream().map(host -> host.getAddress().toString()).toList();
      return BenchMain.createCommandLine()
          .setOut(new PrintWriter(output))
          .setErr(new PrintWriter(output))
          .execute(
              "bench",
              Files.writeString(directory.resolve("workload.json"), WORKLOAD).toString(),
              "--report=" + directory.resolve("report.json"),
              "--work-dir=" + directory.resolve("runner"),
              "--token-file=" + Files.writeString(directory.resolve("token"), token + "\n"),
              "--external-faults",
              "--national-hosts=" + addresses.get(0),
              "--region-hosts=" + String.join(",", addresses.subList(0, 3)),
              "--site-hosts=" + addresses.get(3));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @BeforeEach
  void startHosts() throws IOException {
    for (int index = 0; index < 4; index++) {
      String listenHost = LinkProxy.pickLoopbackHost();
      hosts.add(startHost("host-" + index, listenHost, FreePorts.allocateAddress().port()));
    }
  }

  @AfterEach
  void stopHosts() throws IOException {
    for (HostServer host : hosts) {
      host.close();
    }
  }

  @Test
  void survivesRestartedAndReplacedHosts() throws Exception {
    // Not the common pool: on 2 cores it has one thread, which the HTTP client also needs.
    CompletableFuture<Integer> status =
        CompletableFuture.supplyAsync(() -> runBench(TOKEN), Thread::startVirtualThread);
    while (!status.isDone() && !output.toString().contains("round 2: opened")) {
      Thread.sleep(20);
    }
    restartHost(3, "host-3");
    restartHost(1, "empty-replacement");

    assertThat(status.get()).as(output.toString()).isZero();
    JsonNode report = JsonMapper.shared().readTree(directory.resolve("report.json"));
    assertThat(
            report
                .get("outages")
                .valueStream()
                .map(each -> each.get("action").asString() + " " + each.get("subject").asString()))
        .contains("kill fleet-0", "wipe region0-replica-1");
    assertThat(report.at("/rounds/0/timeline").propertyNames())
        .contains("spec", "last_download", "last_receipt", "manifest", "saved", "read");
    assertThat(ProcessHandle.current().descendants()).isEmpty();
    try (Stream<Path> files = Files.walk(directory.resolve("host-0"))) {
      assertThat(files.filter(Files::isRegularFile))
          .isNotEmpty()
          .allMatch(file -> file.toString().endsWith(".log"));
    }
  }

  @Test
  void refusesWrongToken() {
    assertThat(runBench("another-token-of-valid-length")).isEqualTo(1);
    assertThat(output.toString()).contains("the token is wrong");
    assertThat(directory.resolve("host-0")).isEmptyDirectory();
  }
}
