package org.nareva.audit;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.nareva.audit.AuditState.Restore;
import org.nareva.audit.AuditState.SiteEntry;
import org.nareva.audit.AuditState.VersionEntry;
import org.nareva.config.Task;
import org.nareva.storage.DurableFiles;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Stores an {@link AuditState} as JSON. A write is atomic, and an unusable file is left intact. */
record StateFile(Path path, String federation, String rootPublicKey) {
  private static final int FORMAT_VERSION = 4;
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  private record Content(
      int formatVersion,
      String federation,
      String rootPublicKey,
      List<VersionEntry> versions,
      Map<String, List<Integer>> tasks,
      Map<String, Site> sites,
      List<Restore> restores,
      List<Long> lostVersions,
      long signingRosterVersion,
      String signingRoster) {}

  /** {@code versions} is a little-endian bit set in Base64. */
  private record Site(long totalSpent, String versions) {
    static Site encodeEntry(SiteEntry entry) {
      return new Site(
          entry.totalSpent(), Base64.getEncoder().encodeToString(entry.versions().toByteArray()));
    }

    SiteEntry decodeEntry() {
      return new SiteEntry(totalSpent, BitSet.valueOf(Base64.getDecoder().decode(versions)));
    }
  }

  /** Returns the empty state if the file does not exist. */
  AuditState read() {
    if (Files.notExists(path)) {
      return AuditState.createEmpty();
    }
    try {
      JsonNode tree = MAPPER.readTree(path);
      int formatVersion = tree.path("format_version").asInt(0);
      if (formatVersion == 1) {
        ((ObjectNode) tree).put("signing_roster_version", 0).putArray("restores");
      }
      if (formatVersion == 1 || formatVersion == 2) {
        ((ObjectNode) tree).put("signing_roster", "");
      } else if (formatVersion != FORMAT_VERSION) {
        throw new IllegalArgumentException("format_version is not 1, 2 or " + FORMAT_VERSION);
      }
      if (!tree.has("lost_versions")) {
        // Release 0.4.0 did not record which of the listed versions have returned.
        ArrayNode lostVersions = ((ObjectNode) tree).putArray("lost_versions");
        tree.path("restores")
            .forEach(restore -> restore.path("lost_versions").forEach(lostVersions::add));
      }
      ((ObjectNode) tree).withObjectProperty("tasks");
      Content content = MAPPER.treeToValue(tree, Content.class);
      if (!federation.equals(content.federation())
          || !rootPublicKey.equals(content.rootPublicKey())) {
        throw new IllegalArgumentException("it belongs to another federation or root key");
      }
      return new AuditState(
          content.versions(),
          content.tasks(),
          Maps.transformValues(content.sites(), Site::decodeEntry),
          content.restores(),
          content.lostVersions(),
          content.signingRosterVersion(),
          ByteString.copyFrom(Base64.getDecoder().decode(content.signingRoster())));
    } catch (JacksonException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(
          "%s is not a state file of this audit (%s); name another file with --state to start from version 0"
              .formatted(path, e instanceof JacksonException ? "unreadable JSON" : e.getMessage()),
          e);
    }
  }

  void write(AuditState state) throws IOException {
    Content content =
        new Content(
            FORMAT_VERSION,
            federation,
            rootPublicKey,
            state.getVersions(),
            Maps.filterKeys(state.getTasks().getNumbers(), id -> !id.equals(Task.FIRST_ID)),
            Maps.transformValues(state.getSites(), Site::encodeEntry),
            state.getRestores(),
            List.copyOf(state.getLostVersions()),
            state.getSigningRosterVersion(),
            Base64.getEncoder().encodeToString(state.getSigningRoster().toByteArray()));
    DurableFiles.createDirectories(path.toAbsolutePath().resolveSibling(""));
    DurableFiles.write(path, MAPPER.writeValueAsBytes(content));
  }
}
