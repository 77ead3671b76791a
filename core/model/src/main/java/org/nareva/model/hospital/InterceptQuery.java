package org.nareva.model.hospital;

import java.util.Map;
import java.util.Optional;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;
import org.nareva.tensors.TensorInfo;

/**
 * What a version of the hospital unit asks sites to put in coordinate 0 of their update. The
 * response is part of the clipped update, so no query changes the privacy cost.
 *
 * @param share the fraction of the squared clip norm that the response may use, in (0, 1]
 * @param scale the error, in log-odds, at which the response starts to saturate
 */
public record InterceptQuery(double share, double scale) {
  private static final String SHARE = "intercept_share";
  private static final String SCALE = "intercept_scale";

  public InterceptQuery {
    if (!(share > 0 && share <= 1 && scale > 0 && Double.isFinite(scale))) {
      throw new IllegalArgumentException(
          "%s must be in (0, 1] and %s positive, got %s and %s"
              .formatted(SHARE, SCALE, share, scale));
    }
  }

  /** Returns the query in the metadata of {@code model}, if it has one. */
  public static Optional<InterceptQuery> findIn(TensorInfo model)
      throws InvalidTensorFileException {
    return model.metadata().containsKey(SHARE) ? Optional.of(readFrom(model)) : Optional.empty();
  }

  static InterceptQuery readFrom(TensorInfo model) throws InvalidTensorFileException {
    return createFromStored(
        MetadataNumbers.parseNonNegative(model, SHARE),
        MetadataNumbers.parseNonNegative(model, SCALE));
  }

  public static InterceptQuery createFromStored(double share, double scale)
      throws InvalidTensorFileException {
    try {
      return new InterceptQuery(share, scale);
    } catch (IllegalArgumentException e) {
      throw new InvalidTensorFileException(String.valueOf(e.getMessage()));
    }
  }

  public Map<String, String> toMetadata() {
    return Map.of(SHARE, Double.toString(share), SCALE, Double.toString(scale));
  }

  /**
   * Returns the typical fraction of the squared clip norm that remains for the features. A response
   * uses less of its share at a larger scale. At share 1, sites send no features.
   */
  double getFeatureShare() {
    return share == 1 ? 0 : 1 - share / (1 + scale * scale);
  }

  /** Returns the response, in clip norms, of a site whose log-odds are {@code error} too low. */
  double computeResponse(double error) {
    return Math.sqrt(share) * StrictMath.tanh(error / scale);
  }

  /**
   * Returns the query whose response approximates this one's mean response, over errors with a
   * normal distribution of {@code variance}.
   */
  InterceptQuery addVariance(double variance) {
    return new InterceptQuery(share, Math.sqrt(scale * scale + Math.PI / 2 * variance));
  }
}
