package org.nareva.cli.model;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nareva.model.ModelFile;
import org.nareva.protocol.v1.Onnx;
import org.nareva.protocol.v1.Onnx.Attribute;
import org.nareva.protocol.v1.Onnx.ElementType;
import org.nareva.records.Declaration;
import org.nareva.records.Feature;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.records.Vocabulary;

/**
 * Builds an ONNX graph with one input for each column, and the output "probability". Every tensor
 * has one row for each record. Each method that adds a node returns the name of its output.
 */
final class OnnxExport {
  private static final String OUTPUT_NAME = "probability";
  private static final int IR_VERSION = 7;
  private static final int OPERATOR_SET_VERSION = 13;
  private static final String ML_DOMAIN = "ai.onnx.ml";
  private static final int ML_OPERATOR_SET_VERSION = 2;

  /** Bins are exact for 0, the vocabulary's numbers, and magnitudes in [2^-40, 2^40]. */
  private static final int MAX_BIN_EXPONENT = 80;

  private final Onnx.Graph.Builder graph = Onnx.Graph.newBuilder().setName("nareva");
  private final float[] weights;
  private final FeatureMap featureMap;

  /** Starts every generated name, and no column's name: all tensors share one namespace. */
  private final String namePrefix;

  private final String outputName;

  private OnnxExport(float[] weights, FeatureMap featureMap, RecordSchema schema) {
    this.featureMap = featureMap;
    this.weights = weights;
    List<String> columns =
        Stream.of(schema.categorical(), schema.codeLists(), schema.numeric())
            .flatMap(List::stream)
            .toList();
    namePrefix =
        Stream.iterate("nareva/", prefix -> "_" + prefix)
            .filter(prefix -> columns.stream().noneMatch(column -> column.startsWith(prefix)))
            .findFirst()
            .orElseThrow();
    outputName = columns.contains(OUTPUT_NAME) ? namePrefix + OUTPUT_NAME : OUTPUT_NAME;
  }

  static Onnx.Model createModel(
      float[] weights,
      FeatureMap featureMap,
      RecordSchema schema,
      Declaration declaration,
      Vocabulary vocabulary) {
    return Onnx.Model.newBuilder()
        .setIrVersion(IR_VERSION)
        .setProducerName("nareva")
        .addOperatorSets(Onnx.OperatorSet.newBuilder().setVersion(OPERATOR_SET_VERSION))
        .addOperatorSets(
            Onnx.OperatorSet.newBuilder().setDomain(ML_DOMAIN).setVersion(ML_OPERATOR_SET_VERSION))
        .setGraph(
            new OnnxExport(weights, featureMap, schema).buildGraph(schema, declaration, vocabulary))
        .build();
  }

  private Onnx.Graph buildGraph(
      RecordSchema schema, Declaration declaration, Vocabulary vocabulary) {
    String logit = addConstant(ModelFile.getIntercept(weights));
    for (String column : Iterables.concat(schema.categorical(), schema.codeLists())) {
      graph.addInputs(createPort(column, ElementType.STRING, schema.codeLists().contains(column)));
      if (!vocabulary.getSpellings(column).isEmpty()) {
        String term = addCodeTerm(column, vocabulary.getSpellings(column));
        List<String> missingValues = vocabulary.listSingleMissingValues(column);
        if (!missingValues.isEmpty()) {
          term = addNode("Where", addSingleItemTest(column, missingValues), addConstant(0), term);
        }
        logit = addNode("Add", logit, term);
      }
    }
    for (String column : schema.numeric()) {
      graph.addInputs(createPort(column, ElementType.DOUBLE, /* isList= */ false));
      String number = column;
      String comparator = null;
      if (vocabulary.hasComparator(column)) {
        comparator = getComparatorInputName(schema, column);
        graph.addInputs(createPort(comparator, ElementType.STRING, /* isList= */ false));
        logit = addNode("Add", logit, addComparatorTerm(column, comparator));
      }
      for (double missingNumber : declaration.getRules(column).listMissingNumbers()) {
        String isMissing = addNode("Equal", column, addConstant(missingNumber));
        if (comparator != null) {
          isMissing =
              addNode(
                  "And",
                  isMissing,
                  addNode("Equal", addComparatorIndex(comparator), addIntegers(0)));
        }
        number = addNode("Where", isMissing, addConstant(Double.NaN), number);
      }
      String term =
          featureMap.hasKnots()
              ? addKnotTerm(column, number)
              : addNumberTerm(column, number, listSquaredBounds(column, vocabulary));
      logit = addNode("Add", logit, term);
    }
    return graph
        .addNodes(createNode("Sigmoid", addCast(logit, ElementType.FLOAT)).addOutputs(outputName))
        .addOutputs(createPort(outputName, ElementType.FLOAT, /* isList= */ false))
        .build();
  }

