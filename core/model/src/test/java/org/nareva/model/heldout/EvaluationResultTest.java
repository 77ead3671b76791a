package org.nareva.model.heldout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.model.heldout.EvaluationResult.Row;

class EvaluationResultTest {
  @ParameterizedTest
  @CsvSource({
    // The difference, its interval, and the deficits of the candidate and of the baseline.
    "-0.08, -0.12, -0.04, 0.08,",
    "0.08, 0.04, 0.12, , 0.08",
    "-0.03, -0.07, 0.01, ,",
    "0.03, -0.01, 0.07, ,",
    ", , , ,"
  })
  void onlyASignificantlyLowerAucOfAllRecordsIsADeficit(
      @Nullable Float difference,
      @Nullable Float lower,
      @Nullable Float upper,
      @Nullable Float candidateDeficit,
      @Nullable Float baselineDeficit) {
    var result =
        new EvaluationResult(
            List.of(
                new Row("auc_difference", "sex = F", -0.3f, -0.4f, -0.2f),
                new Row("auc_difference", "all", difference, lower, upper)),
            List.of());

    assertThat(result.findAucDeficit(0)).isEqualTo(Optional.ofNullable(candidateDeficit));
    assertThat(result.findAucDeficit(1)).isEqualTo(Optional.ofNullable(baselineDeficit));
  }
}
