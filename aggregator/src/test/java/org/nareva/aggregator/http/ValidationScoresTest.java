package org.nareva.aggregator.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ValidationScoresTest {
  @Test
  void selectionIsBoundedAndStartsAtLatestVersion() {
    assertThat(ValidationScores.selectVersions(-1)).isEmpty();
    assertThat(ValidationScores.selectVersions(3)).containsExactly(3, 2, 1);
    for (int latest = 1; latest <= 2160; latest++) {
      assertThat(ValidationScores.selectVersions(latest))
          .startsWith(latest)
          .hasSizeBetween(
              Math.min(latest, ValidationScores.MAX_VERSION_COUNT / 2),
              ValidationScores.MAX_VERSION_COUNT);
    }
  }
}
