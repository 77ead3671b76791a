package org.nareva.model.heldout;

/**
 * A statistic of one model's histograms.
 *
 * @param influences by label and bin, the change of {@code value} for one more record
 * @param binningBias how far the width of the bins can move {@code value}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared; the array is not modified.
record Linearization(double value, double[][] influences, double binningBias) {}
