package org.nareva.records;

import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.row.PqInterval;
import dev.hardwood.row.PqList;
import dev.hardwood.schema.SchemaNode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The meaning of one top-level field of a Parquet file. Arrow and Spark store a duration or a
 * period as a plain integer, and name its type only in their own schemas in the footer.
 *
 * @param durationUnit of an integer that is a duration
 * @param timeZone of a timestamp, which Parquet stores in UTC
 */
record ParquetField(
    FieldType type,
    boolean isUnsigned,
    @Nullable ChronoUnit durationUnit,
    @Nullable String timeZone) {
  private static final String ARROW_KEY = "ARROW:schema";
  private static final String SPARK_KEY = "org.apache.spark.sql.parquet.row.metadata";

  /** The extension types whose stored value is the value. */
  private static final Set<String> PLAIN_EXTENSIONS =
      Set.of("arrow.uuid", "arrow.json", "arrow.bool8");

  /** Returns one field for each of {@code nodes}. Throws if a schema in the footer is damaged. */
  static List<ParquetField> listFields(List<SchemaNode> nodes, FileMetaData footer) {
    Map<String, Field> arrowFields = readArrowFields(footer.keyValueMetadata().get(ARROW_KEY));
    Map<String, String> sparkTypes = new HashMap<>();
    String sparkSchema = footer.keyValueMetadata().getOrDefault(SPARK_KEY, "{}");
    for (JsonNode field : JsonMapper.shared().readTree(sparkSchema).path("fields")) {
      JsonNode type = field.path("type");
      sparkTypes.put(
          field.path("name").asString(""),
          (type.isObject() ? type.path("elementType") : type).toString());
    }
    List<ParquetField> fields = new ArrayList<>();
    for (SchemaNode node : nodes) {
      fields.add(
          createField(
              node, arrowFields.get(node.name()), sparkTypes.getOrDefault(node.name(), "")));
    }
    return fields;
  }

  /** Converts what the reader returns for this field, or for an item of its list. */
  @Nullable Object convertValue(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case PqList list -> list.values().stream().map(this::convertValue).toList();
      case Integer number when isUnsigned -> Integer.toUnsignedString(number);
      case Long number when isUnsigned -> Long.toUnsignedString(number);
      case Long count when durationUnit != null -> Duration.of(count, durationUnit);
      case PqInterval interval when interval.months() != 0 -> "P" + interval.months() + "M";
      case PqInterval interval ->
          Duration.ofDays(interval.days()).plusMillis(interval.milliseconds());
      case Instant time when timeZone != null ->
          time.atZone(ZoneId.of(timeZone, ZoneId.SHORT_IDS)).toOffsetDateTime();
      default -> value;
    };
  }

  private static ParquetField createField(
      SchemaNode node, @Nullable Field arrowField, String sparkType) {
    boolean isList = node.repetitionType() == RepetitionType.REPEATED;
    SchemaNode item = node;
    while (item instanceof SchemaNode.GroupNode group && group.isList()) {
      isList = true;
      item = group.getListElement();
    }
    if (!(item instanceof SchemaNode.PrimitiveNode leaf)) {
      return new ParquetField(FieldType.NESTED, /* isUnsigned= */ false, null, null);
    }
    FieldType type = classifyLeaf(leaf);
    ChronoUnit unit = sparkType.startsWith("\"interval") ? ChronoUnit.MICROS : null;
    String timeZone = null;
    if (sparkType.startsWith("\"interval year") || sparkType.startsWith("\"interval month")) {
      type = FieldType.EXTENSION;
    }
    Field field = arrowField;
    // The depth bounds a damaged schema whose children form a cycle.
    for (int depth = 0; field != null && depth <= leaf.maxRepetitionLevel(); depth++) {
      if (type != FieldType.TEXT && isOpaqueExtension(field)) {
        type = FieldType.EXTENSION;
      } else if (field.typeType() == Type.Duration) {
        var duration = new org.apache.arrow.flatbuf.Duration();
        field.type(duration);
        unit = convertUnit(duration.unit());
      } else if (field.typeType() == Type.Timestamp) {
        var timestamp = new Timestamp();
        field.type(timestamp);
        timeZone = timestamp.timezone();
      }
      field = field.childrenLength() == 0 ? null : field.children(0);
    }
    if (unit != null && type.isReadable()) {
      type = FieldType.DURATION;
    }
    return new ParquetField(
        isList ? type.toList() : type,
        leaf.logicalType() instanceof LogicalType.IntType integer && !integer.isSigned(),
        unit,
        "UTC".equals(timeZone) || "".equals(timeZone) ? null : timeZone);
  }

  private static FieldType classifyLeaf(SchemaNode.PrimitiveNode leaf) {
    return switch (leaf.logicalType()) {
      case null -> leaf.type() == PhysicalType.BYTE_ARRAY ? FieldType.TEXT : FieldType.VALUE;
      case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ ->
          FieldType.TEXT;
      case LogicalType.IntervalType _ -> FieldType.DURATION;
      case LogicalType.BsonType _, LogicalType.GeometryType _, LogicalType.GeographyType _ ->
          FieldType.EXTENSION;
      default -> FieldType.VALUE;
    };
  }

  /** R keeps a column of SPSS or Stata with its value labels as an extension type. */
  private static boolean isOpaqueExtension(Field field) {
    Map<String, String> metadata = new HashMap<>();
    for (int index = 0; index < field.customMetadataLength(); index++) {
      metadata.put(field.customMetadata(index).key(), field.customMetadata(index).value());
    }
    String name = metadata.get("ARROW:extension:name");
    return name != null
        && !PLAIN_EXTENSIONS.contains(name)
        && !Objects.toString(metadata.get("ARROW:extension:metadata")).contains("haven_labelled");
  }

  private static ChronoUnit convertUnit(short unit) {
    return switch (unit) {
      case TimeUnit.SECOND -> ChronoUnit.SECONDS;
      case TimeUnit.MILLISECOND -> ChronoUnit.MILLIS;
      case TimeUnit.MICROSECOND -> ChronoUnit.MICROS;
      default -> ChronoUnit.NANOS;
    };
  }

  /** {@code text} is an encapsulated message of Arrow's IPC format, in Base64. */
  private static Map<String, Field> readArrowFields(@Nullable String text) {
    Map<String, Field> fieldsByName = new HashMap<>();
    if (text != null) {
      ByteBuffer bytes =
          ByteBuffer.wrap(Base64.getDecoder().decode(text)).order(ByteOrder.LITTLE_ENDIAN);
      // The length follows a continuation marker, which writers before Arrow 0.15 omit.
      bytes.position(bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
      var schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
      for (int index = 0; index < schema.fieldsLength(); index++) {
        fieldsByName.put(schema.fields(index).name(), schema.fields(index));
      }
    }
    return fieldsByName;
  }
}
