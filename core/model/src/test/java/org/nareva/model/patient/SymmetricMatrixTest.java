package org.nareva.model.patient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SymmetricMatrixTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "7, 0", "7, 1", "40, 3", "64, 100"})
  void spectrumAndInverseReproduceTheMatrix(int size, int rank) {
    var random = new Random(size);
    double[][] matrix = new double[size][size];
    for (int term = 0; term < rank; term++) {
      double[] vector = random.doubles(size, -1, 1).toArray();
      for (int index = 0; index < size * size; index++) {
        matrix[index / size][index % size] += vector[index / size] * vector[index % size];
      }
    }
    double[] ones = new double[size];
    Arrays.fill(ones, 1);

    SymmetricMatrix.Spectrum spectrum = SymmetricMatrix.decompose(matrix);
    double[][] product = spectrum.createMatrix(spectrum.values());
    double[][] identity = spectrum.createMatrix(ones);
    double[][] inverseFactor = SymmetricMatrix.invertFactor(matrix, ones);

    for (int row = 0; row < size; row++) {
      double[] unit = new double[size];
      unit[row] = 1;
      assertThat(product[row]).containsExactly(matrix[row], within(1e-11));
      assertThat(identity[row]).containsExactly(unit, within(1e-12));
      double[] ridged = matrix[row].clone();
      ridged[row]++;
      assertThat(SymmetricMatrix.applyRows(inverseFactor, ones, ridged))
          .containsExactly(unit, within(1e-11));
    }
  }
}
