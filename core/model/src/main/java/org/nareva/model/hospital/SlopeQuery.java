package org.nareva.model.hospital;

import java.util.Map;
import java.util.Optional;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;

/**
 * Asks sites how far the model's calibration slope on their records is from 1. The response is the
 * last coordinate of the clipped update, so no query changes the privacy cost.
 *
 * @param share the fraction of the squared clip norm that the response may use, in (0, 1)
 * @param scale the slope's logarithm at which the response starts to saturate
 * @param gain the factor by which the published weights exceed those that sites train
 */
public record SlopeQuery(double share, double scale, double gain) {
  public static final String METADATA_KEY = "slope_query";

  static final double MAX_GAIN = 100;

  /** Returns the query in the metadata of {@code model}, if it has one. */
  public static Optional<SlopeQuery> findIn(FloatTensors model) throws InvalidTensorFileException {
    return model.metadata().containsKey(METADATA_KEY)
        ? Optional.of(readFrom(model))
        : Optional.empty();
  }

  static SlopeQuery readFrom(FloatTensors model) throws InvalidTensorFileException {
    double[] values = new double[3];
    MetadataNumbers.parseInto(values, model, METADATA_KEY);
    var query = new SlopeQuery(values[0], values[1], values[2]);
    if (!(query.share > 0 && query.share < 1 && query.scale > 0)
        || query.gain < 1 / MAX_GAIN
        || query.gain > MAX_GAIN) {
      throw new InvalidTensorFileException(
          "%s needs a share in (0, 1), a positive scale and a gain in [0.01, 100], got %s"
              .formatted(METADATA_KEY, query));
    }
    return query;
  }

  Map<String, String> toMetadata() {
    return Map.of(METADATA_KEY, MetadataNumbers.formatArray(new double[] {share, scale, gain}));
  }

  /** Returns the query that has the same response to an error. */
  InterceptQuery toResponseCurve() {
    return new InterceptQuery(share, scale);
  }
}
