package org.nareva.experiments.autovector;

import org.nareva.masking.Keystream;
import org.nareva.masking.Modulus;
import org.nareva.masking.Ring;

/**
 * A mask in which each ring element covers 2048 consecutive values. It transforms 128 elements at a
 * time in loops that C2 vectorizes, and must transpose the result. Not compatible with the product.
 */
public final class RowMask {
  /** Blocks in a group, which fixes the order in which a is expanded. */
  private static final int GROUP_SIZE = 128;

  /** Lanes transposed together: the doubles in one cache line. */
  private static final int TILE_SIZE = 8;

  private final Modulus modulus;
  private final byte[] specHash;
  private final RowNtt ntt;

  public RowMask(Modulus modulus, byte[] specHash) {
    this.modulus = modulus;
    this.specHash = specHash.clone();
    ntt = new RowNtt(modulus);
  }

  /** Replaces whole blocks of signed {@code values} by the residues of {@code values + a * key}. */
  public void apply(int[] values, int[] key) {
    addSignedMask(values, key, 1);
    int q = modulus.getValue();
    for (int i = 0; i < values.length; i++) {
      values[i] += (values[i] >> 31) & q;
    }
  }

  /** Replaces whole blocks of {@code values} by {@code values - a * key}, centered on zero. */
  public void remove(int[] values, int[] key) {
    addSignedMask(values, key, -1);
  }

  private void addSignedMask(int[] values, int[] key, int sign) {
    int blockCount = values.length / Ring.DEGREE;
    Keystream publicStream = Keystream.fromSeed(specHash, "nareva/mask/v1");
    int maxLaneCount = Math.min(Math.ceilDiv(blockCount, TILE_SIZE) * TILE_SIZE, GROUP_SIZE);
    double[][] rows = new double[Ring.DEGREE][maxLaneCount];
    int[] publicRow = new int[maxLaneCount];
    double[][] blocks = new double[TILE_SIZE][Ring.DEGREE];
    for (int firstBlock = 0; firstBlock < blockCount; firstBlock += GROUP_SIZE) {
      int laneCount = Math.min(GROUP_SIZE, blockCount - firstBlock);
      for (int i = 0; i < Ring.DEGREE; i++) {
        publicStream.fillResidues(modulus, publicRow, 0, laneCount);
        ntt.loadProducts(rows[i], publicRow, sign * key[i]);
      }
      ntt.transformRows(rows);
      for (int lane = 0; lane < laneCount; lane++) {
        if (lane % TILE_SIZE == 0) {
          transposeTile(rows, lane, blocks);
        }
        double[] block = blocks[lane % TILE_SIZE];
        addCentered(values, (firstBlock + lane) * Ring.DEGREE, block, modulus.getValue());
      }
    }
  }

  private static void transposeTile(double[][] rows, int firstLane, double[][] blocks) {
    for (int i = 0; i < Ring.DEGREE; i++) {
      double[] row = rows[i];
      for (int lane = 0; lane < TILE_SIZE; lane++) {
        blocks[lane][i] = row[firstLane + lane];
      }
    }
  }

  /** The quotient is exact: its error is below 2^-9 / q, and q odd keeps it 0.5 / q from a tie. */
  private static void addCentered(int[] values, int offset, double[] block, double q) {
    double reciprocal = 1 / q;
    for (int i = 0; i < block.length; i++) {
      double sum = values[offset + i] + block[i];
      values[offset + i] = (int) (sum - q * Math.rint(sum * reciprocal));
    }
  }
}
