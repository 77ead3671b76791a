package org.nareva.model.evaluation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nareva.model.nesterov.FeatureStatistics;
import org.nareva.model.patient.FeatureEncoding;
import org.nareva.records.CsvRow;
import org.nareva.records.Feature;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/** Attributes a model's scores to features, and counts the codes that it knows little about. */
public final class ScoreExplainer {
  /** A term of a row's log-odds. A number's features form one term, and each code its own. */
  public record Contribution(String label, double logOdds) {}

  private final float[] weights;
  private final @Nullable IntToDoubleFunction means;

  /** By column: the count of non-missing categories or codes, and that of the unseen ones. */
  private final Map<String, long[]> codeCounts = new LinkedHashMap<>();

  public ScoreExplainer(FloatTensors model, RecordSchema schema) throws InvalidTensorFileException {
    weights = model.values();
    means = NationalStatistics.findMeans(model, schema).orElse(null);
  }

  /** Returns the metadata that an adapted copy of {@code model} must keep for its scores. */
  public static Map<String, String> selectMetadata(FloatTensors model) {
    Map<String, String> metadata = new HashMap<>(model.metadata());
    metadata
        .keySet()
        .retainAll(
            Set.of(
                FeatureMap.METADATA_KEY,
                FeatureEncoding.METADATA_KEY,
                FeatureStatistics.METADATA_KEY));
    return metadata;
  }

  /** Returns the row's terms, the largest magnitude first. */
  public List<Contribution> listContributions(CsvRow row) {
    List<Contribution> contributions = new ArrayList<>();
    for (int column = 0; column < row.featuresByColumn().size(); column++) {
      List<Feature> features = row.featuresByColumn().get(column);
      Feature.Kind kind = features.isEmpty() ? null : features.getFirst().kind();
      if (kind == Feature.Kind.LOGARITHM || kind == Feature.Kind.KNOT) {
        String label =
            kind == Feature.Kind.KNOT
                ? features.getFirst().column() + " = " + row.featureCells().get(column).strip()
                : features.get(1).formatLabel();
        contributions.add(
            new Contribution(label, features.stream().mapToDouble(this::computeTerm).sum()));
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
              (means == null ? feature.getWeight(weights) == 0 : findMean(feature) == 0) ? 1 : 0;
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
        means == null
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
    return means == null ? 0 : means.applyAsDouble(feature.index());
  }
}
