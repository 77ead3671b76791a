package org.nareva.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.nareva.cli.node.NodeCommand;
import org.nareva.cli.node.ParentWatchdog;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;

/**
 * Runs one round of a small federation with synthetic records in this JVM, on loopback, so that it
 * loads the classes for the {@link ClassArchive}.
 */
final class SampleRound {
  private static final int DIMENSION = 4096;
  private static final int SITE_COUNT = 8;
  private static final int REPLICA_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private SampleRound() {}

  /** The argument is a new directory for the federation. Halts once version 1 is readable. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    ParentWatchdog.start();
    var schedule = new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, 1, false);
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, 1), SITE_COUNT, schedule);
    FederationDirectory federation =
        Provisioner.create(
            FederationFile.createLocal(settings, List.of(SITE_COUNT), REPLICA_COUNT, REPLICA_COUNT),
            Path.of(arguments[0]));
    Roster roster = federation.loadOperator().getRoster();
    for (Member member : roster.getMembers()) {
      if (member.role() != Role.OPERATOR) {
        Thread.ofPlatform().start(() -> runNode(member, federation));
      }
    }
    Path weights = federation.path().resolve("model.safetensors");
    String directory = federation.path().toString();
    while (runCommand("model", "get", directory, "--version=1", "--output=" + weights) != 0) {
      Thread.sleep(POLL_INTERVAL);
    }
    Member replica = roster.getReplicas(Roster.NATIONAL_GROUP).getFirst();
    String url = federation.loadNode(replica.id()).getHttp().getUrl() + "v1/models/latest";
    try (InputStream description = URI.create(url).toURL().openStream()) {
      description.transferTo(OutputStream.nullOutputStream());
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  private static void runNode(Member member, FederationDirectory federation) {
    String nodeFile = federation.getNodeFile(member.id()).toString();
    // A node's command returns only after a failure.
    Runtime.getRuntime().halt(runCommand(NodeCommand.getCommandName(member.role()), nodeFile));
  }

  private static int runCommand(String... arguments) {
    return Main.createCommandLine().execute(arguments);
  }
}
