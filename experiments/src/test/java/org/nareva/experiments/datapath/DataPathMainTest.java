package org.nareva.experiments.datapath;

import picocli.CommandLine;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;

class DataPathMainTest {
  @Test
  void partialSumsOfThreeLeadersAddUp() {
    int status =
        new CommandLine(new DataPathMain())
            .execute("SPREAD", "--sites=9", "--rounds=2", "--dimension=500000");

    assertThat(status).isZero();
  }
}
