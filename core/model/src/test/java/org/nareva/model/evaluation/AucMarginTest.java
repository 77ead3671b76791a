package org.nareva.model.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AucMarginTest {
  @Test
  void omitsAucMarginBelowTenRecordsOfOneOutcome() {
    assertThat(Evaluation.summarizeLogits(new double[1], new double[99]).aucMargin()).isNull();
    assertThat(Evaluation.summarizeLogits(new double[99], new double[9]).aucMargin()).isNull();
    assertThat(Evaluation.summarizeLogits(new double[10], new double[10]).aucMargin()).isNotNull();
  }
}
