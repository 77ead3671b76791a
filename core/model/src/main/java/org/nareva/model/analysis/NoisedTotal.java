package org.nareva.model.analysis;

/**
 * The unmasked total of a one-round task.
 *
 * @param values in clip norms; there are {@link Analysis#getLength}
 * @param deviation of each value's noise, which is uncorrelated and nearly Gaussian
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record NoisedTotal(double[] values, double deviation, int siteCount) {}
