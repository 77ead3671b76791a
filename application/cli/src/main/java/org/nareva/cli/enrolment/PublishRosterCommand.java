package org.nareva.cli.enrolment;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.client.RosterPublisher;
import org.nareva.client.RosterWatcher;
import org.nareva.client.UnavailableException;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.ConfigException;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.config.RosterRules;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Revocation;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "publish",
    description =
        "Have the key holders certify a signed roster, and give it to the national group.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class PublishRosterCommand implements Callable<Integer> {
  private static final int MAX_ANNOUNCEMENT_COUNT = 3;

  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  @Parameters(index = "1", paramLabel = "ROSTER", description = "The signed roster.")
  Path file;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = options.loadOperatorConfig();
    Roster roster = config.readRoster(file);
    var publisher = new RosterPublisher(config, options.getTimeout());
    CertifiedRoster certified = certifyRoster(config, publisher, roster);
    config.getRosters().publishRoster(certified, DurableFiles::write);
    List<String> revokedIds =
        roster.getRevocations().stream()
            .filter(revocation -> revocation.getRosterVersion() == roster.getVersion())
            .map(Revocation::getMemberId)
            .toList();
    try {
      publisher.storeAtKeyHolders();
      for (String groupId : listAffectedGroups(roster, revokedIds)) {
        publisher.storeAtGroup(groupId);
      }
      if (!roster.isEmergency()) {
        announceRoster(certified);
      }
    } catch (RefusedException | UnavailableException e) {
      throw new IllegalStateException(
          "roster %d is certified, but may not be in force everywhere; repeat this command: %s"
              .formatted(roster.getVersion(), e.getMessage()),
          e);
    }
    PrintWriter out = spec.commandLine().getOut();
    if (!revokedIds.isEmpty()) {
      out.printf("The revocation of %s is in force.%n", String.join(", ", revokedIds));
    }
    out.printf(
        "Published roster %d. %s%n",
        roster.getVersion(),
        roster.isEmergency()
            ? "It is in effect."
            : "It takes effect as soon as no round is in progress.");
    return ExitCode.OK;
  }

  /** A vote uses up a version, so everything that can be checked beforehand is. */
  private CertifiedRoster certifyRoster(NodeConfig config, RosterPublisher publisher, Roster roster)
      throws InterruptedException {
    CertifiedRoster last = config.getRosters().getState().published();
    boolean isRepeated = last.roster().getHash().equals(roster.getHash());
    if (isRepeated && last.isCertified()) {
      return last;
    }
    try {
      if (!isRepeated) {
        RosterRules.requireSuccessor(last.roster(), roster);
      }
      if (!roster.isEmergency()) {
        sendToLeader(config, ByteString.EMPTY);
        ResizeCheck.requireReadyGroups(config, last.roster(), roster, options.getTimeout());
        ResizeCheck.requireReadyHolders(config, last.roster(), roster, options.getTimeout());
      }
      return publisher.certifyRoster(roster);
    } catch (UnavailableException e) {
      throw new IllegalStateException(
          e.getMessage()
              + ". Nothing is published. If the national group cannot elect a leader without this"
              + " roster, sign it again with --emergency",
          e);
    } catch (ConfigException e) {
      throw new ConfigException(file + ": " + e.getMessage(), e);
    } catch (RefusedException e) {
      throw e.getReason() == Reason.MALFORMED
          ? new ConfigException(file + ": " + e.getRefusal().getDetail(), e)
          : e;
    }
  }

  /** The roster can become active at any moment, and renew this operator's or the leader's keys. */
  private void announceRoster(CertifiedRoster certified) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      NodeConfig config = options.loadOperatorConfig();
      try (var _ = RosterWatcher.start(config)) {
        sendToLeader(config, certified.toMessage().toByteString());
        return;
      } catch (RefusedException e) {
        if (e.getReason() != Reason.UNAUTHORIZED || attempt == MAX_ANNOUNCEMENT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void sendToLeader(NodeConfig config, ByteString certifiedFile)
      throws InterruptedException {
    var _ =
        options.sendControl(
            config, ControlRequest.newBuilder().setPublishRoster(certifiedFile).build());
  }

  /** Returns the groups that must act at once. The others fetch the roster from the first. */
  private static Set<String> listAffectedGroups(Roster roster, List<String> revokedIds) {
    Set<String> groupIds = new LinkedHashSet<>();
    if (roster.isEmergency() || !revokedIds.isEmpty()) {
      groupIds.add(Roster.NATIONAL_GROUP);
    }
    revokedIds.stream()
        .flatMap(id -> roster.findMember(id).stream())
        .map(Member::group)
        .filter(groupId -> !groupId.isEmpty())
        .forEach(groupIds::add);
    return groupIds;
  }
}
