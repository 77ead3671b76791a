package org.nareva.records.recipes;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Reads FHIR's data types from JSON. */
final class FhirJson {
  /** The type and id in a relative, absolute or versioned reference. */
  private static final Pattern REFERENCE =
      Pattern.compile("(?:^|/)([A-Z][A-Za-z]+/[^/?]+)(?:/_history/[^/]+)?$");

  private static final String UUID_PREFIX = "urn:uuid:";

  private FhirJson() {}

  /** Returns empty text for an absent field, and the JSON of one that is not a primitive. */
  static String getText(JsonNode node, String field) {
    JsonNode value = node.get(field);
    if (value == null || value.isNull()) {
      return "";
    }
    return value.isValueNode() ? value.asString().strip() : value.toString();
  }

  /** Returns the codes of a CodeableConcept, or of a list of them. */
  static List<String> listCodes(JsonNode concepts) {
    List<String> codes = new ArrayList<>();
    for (JsonNode concept : concepts.isArray() ? concepts : List.of(concepts)) {
      concept.path("coding").forEach(coding -> codes.add(getText(coding, "code")));
    }
    return codes;
  }

  /**
   * Returns TYPE/ID, or empty text if there is no reference. One by identifier or by search yields
   * text that names no resource. A UUID is taken as an id of {@code defaultType}.
   */
  static String parseReference(JsonNode reference, String defaultType) {
    String text = getText(reference, "reference");
    if (text.startsWith(UUID_PREFIX)) {
      return defaultType + "/" + text.substring(UUID_PREFIX.length());
    }
    return text.isEmpty() ? getText(reference, "identifier") : parseUrl(text);
  }

  static String parseUrl(String url) {
    int slashIndex = url.indexOf('/');
    if (slashIndex == url.lastIndexOf('/')) {
      return url;
    }
    Matcher matcher = REFERENCE.matcher(url);
    return matcher.find() ? matcher.group(1) : url;
  }

  /** Returns empty text unless {@code reference} names a patient by id. */
  static String parsePatientId(JsonNode reference) {
    String target = parseReference(reference, "Patient");
    return target.startsWith("Patient/") ? target.substring("Patient/".length()) : "";
  }

  /** Returns the id, or other text if {@code reference} names no encounter by id. */
  static String parseEncounterId(JsonNode reference) {
    String target = parseReference(reference, "Encounter");
    return target.startsWith("Encounter/") ? target.substring("Encounter/".length()) : target;
  }
}