  /** The input is required, so that a caller that omits the inequality gets no wrong score. */
  static String getComparatorInputName(RecordSchema schema, String column) {
    return Stream.iterate(column + "_comparator", name -> name + "_")
        .filter(name -> !schema.listFeatureColumns().contains(name))
        .findFirst()
        .orElseThrow();
  }

  private String addComparatorTerm(String column, String input) {
    return addNode(
        "Gather",
        addConstant(
            0,
            getWeight(column, Feature.Kind.COMPARATOR, "<"),
            getWeight(column, Feature.Kind.COMPARATOR, ">")),
        addComparatorIndex(input));
  }

  /** Gives 1 for an upper limit, 2 for a lower one, and otherwise 0. */
  private String addComparatorIndex(String input) {
    return addCast(
        addLookup(
            input,
            List.of("<", "<=", "≤", ">", ">=", "≥", "+"),
            List.of(1f, 1f, 1f, 2f, 2f, 2f, 2f)),
        ElementType.INT64);
  }

  /** Numbers the codes from 1, since a LabelEncoder maps any other text to 0. */
  private String addCodeTerm(String column, SortedMap<String, Feature> spellings) {
    Map<Feature, Float> numbers = new LinkedHashMap<>();
    spellings.values().forEach(feature -> numbers.putIfAbsent(feature, numbers.size() + 1f));
    String codes =
        addRowSort(
            addLookup(
                column,
                spellings.keySet(),
                spellings.values().stream().map(numbers::get).toList()));
    double[] codeWeights =
        DoubleStream.concat(
                DoubleStream.of(0),
                numbers.keySet().stream().mapToDouble(feature -> feature.getWeight(weights)))
            .toArray();
    // A code counts once, in however many spellings a row has it.
    return addRowSum(
        addNode(
            "Where",
            addNode("Equal", codes, addRightShift(codes)),
            addConstant(0),
            addNode("Gather", addConstant(codeWeights), addCast(codes, ElementType.INT64))));
  }

  /**
   * Tests whether a row has exactly one string apart from its padding, and it is in {@code items}.
   */
  private String addSingleItemTest(String column, List<String> items) {
    String isPadding = addLookup(column, List.of(""), List.of(1f));
    String isItem = addLookup(column, items, Collections.nCopies(items.size(), 1f));
    String stringCount =
        addRowSum(addNode("Sub", addIntegers(1), addCast(isPadding, ElementType.INT64)));
    return addNode(
        "And",
        addNode("Equal", stringCount, addIntegers(1)),
        addNode("Equal", addRowSum(addCast(isItem, ElementType.INT64)), addIntegers(1)));
  }

  private String addLookup(String input, Collection<String> keys, List<Float> values) {
    return addNode(
        createNode("LabelEncoder", input)
            .setDomain(ML_DOMAIN)
            .addAttributes(
                createAttribute("keys_strings", Attribute.Kind.STRINGS).addAllStrings(keys))
            .addAttributes(
                createAttribute("values_floats", Attribute.Kind.FLOATS).addAllFloats(values)));
  }

  private String addRowSort(String input) {
    String rowLength = addNode("Gather", addNode("Shape", input), addIntegers(1));
    String values = addNode("TopK", input, rowLength);
    graph.getNodesBuilder(graph.getNodesCount() - 1).addOutputs(values + "/indices");
    return values;
  }

  /** Starts each row with 0, and drops its last element. */
  private String addRightShift(String input) {
    String padded = addNode("Pad", input, addIntegers(0, 1, 0, 0));
    return addNode("Slice", padded, addIntegers(0), addIntegers(-1), addIntegers(1));
  }

  private static double[] listSquaredBounds(String column, Vocabulary vocabulary) {
    int maxExponent =
        vocabulary.getFeatures().stream()
            .filter(
                feature -> feature.kind() == Feature.Kind.BIN && feature.column().equals(column))
            .mapToInt(Feature::getBinExponent)
            .filter(exponent -> exponent >= Double.MIN_EXPONENT)
            .map(Math::abs)
            .reduce(MAX_BIN_EXPONENT, Math::max);
    return IntStream.rangeClosed(Math.max(Double.MIN_EXPONENT, -maxExponent), maxExponent)
        .mapToDouble(exponent -> Math.scalb(1.0, exponent))
        .toArray();
  }

