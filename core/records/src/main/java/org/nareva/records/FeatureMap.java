package org.nareva.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nareva.tensors.Dimensions;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.TensorInfo;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/**
 * Gives each category, code and number its features and their weight indices. Stored models depend
 * on these rules, so they never change. Immutable.
 *
 * <p>A column's rank is its position among the numeric columns' sorted, normalized names.
 */
public final class FeatureMap {
  /** A model with this metadata has the mode {@code KNOTS}. */
  public static final String METADATA_KEY = "number_knots";

  public static final int MAX_KNOT_COUNT = 17;

  /** One for each knot, and one for a missing number. */
  private static final int WEIGHTS_PER_COLUMN = MAX_KNOT_COUNT + 1;

  private static final float MAX_MAGNITUDE = 1e38f;
  private static final JsonMapper JSON = new JsonMapper();

  private enum Mode {
    /** A number is its signed logarithm and its half-octave bin. Every feature is hashed. */
    LOGARITHMIC,
    /** A number is itself, at the dimension plus its column's rank. No model has such weights. */
    RAW,
    /** A number's term is interpolated between knots, whose weights no code shares. */
    KNOTS
  }

  private final Mode mode;
  private final int dimension;
  private final String[] columns;
  private final float[][] knots;

  private FeatureMap(Mode mode, int dimension, @Nullable RecordSchema schema, float[][] knots) {
    this.mode = mode;
    this.dimension = Dimensions.requirePositive(dimension);
    this.knots = knots;
    columns =
        (schema == null ? List.<String>of() : schema.numeric())
            .stream().map(CellText::normalizeColumnName).sorted().toArray(String[]::new);
  }

  /** In each factory, {@code schema} is null for synthetic records. */
  public static FeatureMap createLogarithmic(int dimension, @Nullable RecordSchema schema) {
    return new FeatureMap(Mode.LOGARITHMIC, dimension, schema, new float[0][]);
  }

  /** Returns the map of records that {@link #convertRecord} can fit to any model. */
  public static FeatureMap createRaw(int dimension, @Nullable RecordSchema schema) {
    return new FeatureMap(Mode.RAW, dimension, schema, new float[0][]);
  }

  /** {@code knots} are by rank, and each column's ascend strictly. */
  public static FeatureMap createWithKnots(
      int dimension, @Nullable RecordSchema schema, float[][] knots) {
    return new FeatureMap(Mode.KNOTS, dimension, schema, knots);
  }

  public static boolean hasKnots(TensorInfo model) {
    return model.metadata().containsKey(METADATA_KEY);
  }

  /** Returns the map that the weights of {@code model} belong to. */
  public static FeatureMap fromModel(TensorInfo model, @Nullable RecordSchema schema)
      throws InvalidTensorFileException {
    FeatureMap plain = createLogarithmic(model.layout().getValueCount(), schema);
    if (!hasKnots(model)) {
      return plain;
    }
    Map<String, float[]> knotsByColumn;
    try {
      knotsByColumn = JSON.readValue(model.metadata().get(METADATA_KEY), new TypeReference<>() {});
    } catch (JacksonException e) {
      throw new InvalidTensorFileException(
          "metadata %s is invalid: %s".formatted(METADATA_KEY, e.getOriginalMessage()));
    }
    float[][] knots = new float[plain.columns.length][];
    for (int rank = 0; rank < knots.length; rank++) {
      float[] values = knotsByColumn == null ? null : knotsByColumn.get(plain.columns[rank]);
      if (values == null
          || !isValidKnots(values)
          || plain.getMissingIndex(rank) >= plain.dimension) {
        throw new InvalidTensorFileException(
            "metadata %s needs 1 to %d ascending numbers and their weights for column \"%s\""
                .formatted(METADATA_KEY, MAX_KNOT_COUNT, plain.columns[rank]));
      }
      knots[rank] = values;
    }
    return createWithKnots(plain.dimension, schema, knots);
  }

  private static boolean isValidKnots(float[] values) {
    for (int index = 0; index < values.length; index++) {
      if (!Float.isFinite(values[index]) || (index > 0 && values[index] <= values[index - 1])) {
        return false;
      }
    }
    return values.length >= 1 && values.length <= MAX_KNOT_COUNT;
  }

  /** The audit reproduces this text bit for bit. */
  public Map<String, String> toMetadata() {
    if (mode != Mode.KNOTS) {
      return Map.of();
    }
    Map<String, float[]> knotsByColumn = new TreeMap<>();
    for (int rank = 0; rank < columns.length; rank++) {
      knotsByColumn.put(columns[rank], knots[rank]);
    }
    return Map.of(METADATA_KEY, JSON.writeValueAsString(knotsByColumn));
  }

  /**
   * Maps a hashed index to that of a model with knots. Its codes take 3/8 of the dimension, since a
   * round sums two values for each.
   */
  public static int foldCodeIndex(int hashedIndex) {
    return hashedIndex == 0 ? 0 : 1 + (int) ((hashedIndex - 1L) * 3 / 8);
  }

  /** Returns the highest index of a code in a model with knots. */
  public static int countCodeWeights(int dimension) {
    return foldCodeIndex(dimension - 1);
  }

  public int getDimension() {
    return dimension;
  }

  public int getColumnCount() {
    return columns.length;
  }

  public boolean hasKnots() {
    return mode == Mode.KNOTS;
  }

