package org.nareva.aggregator.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.documents.Artifact;
import org.nareva.documents.EvaluatedModels;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.model.analysis.AnalysisResult;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;

/** The paths under {@code /v1}. A cache must revalidate a numbered version, and store no other. */
final class VersionRoutes implements AutoCloseable {
  private static final Pattern PATH =
      Pattern.compile(
          "/v1/(?:(?<records>records)|(?:tasks/(?<task>[^/]+)/)?models)/(?<version>[^/]+)(?:/(?<file>[^/]+))?/?");

  private static final Pattern RESULT_PATH = Pattern.compile("/v1/tasks/(?<task>[^/]+)/result/?");

  /** After an upgrade, versions are served seconds before each replica has the certificate. */
  private static final Duration CERTIFICATE_TIMEOUT = Duration.ofSeconds(12);

  private final NodeConfig config;
  private final BatchedVersions versions;
  private final FileSource files;
  private final ResponseCache responses;

  VersionRoutes(NodeConfig config, VersionSource source, FileSource files) throws IOException {
    this.config = config;
    this.files = files;
    versions = new BatchedVersions(source);
    responses = new ResponseCache(config.getDataDirectory().resolve("cache/responses"));
  }

  Reply getReply(Request request, HttpFields.Mutable headers)
      throws IOException, InterruptedException {
    String path = Request.getPathInContext(request);
    headers.put(HttpHeader.CACHE_CONTROL, "no-store");
    if (path.equals("/v1/roster")) {
      Roster roster = config.getRoster();
      return responses.getReply(
          Hashes.toHex(roster.getHash()),
          Reply.BINARY,
          false,
          () -> roster.toBytes().toByteArray());
    }
    if (path.equals("/v1/roster/certificate")) {
      byte[] certificate = awaitCertifiedRoster().certificate().toByteArray();
      return responses.getReply(
          Hashes.toHex(Hashes.compute(certificate)), Reply.BINARY, false, () -> certificate);
    }
    if (path.equals("/v1/tasks")) {
      SignedVersion head = versions.getVersion(OptionalLong.empty());
      TaskIndex index = new TaskVersions(versions).readIndex(head);
      Roster roster = config.getRoster();
      return responses.getReply(
          "tasks-" + Hashes.toHex(Hashes.compute(head.getRecord().concat(roster.getHash()))),
          Reply.JSON,
          false,
          () -> VersionJson.describeTasks(index, roster));
    }
    Matcher resultPath = RESULT_PATH.matcher(path);
    if (resultPath.matches()) {
      return getResult(resultPath.group("task"));
    }
    Matcher matcher = PATH.matcher(path);
    if (!matcher.matches()) {
      throw new RefusedException(
          Reason.NOT_FOUND, "the path must be /v1[/tasks/TASK]/models/VERSION[/FILE]");
    }
    Optional<String> taskId = findTaskId(matcher);
    OptionalLong number = resolveVersion(taskId, matcher.group("version"));
    boolean isNumbered = Character.isDigit(matcher.group("version").charAt(0));
    String name = Objects.requireNonNullElse(matcher.group("file"), "");
    // The signatures change with the national keys.
    if (name.equals("signed_record")) {
      return Reply.ofBytes(Reply.BINARY, getVersion(taskId, number).toByteString());
    }
    Optional<ByteString> local =
        isNumbered ? findRecord(taskId, number.getAsLong()) : Optional.empty();
    ByteString record = local.isPresent() ? local.get() : getVersion(taskId, number).getRecord();
    if (isNumbered) {
      // The URL names no federation, and another may later have this address.
      headers.put(HttpHeader.CACHE_CONTROL, "no-cache");
    }
    return switch (name) {
      case "" -> getDescription(record, isNumbered, headers);
      case "record" -> Reply.ofTaggedBytes(Reply.BINARY, record);
      case "evaluation" -> getEvaluation(Version.parseFrom(record));
      case "chain" -> getChain(record, isNumbered, request);
      default -> {
        BlobRef file = getFile(Version.parseFrom(record), name);
        yield new FileReply(
            files.leaseFile(file),
            file.getSize(),
            Hashes.toHex(file.getHash()),
            Reply.BINARY,
            isNumbered);
      }
    };
  }

  @Override
  public void close() {
    versions.close();
    responses.close();
  }

  /** Returns nothing for a path that numbers the records of all tasks. */
  private static Optional<String> findTaskId(Matcher path) {
    String name = Objects.requireNonNullElse(path.group("task"), Task.FIRST_NAME);
    return path.group("records") != null
        ? Optional.empty()
        : Optional.of(name.equals(Task.FIRST_NAME) ? Task.FIRST_ID : name);
  }

  private SignedVersion getVersion(Optional<String> taskId, OptionalLong number)
      throws InterruptedException {
    return taskId.isPresent()
        ? new TaskVersions(versions).getVersion(taskId.get(), number)
        : versions.getVersion(number);
  }

  private Optional<ByteString> findRecord(Optional<String> taskId, long number) {
    if (taskId.isEmpty()) {
      return versions.findRecord(number);
    }
    return versions
        .findRecord(new TaskVersions(versions).findNumber(taskId.get(), number).orElse(number))
        .filter(
            record ->
                Versions.isTaskVersion(
                    Versions.parse(record), taskId.get(), OptionalLong.of(number)));
  }