  /**
   * Adds to the first knot's weight each segment's rise, times the share of it below the number.
   */
  private String addKnotTerm(String column, String number) {
    int rank = featureMap.getRank(column);
    float[] knots = featureMap.getKnots(rank);
    // A last segment without a rise serves a column that has one knot.
    double[] starts = new double[knots.length];
    double[] widths = new double[knots.length];
    double[] rises = new double[knots.length];
    for (int knot = 0; knot < knots.length; knot++) {
      int next = Math.min(knot + 1, knots.length - 1);
      starts[knot] = knots[knot];
      widths[knot] = next == knot ? 1 : knots[next] - starts[knot];
      rises[knot] =
          (double) weights[featureMap.getKnotIndex(rank, next)]
              - weights[featureMap.getKnotIndex(rank, knot)];
    }
    String rounded = addCast(number, ElementType.FLOAT);
    String shares =
        addNode(
            "Div",
            addNode("Sub", addCast(rounded, ElementType.DOUBLE), addConstant(starts)),
            addConstant(widths));
    String clamped = addNode("Min", addNode("Max", shares, addConstant(0)), addConstant(1));
    return addNode(
        "Where",
        addNode("IsNaN", rounded),
        addConstant(weights[featureMap.getMissingIndex(rank)]),
        addNode(
            "Add",
            addConstant(weights[featureMap.getKnotIndex(rank, 0)]),
            addRowSum(addNode("Mul", clamped, addConstant(rises)))));
  }

  private String addNumberTerm(String column, String number, double[] bounds) {
    String logarithm =
        addNode(
            "Mul",
            addNode("Sign", number),
            addNode("Log", addNode("Add", addNode("Abs", number), addConstant(1))));
    String binIndex =
        addRowSum(
            addCast(
                addNode("GreaterOrEqual", addNode("Mul", number, number), addConstant(bounds)),
                ElementType.INT64));
    String binWeight =
        addNode(
            "Where",
            addNode("Less", number, addConstant(0)),
            addNode("Gather", addBinWeights(column, bounds, -1), binIndex),
            addNode("Gather", addBinWeights(column, bounds, 1), binIndex));
    return addNode(
        "Where",
        addNode("IsNaN", addCast(number, ElementType.FLOAT)),
        addConstant(getWeight(column, Feature.Kind.MISSING_NUMBER, "")),
        addNode(
            "Add",
            binWeight,
            addNode("Mul", logarithm, addConstant(getWeight(column, Feature.Kind.LOGARITHM, "")))));
  }

  /** Adds the weights of the bin of 0, and of the bin that starts at each squared bound. */
  private String addBinWeights(String column, double[] bounds, int sign) {
    return addConstant(
        DoubleStream.concat(DoubleStream.of(0), Arrays.stream(bounds))
            .map(
                bound ->
                    getWeight(
                        column,
                        Feature.Kind.BIN,
                        Feature.formatBinName(
                            sign * Math.max(Double.MIN_VALUE, 1.2 * Math.sqrt(bound)))))
            .toArray());
  }

  private double getWeight(String column, Feature.Kind kind, String name) {
    return featureMap.createFeature(column, kind, name).getWeight(weights);
  }

  private String addRowSum(String input) {
    return addNode("ReduceSum", input, addIntegers(1));
  }

  private String addIntegers(long... values) {
    return addTensor(
        Onnx.Tensor.newBuilder()
            .setElementType(ElementType.INT64)
            .addDimensions(values.length)
            .addAllIntegers(Longs.asList(values)));
  }

  private String addCast(String input, ElementType type) {
    return addNode(
        createNode("Cast", input)
            .addAttributes(createAttribute("to", Attribute.Kind.INT).setInteger(type.getNumber())));
  }

  private String addConstant(double... values) {
    return addTensor(
        Onnx.Tensor.newBuilder()
            .setElementType(ElementType.DOUBLE)
            .addDimensions(values.length)
            .addAllDoubles(Doubles.asList(values)));
  }

  private String addTensor(Onnx.Tensor.Builder tensor) {
    graph.addConstants(tensor.setName(namePrefix + "constant" + graph.getConstantsCount()));
    return tensor.getName();
  }

  private String addNode(String operator, String... inputs) {
    return addNode(createNode(operator, inputs));
  }

  private String addNode(Onnx.Node.Builder node) {
    graph.addNodes(node.addOutputs(namePrefix + "node" + graph.getNodesCount()));
    return node.getOutputs(0);
  }

  private static Onnx.Node.Builder createNode(String operator, String... inputs) {
    return Onnx.Node.newBuilder().setOperator(operator).addAllInputs(List.of(inputs));
  }

  private static Attribute.Builder createAttribute(String name, Attribute.Kind kind) {
    return Attribute.newBuilder().setName(name).setKind(kind);
  }

  private static Onnx.Port createPort(String name, ElementType type, boolean isList) {
    Onnx.Dimension any = Onnx.Dimension.getDefaultInstance();
    Onnx.Port.Builder port = Onnx.Port.newBuilder().setName(name);
    port.getTypeBuilder()
        .getTensorBuilder()
        .setElementType(type)
        .getShapeBuilder()
        .addDimensions(any)
        .addDimensions(isList ? any : any.toBuilder().setLength(1).build());
    return port.build();
  }
}
