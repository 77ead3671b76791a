package org.nareva.aggregator.http;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.EnumSet;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.documents.Artifact;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.TaskTerms;
import org.nareva.protocol.v1.Version;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Describes a version as JSON. */
final class VersionJson {
  /**
   * A mapper's first use takes a region about 170 ms, during which readers wait for the version.
   */
  private static final JsonFactory FACTORY = new JsonFactory();

  private VersionJson() {}

  /** {@code manifest} is null for a version that has none, or has lost it. */
  static byte[] describeVersion(ByteString record, @Nullable Manifest manifest) throws IOException {
    Version version = Version.parseFrom(record);
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
      json.writeStartObject()
          .writeNumberProperty("version", Versions.getTaskVersion(version))
          .writeNumberProperty("round", version.getRound())
          .writeStringProperty("hash", computeHexHash(record))
          .writeStringProperty("previous_hash", Hashes.toHex(version.getPreviousHash()))
          .writeNumberProperty("site_count", version.getSiteCount());
      if (version.hasTask()) {
        json.writeStringProperty("task", Task.formatName(version.getTask().getId()))
            .writeNumberProperty("record", version.getNumber());
      }
      writeOrigin(json, version);
      if (version.getApprovedVersion() > 0) {
        json.writeNumberProperty("approved_version", Versions.getApprovedTaskVersion(version));
      }
      if (!version.getRiskCalibration().isEmpty()) {
        json.writeStringProperty("risk_calibration", version.getRiskCalibration());
      }
      writeArtifacts(json, version);
      if (manifest != null) {
        writeManifest(json, manifest);
      } else if (!version.hasManifest()) {
        json.writeArrayPropertyStart("contributions").writeEndArray();
      }
      json.writeEndObject();
    }
    return output.toByteArray();
  }

  static byte[] describeTasks(TaskIndex index, Roster roster) {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
      json.writeStartArray();
      for (TaskIndex.Entry task : index.listTasks()) {
        TaskTerms terms = index.getTerms(task, roster);
        json.writeStartObject()
            .writeStringProperty("task", Task.formatName(task.id()))
            .writeStringProperty("kind", terms.getKind())
            .writeNumberProperty("dimension", terms.getDimension())
            .writeNumberProperty("share", terms.getShare())
            .writeNumberProperty("latest_version", task.numbers().size() - 1);
        if (terms.hasLabel()) {
          json.writeStringProperty("label", terms.getLabel());
        }
        index
            .findApproval(task.id())
            .ifPresent(
                approval ->
                    json.writeNumberProperty(
                        "approved_version", Versions.getApprovedTaskVersion(approval)));
        json.writeEndObject();
      }
      json.writeEndArray();
    }
    return output.toByteArray();
  }

  private static void writeArtifacts(JsonGenerator json, Version version) {
    json.writeObjectPropertyStart("artifacts");
    // Descriptions that were served without the packed aggregate must keep their bytes.
    for (Artifact artifact : EnumSet.complementOf(EnumSet.of(Artifact.PACKED_AGGREGATE))) {
      artifact
          .findBlob(version)
          .ifPresent(
              file ->
                  json.writeObjectPropertyStart(artifact.getPathName())
                      .writeStringProperty("sha256", Hashes.toHex(file.getHash()))
                      .writeNumberProperty("size", file.getSize())
                      .writeEndObject());
    }
    json.writeEndObject();
  }

  private static void writeManifest(JsonGenerator json, Manifest manifest) throws IOException {
    json.writeArrayPropertyStart("contributions");
    for (ManifestRegion region : manifest.getRegionsList()) {
      region
          .getHeadersList()
          .forEach(header -> writeContribution(json, region.getRegionId(), header));
    }
    Spec spec = Spec.parseFrom(manifest.getSpec());
    json.writeEndArray()
        .writeObjectPropertyStart("privacy")
        .writeNumberProperty("dimension", spec.getDimension())
        .writeNumberProperty("floor", spec.getFloor())
        .writeNumberProperty("sigma", spec.getSigma())
        .writeNumberProperty("quantization_step", spec.getQuantizationStep())
        .writeNumberProperty("modulus", spec.getModulus())
        .writeStringProperty("spec_sha256", computeHexHash(manifest.getSpec()))
        .writeEndObject();
  }

  private static void writeOrigin(JsonGenerator json, Version version) {
    json.writeName("origin");
    switch (version.getOrigin()) {
      case ORIGIN_UNSPECIFIED ->
          json.writeString(Versions.getTaskVersion(version) == 0 ? "initial" : "round");
      case SUPPLIED ->
          json.writeString("supplied").writeStringProperty("operator", version.getOperatorId());
      case REPUBLISHED ->
          json.writeString("republished")
              .writeStringProperty("operator", version.getOperatorId())
              .writeNumberProperty(
                  "republished_version", Versions.getRepublishedTaskVersion(version));
      case RESTORED -> {
        json.writeString("restored")
            .writeNumberProperty("republished_version", Versions.getRepublishedTaskVersion(version))
            .writeArrayPropertyStart("lost_versions");
        version.getLostVersionsList().forEach(json::writeNumber);
        json.writeEndArray();
      }
      case UNRECOGNIZED -> json.writeString("unknown");
    }
  }

  private static void writeContribution(JsonGenerator json, String regionId, Signed signed) {
    Header header = SiteHeader.parse(signed);
    json.writeStartObject()
        .writeStringProperty("site", header.getSiteId())
        .writeStringProperty("region", regionId)
        .writeStringProperty("header_sha256", computeHexHash(signed.getBody()))
        .writeStringProperty("payload_sha256", Hashes.toHex(header.getPayload().getHash()))
        .writeNumberProperty("cost", header.getCost())
        .writeNumberProperty("total_spent", header.getTotalSpent())
        .writeEndObject();
  }

  private static String computeHexHash(ByteString bytes) {
    return Hashes.toHex(Hashes.compute(bytes));
  }
}