  public int getRank(String numericColumn) {
    return Arrays.binarySearch(columns, CellText.normalizeColumnName(numericColumn));
  }

  public float[] getKnots(int rank) {
    return knots[rank].clone();
  }

  public int getKnotIndex(int rank, int knot) {
    return 1 + 2 * countCodeWeights(dimension) + rank * WEIGHTS_PER_COLUMN + knot;
  }

  public int getMissingIndex(int rank) {
    return getKnotIndex(rank, MAX_KNOT_COUNT);
  }

  /** Creates a hashed feature of value 1. */
  public Feature createFeature(String column, Feature.Kind kind, String name) {
    return createFeature(column, RowEncoder.hashColumn(column), kind, name);
  }

  Feature createFeature(String column, long columnHash, Feature.Kind kind, String name) {
    long hash = kind == Feature.Kind.LOGARITHM ? columnHash : FeatureHash.combine(columnHash, name);
    return new Feature(column, kind, name, mapCode(EncodedRecord.computeIndex(hash, dimension)), 1);
  }

  /** Returns the features of a column's {@code number}, which is NaN if it is missing. */
  public List<Feature> encodeNumber(String column, int rank, double number) {
    boolean isMissing = Double.isNaN(number);
    float value = Math.clamp((float) number, -MAX_MAGNITUDE, MAX_MAGNITUDE);
    return switch (mode) {
      case RAW ->
          isMissing
              ? List.of()
              : List.of(new Feature(column, Feature.Kind.NUMBER, "", dimension + rank, value));
      case KNOTS ->
          isMissing
              ? List.of(
                  new Feature(column, Feature.Kind.MISSING_NUMBER, "", getMissingIndex(rank), 1))
              : interpolateKnots(column, rank, value);
      case LOGARITHMIC -> encodeLogarithm(column, FeatureHash.combine(0, columns[rank]), number);
    };
  }

  /**
   * Returns where {@code value} is among the ascending {@code knots}: the index of the knot below,
   * plus the fraction of the way to the next. A value beyond the knots counts as the nearest one.
   */
  public static double locateValue(float[] knots, float value) {
    int position = Arrays.binarySearch(knots, value);
    if (position >= 0) {
      return position;
    }
    int upper = ~position;
    if (upper == 0 || upper == knots.length) {
      return Math.max(0, upper - 1);
    }
    double lowerKnot = knots[upper - 1];
    return upper - 1 + (value - lowerKnot) / (knots[upper] - lowerKnot);
  }

  /**
   * Fills {@code target} with this map's features of a {@linkplain #createRaw raw} record, whose
   * indices first pass through {@code indexMapping}.
   */
  public void convertRecord(
      EncodedRecord raw, IntUnaryOperator indexMapping, EncodedRecord target) {
    target.copyHeader(raw);
    double[] numbers = new double[columns.length];
    Arrays.fill(numbers, Double.NaN);
    for (int feature = 0; feature < raw.getFeatureCount(); feature++) {
      int index = indexMapping.applyAsInt(raw.getIndex(feature));
      if (index < dimension) {
        target.addIndexedFeature(mapCode(index), raw.getValue(feature));
      } else {
        numbers[index - dimension] = raw.getValue(feature);
      }
    }
    for (int rank = 0; rank < numbers.length; rank++) {
      for (Feature feature : encodeNumber(columns[rank], rank, numbers[rank])) {
        target.addIndexedFeature(feature.index(), feature.value());
      }
    }
  }

  /** Returns {@linkplain #createRaw raw} or synthetic records with this map's features. */
  public RecordSource convertSource(RecordSource raw) {
    return raw.transformRecords(
        dimension, (record, target) -> convertRecord(record, index -> index, target));
  }

  /** As {@link #convertSource}, in the order of {@code raw}. Takes one pass over it. */
  public CompactRecords convertCompact(CompactRecords raw) throws IOException {
    int[] indices = raw.indices();
    return CompactRecords.create(
        consumer -> {
          var target = new EncodedRecord(dimension);
          raw.scan()
              .forEach(
                  record -> {
                    convertRecord(record, slot -> indices[slot], target);
                    consumer.accept(target);
                  });
        });
  }

  private int mapCode(int hashedIndex) {
    return mode == Mode.KNOTS ? foldCodeIndex(hashedIndex) : hashedIndex;
  }

  private List<Feature> interpolateKnots(String column, int rank, float value) {
    double position = locateValue(knots[rank], value);
    int lower = (int) position;
    List<Feature> features = new ArrayList<>(2);
    for (int knot = lower; knot < position + 1; knot++) {
      float share = (float) (1 - Math.abs(position - knot));
      features.add(new Feature(column, Feature.Kind.KNOT, "", getKnotIndex(rank, knot), share));
    }
    return features;
  }

  private List<Feature> encodeLogarithm(String column, long columnHash, double number) {
    if (Double.isNaN(number)) {
      return List.of(createFeature(column, columnHash, Feature.Kind.MISSING_NUMBER, ""));
    }
    return List.of(
        new Feature(
            column,
            Feature.Kind.LOGARITHM,
            "",
            EncodedRecord.computeIndex(columnHash, dimension),
            (float) Math.copySign(StrictMath.log1p(Math.abs(number)), number)),
        createFeature(column, columnHash, Feature.Kind.BIN, Feature.formatBinName(number)));
  }
}
