package org.nareva.model.heldout;

/**
 * The coordinates of an evaluation, and the weight of one record in each. Every group has a block
 * for each label:
 *
 * <pre>
 * records | pairs | omitted records | distances | mean of the models' histograms | half their difference
 * </pre>
 *
 * @param columnCount the most subgroups that one record is in
 * @param recordLimit a patient has full weight with this many equal records of the rarer label
 * @param outcomeRate the expected one. It divides the noise between the labels, and biases nothing.
 */
record ScoreLayout(
    int groupCount, int columnCount, boolean isPaired, double recordLimit, double outcomeRate) {
  static final int RECORDS = 0;

  /**
   * For each record, its patient's other records in the block. They raise the sampling variance.
   */
  static final int PAIRS = 1;

  /** The records that clipping has removed. */
  static final int OMITTED = 2;

  /** For each record, the squared distance between its two scores, as a fraction of the maximum. */
  static final int DISTANCES = 3;

  static final int MEAN_START = 4;
  static final int DIFFERENCE_START = MEAN_START + ScoreBasis.LENGTH;

  /** In bins. */
  static final double MAX_DISTANCE = 12;

  /** Of a record's squared norm: in its count, and in its distance. */
  private static final double SCALAR_SHARE = 0.1;

  private static final double MIN_LABEL_WEIGHT = 1.0 / 3;

  int getLength() {
    return 2 * groupCount * getBlockLength();
  }

  int getBlockLength() {
    return DIFFERENCE_START + (isPaired ? ScoreBasis.LENGTH : 0);
  }

  /**
   * Block {@code 2 * group + 1} has the group's positive records, and the one before the others.
   */
  static int getBlock(int group, boolean isPositive) {
    return 2 * group + (isPositive ? 1 : 0);
  }

  /** Returns the value that one unit of the sum at {@code offset} adds to {@code block}. */
  double getWeight(int block, int offset) {
    double groupShare = columnCount == 0 ? 1 : 0.5 / (block < 2 ? 1 : columnCount);
    double histogramWeight = Math.sqrt(1 - SCALAR_SHARE * (isPaired ? 2 : 1));
    double partWeight =
        switch (offset) {
          case RECORDS, DISTANCES -> Math.sqrt(SCALAR_SHARE);
          case PAIRS -> 0.4 / getMaxPairCount(block);
          case OMITTED -> 0.25;
          case MEAN_START -> histogramWeight;
          // The differences of a patient's records are small and nearly orthogonal, so a gain
          // fits the clip norm.
          case DIFFERENCE_START -> histogramWeight * Math.max(1, 2 * recordLimit / 3);
          default -> throw new IllegalArgumentException("offset " + offset + " starts no sum");
        };
    return partWeight * Math.sqrt(groupShare) * getLabelWeight(block) / recordLimit;
  }

  /** Exceeds the records that clipping leaves to a patient in {@code block}. */
  double getMaxPairCount(int block) {
    return 2 * recordLimit / getLabelWeight(block);
  }

  private double getLabelWeight(int block) {
    double labelRate = block % 2 == 1 ? outcomeRate : 1 - outcomeRate;
    return Math.clamp(Math.sqrt((1 - labelRate) / labelRate), MIN_LABEL_WEIGHT, 1);
  }
}
