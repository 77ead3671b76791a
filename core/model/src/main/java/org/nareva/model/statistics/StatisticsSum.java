package org.nareva.model.statistics;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.nareva.privacy.PatientSum;
import org.nareva.privacy.SiteSum;
import org.nareva.records.EncodedRecord;
import org.nareva.records.Snapshot;

/**
 * A site's sum for a {@link CohortQuery}. The records of one privacy unit, a patient or the whole
 * site, are averaged down to {@code max_records}. Their norm is then at most 1, which {@link
 * PatientSum} enforces regardless.
 */
public final class StatisticsSum {
  private final CohortQuery query;
  private final PatientSum sum;

  // The current unit. indices[0, indexCount) are the coordinates at which counts is positive.
  private final double[] counts;
  private final int[] indices;
  private int indexCount;
  private long recordCount;
  private long position;

  private StatisticsSum(CohortQuery query) {
    this.query = query;
    counts = new double[query.getLength()];
    indices = new int[counts.length];
    sum = new PatientSum(IntStream.range(0, counts.length).toArray(), new int[0], new double[0]);
  }

  /** {@code snapshot} has the query's columns. Returns the sum in clip norms. */
  public static SiteSum compute(CohortQuery query, Snapshot snapshot, Path scratchDirectory)
      throws IOException {
    var total = new StatisticsSum(query);
    CohortQuery.Reader reader = query.createReader();
    reader
        .columns()
        .visitRecords(
            snapshot,
            query.isByPatient() ? scratchDirectory : null,
            reader.encoder(),
            total::addRecord);
    total.commitUnit();
    return total.sum.computeTotal();
  }

  private void addRecord(EncodedRecord record) {
    if (query.isByPatient() && record.getPosition() != position) {
      commitUnit();
      position = record.getPosition();
    }
    recordCount++;
    for (int feature = 0; feature < record.getFeatureCount(); feature++) {
      int index = record.getIndex(feature) - 1;
      if (counts[index] == 0 && record.getValue(feature) > 0) {
        indices[indexCount++] = index;
      }
      counts[index] += record.getValue(feature);
    }
  }

  private void commitUnit() {
    double divisor =
        query.getCountsPerNorm() * Math.max(1, (double) recordCount / query.getMaxRecords());
    for (int slot = 0; slot < indexCount; slot++) {
      sum.addValue(indices[slot], counts[indices[slot]] / divisor);
      counts[indices[slot]] = 0;
    }
    sum.commitPatient();
    indexCount = 0;
    recordCount = 0;
  }
}
