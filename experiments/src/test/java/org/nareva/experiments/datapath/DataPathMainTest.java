package org.nareva.experiments.datapath;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class DataPathMainTest {
  @Test
  void partialSumsOfThreeLeadersAddUp() {
    int status =
        new CommandLine(new DataPathMain())
            .execute("SPREAD", "--sites=9", "--rounds=2", "--dimension=500000");

    assertThat(status).isZero();
  }
}
