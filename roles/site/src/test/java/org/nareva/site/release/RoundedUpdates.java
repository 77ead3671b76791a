package org.nareva.site.release;

import java.io.IOException;
import org.nareva.masking.Segment;
import org.nareva.privacy.Release;

/** Reads whole updates for assertions. */
public final class RoundedUpdates {
  private RoundedUpdates() {}

  /** Returns the padded values in grid units, with each quotient multiplied by {@code step}. */
  public static long[] readValues(RoundedUpdate update, int dimension, int step)
      throws IOException {
    long[] result = new long[Release.getLength(dimension)];
    for (Segment segment : Segment.split(result.length)) {
      update.readSegment(
          segment,
          (start, count, values, quotients) -> {
            for (int index = 0; index < count; index++) {
              result[start + index] =
                  values[index] + (update.hasQuotients() ? (long) step * quotients[index] : 0);
            }
          });
    }
    return result;
  }
}
