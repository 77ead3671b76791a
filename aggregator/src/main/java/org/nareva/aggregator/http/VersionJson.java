package org.nareva.aggregator.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.EnumSet;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.Artifact;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Describes a version as JSON. */
final class VersionJson {
  private VersionJson() {}

  /** {@code manifest} is null for a version that has none, or has lost it. */
  static byte[] describeVersion(ByteString record, @Nullable Manifest manifest) throws IOException {
    Version version = Version.parseFrom(record);
    ObjectNode json =
        JsonMapper.shared()
            .createObjectNode()
            .put("version", version.getNumber())
            .put("round", version.getRound())
            .put("hash", computeHexHash(record))
            .put("previous_hash", Hashes.toHex(version.getPreviousHash()))
            .put("site_count", version.getSiteCount());
    addOrigin(json, version);
    if (version.getApprovedVersion() > 0) {
      json.put("approved_version", version.getApprovedVersion());
    }
    if (!version.getRiskCalibration().isEmpty()) {
      json.put("risk_calibration", version.getRiskCalibration());
    }
    ObjectNode artifacts = json.putObject("artifacts");
    // Descriptions that were served without the packed aggregate must keep their bytes.
    for (Artifact artifact : EnumSet.complementOf(EnumSet.of(Artifact.PACKED_AGGREGATE))) {
      artifact
          .findBlob(version)
          .ifPresent(
              file ->
                  artifacts
                      .putObject(artifact.getPathName())
                      .put("sha256", Hashes.toHex(file.getHash()))
                      .put("size", file.getSize()));
    }
    if (manifest != null) {
      addManifest(json, manifest);
    } else if (!version.hasManifest()) {
      json.putArray("contributions");
    }
    return JsonMapper.shared().writeValueAsBytes(json);
  }

  private static void addManifest(ObjectNode json, Manifest manifest) throws IOException {
    ArrayNode contributions = json.putArray("contributions");
    manifest.getRegionsList().forEach(region -> addContributions(contributions, region));
    Spec spec = Spec.parseFrom(manifest.getSpec());
    json.putObject("privacy")
        .put("dimension", spec.getDimension())
        .put("floor", spec.getFloor())
        .put("sigma", spec.getSigma())
        .put("quantization_step", spec.getQuantizationStep())
        .put("modulus", spec.getModulus())
        .put("spec_sha256", computeHexHash(manifest.getSpec()));
  }

  private static void addOrigin(ObjectNode json, Version version) {
    switch (version.getOrigin()) {
      case ORIGIN_UNSPECIFIED -> json.put("origin", version.getNumber() == 0 ? "initial" : "round");
      case SUPPLIED -> json.put("origin", "supplied").put("operator", version.getOperatorId());
      case REPUBLISHED ->
          json.put("origin", "republished")
              .put("operator", version.getOperatorId())
              .put("republished_version", version.getRepublishedVersion());
      case RESTORED -> {
        json.put("origin", "restored").put("republished_version", version.getRepublishedVersion());
        version.getLostVersionsList().forEach(json.putArray("lost_versions")::add);
      }
      case UNRECOGNIZED -> json.put("origin", "unknown");
    }
  }

  private static void addContributions(ArrayNode contributions, ManifestRegion region) {
    for (Signed signed : region.getHeadersList()) {
      Header header = SiteHeader.parse(signed);
      contributions
          .addObject()
          .put("site", header.getSiteId())
          .put("region", region.getRegionId())
          .put("header_sha256", computeHexHash(signed.getBody()))
          .put("payload_sha256", Hashes.toHex(header.getPayload().getHash()))
          .put("cost", header.getCost())
          .put("total_spent", header.getTotalSpent());
    }
  }

  private static String computeHexHash(ByteString bytes) {
    return Hashes.toHex(Hashes.compute(bytes));
  }
}
