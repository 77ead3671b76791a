package org.nareva.cli.federation;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FreePorts;
import org.nareva.config.Member;
import org.nareva.config.Role;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * A paused and killed federation that an old release wrote, and what that release reported of it.
 * {@code src/test/stored/generate.py} has its history.
 */
record Format1Fixture(Path root) {
  private static final TomlMapper TOML = new TomlMapper();

  static Format1Fixture extract(Path root) throws IOException {
    return extract(root, 1);
  }

  static Format1Fixture extract(Path root, int format) throws IOException {
    return extract(root, Path.of("src/test/stored/format-" + format + ".zip"));
  }

  /** Extracts the federation into the new directory {@code root}, and moves it to free ports. */
  static Format1Fixture extract(Path root, Path zipFile) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(zipFile);
        Stream<Path> entries = Files.walk(archive.getPath("/"))) {
      for (Path entry : entries.toList()) {
        Files.copy(entry, Path.of(root.toString(), entry.toString()));
      }
    }
    var fixture = new Format1Fixture(root);
    if (Files.exists(fixture.getExpectedFile("links.json"))) {
      for (var link : fixture.readExpectedJson("links").properties()) {
        Files.createSymbolicLink(root.resolve(link.getKey()), Path.of(link.getValue().asString()));
      }
    }
    fixture.assignFreePorts();
    return fixture;
  }

  FederationDirectory getDirectory() {
    return new FederationDirectory(root.resolve("federation"));
  }

  Path getExpectedFile(String name) {
    return root.resolve("expected").resolve(name);
  }

  JsonNode readExpectedJson(String name) {
    return new JsonMapper().readTree(getExpectedFile(name + ".json"));
  }

  /** The signed roster keeps its addresses; each {@code node.toml} overrides them. */
  private void assignFreePorts() {
    List<Member> members = getDirectory().loadOperator().getRoster().getMembers();
    ObjectNode dial = TOML.createObjectNode();
    for (Member member : members) {
      if (member.role().isAggregator() || member.role() == Role.KEY_HOLDER) {
        dial.withObjectProperty("api").put(member.id(), FreePorts.allocateAddress().toString());
      }
      if (member.role().isAggregator()) {
        dial.withObjectProperty("raft").put(member.id(), FreePorts.allocateAddress().toString());
      }
    }
    for (Member member : members) {
      Path file =
          member.role() == Role.OPERATOR
              ? root.resolve("federation/operator/node.toml")
              : getDirectory().getNodeFile(member.id());
      ObjectNode config = ((ObjectNode) TOML.readTree(file)).set("dial", dial);
      for (String port : List.of("api", "raft")) {
        if (dial.get(port).has(member.id())) {
          config.set(port + "_listen", dial.get(port).get(member.id()));
        }
      }
      if (member.role().isAggregator()) {
        config.withObjectProperty("http").put("listen", FreePorts.allocateAddress().toString());
      }
      TOML.writeValue(file, config);
    }
  }
}
