package org.nareva.bench.host;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.Map;
import java.util.regex.Pattern;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.control.ProcessPlan;
import org.nareva.bench.control.WorkDirectory;
import org.nareva.bench.history.Recorder;
import org.nareva.bench.workload.DenseModel;
import org.nareva.bench.workload.Workload;
import org.nareva.config.FederationDirectory;
import org.nareva.config.InitialModel;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.storage.DurableFiles;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * Writes a run's files on this host. All but the history, the logs and the nodes' data are written
 * anew, so they need not survive a power loss.
 */
record Installer(WorkDirectory directory, Network network) {
  private static final TomlMapper TOML = new TomlMapper();
  private static final Pattern FILE_NAME = Pattern.compile("(nodes/[a-z][\\w-]*/)?[a-z][\\w.-]*");

  void install(HostRequest.Install plan, Workload workload) throws IOException {
    Files.createDirectories(directory.getLogDirectory());
    // Its absence after a restart means that the disk was lost.
    DurableFiles.createDirectories(directory.dataPath());
    Files.writeString(directory.getWorkloadFile(), plan.workload());
    Recorder.writeSecret(directory.getHistoryDirectory(), plan.secret());
    Path federation = directory.getFederation().path();
    DurableFiles.deleteRecursively(federation);
    Files.createDirectory(
        federation,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    for (Map.Entry<String, String> entry : plan.files().entrySet()) {
      if (!FILE_NAME.matcher(entry.getKey()).matches()) {
        throw new IllegalArgumentException("invalid file name " + entry.getKey());
      }
      Path file = federation.resolve(entry.getKey());
      Files.createDirectories(file.resolveSibling(""));
      Files.write(file, Base64.getDecoder().decode(entry.getValue()));
    }
    if (workload.model() == Workload.ModelKind.DENSE
        && plan.processes().stream()
            .anyMatch(process -> process.role() == Role.NATIONAL || process.role() == Role.SITE)) {
      Path file = InitialModel.getFile(directory.getFederation().getRosterFile());
      try (OutputStream output = Files.newOutputStream(file)) {
        new DenseModel(workload).write(output);
      }
    }
    for (ProcessPlan process : plan.processes()) {
      for (String nodeId : process.nodeIds()) {
        configureNode(nodeId);
      }
    }
  }

  /** Drops every key that could name a path or a command, and adds this host's own. */
  private void configureNode(String nodeId) throws IOException {
    FederationDirectory federation = directory.getFederation();
    Path file = federation.getNodeFile(nodeId);
    ObjectNode table = TOML.readValue(file, ObjectNode.class);
    table
        .retain("root_public_key", "api_listen", "raft_listen", "http", "records", "validation")
        .put("id", nodeId)
        .put("roster", federation.getRosterFile().toString())
        .put("data_directory", directory.getDataDirectory(nodeId).toString());
    if (table.get("records") instanceof ObjectNode records) {
      records.retain("synthetic_seed", "hospital_index", "record_count");
    }
    if (table.get("validation") instanceof ObjectNode validation) {
      validation.retain("synthetic_seed", "record_count");
    }
    if (table.get("http") instanceof ObjectNode http
        && http.retain("listen", "require_token").has("require_token")) {
      http.put("certificate", federation.path().resolve(WorkDirectory.HTTP_CERTIFICATE).toString());
      http.put("key", federation.path().resolve(WorkDirectory.HTTP_KEY).toString());
    }
    TOML.writeValue(file, table);
    NodeConfig config = federation.loadNode(nodeId);
    for (Network.Dial dial : network.openRoutes(config.getSelf(), config.getRoster())) {
      table
          .withObjectProperty("dial")
          .withObjectProperty(dial.protocol())
          .put(dial.targetId(), dial.address().toString());
    }
    TOML.writeValue(file, table);
  }
}