  private OptionalLong resolveVersion(Optional<String> taskId, String name)
      throws InterruptedException {
    OptionalLong approval = OptionalLong.of(Versions.LATEST_APPROVAL);
    return switch (name) {
      case "latest" -> OptionalLong.empty();
      case "approval" -> approval;
      case "approved" -> {
        Version version = Versions.parse(getVersion(taskId, approval).getRecord());
        yield OptionalLong.of(
            taskId.isPresent()
                ? Versions.getApprovedTaskVersion(version)
                : version.getApprovedVersion());
      }
      default -> OptionalLong.of(parseNumber(name));
    };
  }

  private Reply getDescription(ByteString record, boolean isNumbered, HttpFields.Mutable headers)
      throws IOException, InterruptedException {
    String key = Hashes.toHex(Hashes.compute(record));
    try {
      return responses.getReply(key, Reply.JSON, isNumbered, () -> describeVersion(record));
    } catch (RefusedException e) {
      if (e.getReason() != Reason.NOT_FOUND) {
        throw e;
      }
      // A version whose files were lost in a restore is described by its record alone.
      headers.put(HttpHeader.CACHE_CONTROL, "no-store");
      return Reply.ofBytes(Reply.JSON, VersionJson.describeVersion(record, null));
    }
  }

  private byte[] describeVersion(ByteString record) throws IOException, InterruptedException {
    Version version = Version.parseFrom(record);
    if (!version.hasManifest()) {
      return VersionJson.describeVersion(record, null);
    }
    try (FileLease manifest = files.leaseFile(version.getManifest())) {
      byte[] content = Files.readAllBytes(manifest.path());
      if (content.length != version.getManifest().getSize()) {
        throw new IOException("the manifest was evicted from the cache");
      }
      return VersionJson.describeVersion(record, Manifest.parseFrom(content));
    }
  }

  private Reply getEvaluation(Version version) throws IOException, InterruptedException {
    return responses.getReply(
        Hashes.toHex(version.getWeights().getHash()) + "-evaluation",
        Reply.JSON,
        false,
        () -> {
          try (FileLease weights = files.leaseFile(version.getWeights())) {
            return PrivateEvaluation.findInFile(weights.path())
                .orElseThrow(
                    () ->
                        new RefusedException(
                            Reason.NOT_FOUND,
                            "version " + Versions.getTaskVersion(version) + " has no evaluation"))
                .toJson()
                .getBytes(StandardCharsets.UTF_8);
          }
        });
  }

  private Reply getResult(String taskName) throws IOException, InterruptedException {
    String taskId = taskName.equals(Task.FIRST_NAME) ? Task.FIRST_ID : taskName;
    Version version =
        Versions.parse(
            getVersion(Optional.of(taskId), OptionalLong.of(Versions.RESULT_VERSION)).getRecord());
    return responses.getReply(
        Hashes.toHex(version.getWeights().getHash()) + "-result",
        Reply.JSON,
        false,
        () -> {
          try (FileLease weights = files.leaseFile(version.getWeights())) {
            return AnalysisResult.findInFile(weights.path())
                .orElseThrow(
                    () ->
                        new RefusedException(
                            Reason.NOT_FOUND, "task " + taskName + " has no result"))
                .toString()
                .getBytes(StandardCharsets.UTF_8);
          }
        });
  }

  private Reply getChain(ByteString record, boolean isNumbered, Request request)
      throws IOException, InterruptedException {
    long first =
        parseNumber(
            Objects.requireNonNullElse(
                Request.extractQueryParameters(request).getValue("first"), "0"));
    ChainRequest range =
        ChainRequest.newBuilder()
            .setFirst(first)
            .setLast(Version.parseFrom(record).getNumber())
            .build();
    String key = Hashes.toHex(Hashes.compute(record)) + "-chain-" + first;
    return responses.getReply(
        key, Reply.BINARY, isNumbered, () -> versions.getChain(range).toByteArray());
  }

  private static long parseNumber(String version) {
    if (!version.matches("[0-9]{1,18}")) {
      throw new RefusedException(
          Reason.MALFORMED, "version must be a number or \"latest\", \"approved\" or \"approval\"");
    }
    return Long.parseLong(version);
  }

  private BlobRef getFile(Version version, String name) throws InterruptedException {
    Optional<Artifact> requested = Artifact.findByPathName(name);
    if (requested.isPresent()
        && EvaluatedModels.isWithheld(
            version,
            requested.get(),
            number -> Versions.parse(versions.getVersion(OptionalLong.of(number)).getRecord()))) {
      throw new RefusedException(
          Reason.POLICY_VIOLATION, "the models of an evaluation are sent only to sites");
    }
    return requested
        .flatMap(artifact -> artifact.findBlob(version))
        .orElseThrow(
            () ->
                new RefusedException(
                    Reason.NOT_FOUND,
                    "version "
                        + Versions.getTaskVersion(version)
                        + " has no file \""
                        + name
                        + "\""));
  }

  /** Returns the active roster, which has no certificate yet if the timeout passes. */
  private CertifiedRoster awaitCertifiedRoster() throws InterruptedException {
    var changes = new Semaphore(0);
    Runnable listener = changes::release;
    config.addRosterListener(listener);
    try {
      if (!config.getRosters().getState().active().isCertified()) {
        var _ = changes.tryAcquire(CERTIFICATE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      }
      return config.getRosters().getState().active();
    } finally {
      config.removeRosterListener(listener);
    }
  }
}
