package org.nareva.aggregator.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.locks.ReentrantLock;
import org.nareva.protocol.Artifact;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Describes a version as JSON. The last description is cached, since readers poll the latest. */
final class VersionJson {
  private final VersionSource source;
  private final ReentrantLock lock = new ReentrantLock();
  private ByteString cachedRecord = ByteString.EMPTY;
  private byte[] cachedJson = {};

  VersionJson(VersionSource source) {
    this.source = source;
  }

  byte[] describeVersion(ByteString record) throws IOException, InterruptedException {
    lock.lockInterruptibly();
    try {
      if (!record.equals(cachedRecord)) {
        cachedJson = JsonMapper.shared().writeValueAsBytes(createTree(record));
        cachedRecord = record;
      }
      return cachedJson;
    } finally {
      lock.unlock();
    }
  }

  private ObjectNode createTree(ByteString record) throws IOException, InterruptedException {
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
    ObjectNode artifacts = json.putObject("artifacts");
    for (Artifact artifact : Artifact.values()) {
      artifact
          .findBlob(version)
          .ifPresent(
              file ->
                  artifacts
                      .putObject(artifact.getPathName())
                      .put("sha256", Hashes.toHex(file.getHash()))
                      .put("size", file.getSize()));
    }
    try {
      if (version.hasManifest()) {
        addManifest(json, readManifest(version));
      } else {
        json.putArray("contributions");
      }
    } catch (RefusedException e) {
      // A version whose files were lost in a restore is described by its record alone.
      if (e.getReason() != Reason.NOT_FOUND) {
        throw e;
      }
    }
    return json;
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

  private Manifest readManifest(Version version) throws IOException, InterruptedException {
    ByteString.Output output = ByteString.newOutput();
    source.copyArtifact(version.getManifest(), output);
    ByteString manifest = output.toByteString();
    if (!Hashes.compute(manifest).equals(version.getManifest().getHash())) {
      throw new IOException("the manifest of version " + version.getNumber() + " is corrupt");
    }
    return Manifest.parseFrom(manifest);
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
