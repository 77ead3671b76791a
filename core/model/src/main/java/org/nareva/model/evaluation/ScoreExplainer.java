package org.nareva.model.evaluation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nareva.model.patient.FeatureStatistics;
import org.nareva.records.CsvRow;
import org.nareva.records.EncodedRecord;
import org.nareva.records.Feature;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/** Attributes a model's scores to features, and counts the codes that it knows little about. */
public final class ScoreExplainer {
  /** A term of a row's log-odds. A number's features form one term, and each code its own. */
  public record Contribution(String label, double logOdds) {}

  private final float[] weights;
  private final @Nullable FeatureStatistics statistics;

  /** By column: the count of non-missing categories or codes, and that of the unseen ones. */
  private final Map<String, long[]> codeCounts = new LinkedHashMap<>();

  public ScoreExplainer(FloatTensors model) throws InvalidTensorFileException {
    weights = model.values();
    statistics =
        FeatureStatistics.isAttached(model)
            ? FeatureStatistics.readFrom(model, weights.length)
            : null;
  }

  /** Returns the metadata that an adapted copy of the model must keep for this class. */
  public Map<String, String> getMetadata() {
    return statistics == null ? Map.of() : statistics.toMetadata();
  }

  /** Returns the row's terms, the largest magnitude first. */
  public List<Contribution> listContributions(CsvRow row) {
    List<Contribution> contributions = new ArrayList<>();
    for (List<Feature> features : row.featuresByColumn()) {
      if (!features.isEmpty() && features.getFirst().kind() == Feature.Kind.LOGARITHM) {
        contributions.add(
            new Contribution(
                features.get(1).formatLabel(),
                features.stream().mapToDouble(this::computeTerm).sum()));
      } else {
        features.forEach(
            feature ->
                contributions.add(new Contribution(feature.formatLabel(), computeTerm(feature))));
      }
    }
    contributions.sort(
        Comparator.comparingDouble(contribution -> -Math.abs(contribution.logOdds())));
    return contributions;
  }

  /** Adds the row to the result of {@link #describeUnseenCodes}. */
  public void countCodes(CsvRow row) {
    for (List<Feature> features : row.featuresByColumn()) {
      for (Feature feature : features) {
        if ((feature.kind() == Feature.Kind.CATEGORY || feature.kind() == Feature.Kind.CODE)
            && !feature.name().isEmpty()) {
          long[] counts = codeCounts.computeIfAbsent(feature.column(), _ -> new long[2]);
          counts[0]++;
          counts[1] +=
              (statistics == null ? feature.getWeight(weights) == 0 : findMean(feature) == 0)
                  ? 1
                  : 0;
        }
      }
    }
  }

  /** Returns each column's share of unseen codes, if any has one. */
  public Optional<String> describeUnseenCodes() {
    String shares =
        codeCounts.entrySet().stream()
            .filter(entry -> entry.getValue()[1] > 0)
            .map(
                entry ->
                    String.format(
                        Locale.ROOT,
                        "%.1f%% of %s",
                        100.0 * entry.getValue()[1] / entry.getValue()[0],
                        entry.getKey()))
            .collect(Collectors.joining(", "));
    String prefix =
        statistics == null
            ? "Codes without a weight, as most unseen ones are: "
            : "Codes that were unseen or rare in training: ";
    return shares.isEmpty() ? Optional.empty() : Optional.of(prefix + shares);
  }

  /** A logarithm counts from its mean, if that is known, since 0 is no typical value. */
  private double computeTerm(Feature feature) {
    double origin = feature.kind() == Feature.Kind.LOGARITHM ? findMean(feature) : 0;
    return feature.getWeight(weights) * (feature.value() - origin);
  }

  private double findMean(Feature feature) {
    return statistics == null
        ? 0
        : statistics.getMean(EncodedRecord.computeIndex(feature.hash(), weights.length));
  }
}
