package org.nareva.cli.federation;

import java.net.URI;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.nareva.cli.CommandResult;
import tools.jackson.dataformat.toml.TomlMapper;

/** Runs {@code nareva audit} against a running federation. */
final class AuditRunner {
  private AuditRunner() {}

  static CommandResult runAudit(
      InProcessFederation federation, URI url, String stateName, Object... arguments) {
    Path nodeFile = federation.directory.getNodeFile("national-0");
    Stream<Object> commonArguments =
        Stream.of(
            "audit",
            "--roster=" + federation.directory.getRosterFile(),
            "--root-key=" + new TomlMapper().readTree(nodeFile).get("root_public_key").asString(),
            "--url=" + url,
            "--state=" + federation.directory.path().resolveSibling(stateName));
    return CommandResult.runCommand(Stream.concat(commonArguments, Stream.of(arguments)).toArray());
  }
}
