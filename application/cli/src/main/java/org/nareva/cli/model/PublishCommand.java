package org.nareva.cli.model;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.Publications;
import org.nareva.cli.common.TaskOptions;
import org.nareva.cli.evaluate.ApprovalCheck;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.RosterWatcher;
import org.nareva.config.NodeConfig;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.documents.Versions;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.ModelFile;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.PublishRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.tensors.TensorFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Saves an operator's model as the next version. One run of the command saves at most one. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class PublishCommand implements Callable<Integer> {

  @Spec CommandSpec spec;
  @Mixin TaskOptions options;

  @Option(
      names = "--new-layout",
      description = "Accept tensor names or shapes that differ from the latest version's.")
  boolean allowNewLayout;

  private final byte[] requestId = new byte[Versions.REQUEST_ID_SIZE];
  private long printedNumber = -1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = options.loadOperatorConfig();
    new SecureRandom().nextBytes(requestId);
    // A pending roster, which may renew the keys of either side, takes effect at the same round's
    // end.
    while (true) {
      long rosterVersion = config.getRoster().getVersion();
      try (var _ = RosterWatcher.start(config)) {
        return runRequest(config);
      } catch (RefusedException e) {
        if (e.getReason() != Reason.UNAUTHORIZED) {
          throw e;
        }
        config = options.loadOperatorConfig();
        if (config.getRoster().getVersion() <= rosterVersion) {
          throw e;
        }
      }
    }
  }

  abstract int runRequest(NodeConfig config) throws IOException, InterruptedException;

  int publishModel(NodeConfig config, PublishRequest.Builder request, @Nullable Path file)
      throws IOException, InterruptedException {
    request
        .setRequestId(ByteString.copyFrom(requestId))
        .setAllowNewLayout(allowNewLayout)
        .setTaskId(config.getRoster().getTaskId());
    Version version;
    try (GroupClient client = ClientOptions.openClient(config)) {
      // Fails within --timeout if the federation is down, instead of after a round's duration.
      long latest =
          Versions.getTaskVersion(
              client.getTaskVersion(OptionalLong.empty(), options.getTimeout()));
      if (latest != printedNumber) {
        printedNumber = latest;
        spec.commandLine()
            .getErr()
            .printf(
                "The latest version is %d. Waiting for any round in progress to end.%n",
                printedNumber);
      }
      version =
          Publications.sendRequest(
              client, request.build(), file, computeTimeout(config), spec.commandLine().getErr());
    }
    spec.commandLine()
        .getOut()
        .printf(
            "Saved version %d (SHA-256 %s). %s.%n",
            Versions.getTaskVersion(version),
            Hashes.toHex(version.getWeights().getHash()),
            version.getApprovedVersion() > 0
                ? "It records the approval of version %d, and leaves the model in training unchanged"
                    .formatted(Versions.getApprovedTaskVersion(version))
                : "The next round trains from it");
    return ExitCode.OK;
  }

  Duration computeTimeout(NodeConfig config) {
    return Publications.computeTimeout(config, options.getTimeout());
  }

  /** Returns the number of the record that has the selected task's {@code version}. */
  long fetchRecordNumber(NodeConfig config, long version) throws InterruptedException {
    if (version < 0) {
      throw new IllegalArgumentException("version " + version + " does not exist");
    }
    try (GroupClient client = ClientOptions.openClient(config)) {
      return client.getTaskVersion(OptionalLong.of(version), options.getTimeout()).getNumber();
    } catch (RefusedException e) {
      throw e.getReason() == Reason.NOT_FOUND
          ? new IllegalArgumentException(e.getRefusal().getDetail(), e)
          : e;
    }
  }

  @Command(name = "publish", description = "Start a new run from a supplied model.")
  static final class Publish extends PublishCommand {
    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "A safetensors file with the federation's dimension.")
    Path modelFile;

    @Override
    int runRequest(NodeConfig config) throws IOException, InterruptedException {
      Path canonicalFile = Files.createTempFile("nareva-model", ".safetensors");
      try {
        try (TensorFile model =
                ModelFiles.openForPublication(config, modelFile, options.getTimeout());
            OutputStream output = Files.newOutputStream(canonicalFile)) {
          ModelFile.writeCanonical(
              output, model, ModelDescriptions.create(config.getRoster(), Privacy.PUBLIC));
        }
        BlobRef file = Blobs.toRef(BlobId.compute(canonicalFile));
        return publishModel(config, PublishRequest.newBuilder().setFile(file), canonicalFile);
      } finally {
        Files.delete(canonicalFile);
      }
    }
  }

  /**
   * The approval is a field of a signed record, so it is as durable and verifiable as a version.
   */
  @Command(name = "approve", description = "Mark a version as the one approved for clinical use.")
  static final class Approve extends PublishCommand {
    /** Well below the 5 s for which each attempt keeps the leader from opening a round. */
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    @Parameters(
        index = "1",
        paramLabel = "VERSION",
        description = "It replaces any earlier approval.")
    long versionNumber;

    @Option(
        names = "--accept-miscalibration",
        description = "Approve although the version's evaluation shows wrong risks.")
    boolean acceptsMiscalibration;

    private void checkCalibration(NodeConfig config) throws IOException, InterruptedException {
      ApprovalCheck check = ApprovalCheck.run(config, options, versionNumber);
      if (!check.listMiscalibrations().isEmpty() && !acceptsMiscalibration) {
        throw new IllegalArgumentException(
            "the evaluation of version %d shows miscalibration: %s; approve another version, or pass --accept-miscalibration"
                .formatted(versionNumber, String.join("; ", check.listMiscalibrations())));
      }
      check.printWarnings(spec.commandLine().getErr(), versionNumber);
    }

    @Override
    int runRequest(NodeConfig config) throws IOException, InterruptedException {
      if (versionNumber < 1) {
        throw new IllegalArgumentException("VERSION must be at least 1, not " + versionNumber);
      }
      checkCalibration(config);

      // One wait for the round in progress, and one until its version is served.
      long endNanos = System.nanoTime() + computeTimeout(config).multipliedBy(2).toNanos();
      while (true) {
        try (GroupClient client = ClientOptions.openClient(config)) {
          Version latest = client.getTaskVersion(OptionalLong.empty(), options.getTimeout());
          // The round in progress may save the version. The leader refuses any number above the
          // task's latest record, but only after that round.
          long distance = versionNumber - Versions.getTaskVersion(latest);
          long approvedNumber =
              distance > 0
                  ? LongMath.saturatedAdd(latest.getNumber(), distance)
                  : fetchRecordNumber(config, versionNumber);
          publishModel(
              config,
              PublishRequest.newBuilder()
                  .setRepublishedVersion(latest.getNumber())
                  .setApprovedVersion(approvedNumber),
              null);
          spec.commandLine().getOut().println("Version " + versionNumber + " is approved.");
          return ExitCode.OK;
        } catch (RefusedException e) {
          // A round has saved a version that is not served yet. No other opens while this retries.
          if (e.getReason() != Reason.ROUND_CLOSED || System.nanoTime() - endNanos >= 0) {
            throw e;
          }
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  @Command(name = "republish", description = "Restore an earlier model as the next version.")
  static final class Republish extends PublishCommand {
    @Parameters(index = "1", paramLabel = "VERSION", description = "The version to restore.")
    long versionNumber;

    @Override
    int runRequest(NodeConfig config) throws IOException, InterruptedException {
      return publishModel(
          config,
          PublishRequest.newBuilder()
              .setRepublishedVersion(fetchRecordNumber(config, versionNumber)),
          null);
    }
  }
}
