package org.nareva.cli.operator;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.RegionWaiver;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** An operator's request to the national leader. Each is idempotent. */
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
abstract class ControlCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  abstract ControlRequest createRequest(Roster roster);

  abstract String getConfirmation();

  /** Returns what holds once the national group has committed the request. */
  String getEffect() {
    return "the national group has accepted the request";
  }

  /** Throws unless the accepted request has had the effect that the confirmation states. */
  void awaitEffect(NodeConfig operator) throws InterruptedException {}

  @Override
  public Integer call() throws InterruptedException {
    NodeConfig config = options.loadOperatorConfig();
    options.sendWitnessedControl(config, createRequest(config.getRoster()), getEffect());
    awaitEffect(config);
    spec.commandLine().getOut().println(getConfirmation());
    return ExitCode.OK;
  }

  /** Throws unless the latest version is served after {@code completedStep}. */
  static void awaitLatest(NodeConfig operator, ClientOptions options, String completedStep)
      throws InterruptedException {
    try (GroupClient client = ClientOptions.openClient(operator)) {
      var _ = client.getVersion(OptionalLong.empty(), options.getTimeout());
    } catch (UnavailableException e) {
      throw new IllegalStateException(
          completedStep + ", but the latest version is not served: " + e.getMessage(), e);
    }
  }

  @Command(name = "pause", description = "Open no further round until resume.")
  public static final class Pause extends ControlCommand {
    @Override
    ControlRequest createRequest(Roster roster) {
      return ControlRequest.newBuilder().setSetPaused(true).build();
    }

    @Override
    String getEffect() {
      return "no further round opens";
    }

    @Override
    String getConfirmation() {
      return "Paused. A round in progress runs to its end.";
    }
  }

  @Command(name = "resume", description = "Let rounds open again.")
  public static final class Resume extends ControlCommand {
    @Override
    ControlRequest createRequest(Roster roster) {
      return ControlRequest.newBuilder().setSetPaused(false).build();
    }

    @Override
    String getConfirmation() {
      return "Resumed.";
    }
  }

  @Command(
      name = "waive",
      description = {
        "Let the national recovery in progress finish without these regions.",
        "It waits only for nodes that may have the last copy of a file, so this needs --accept-data-loss. Succeeds once the latest version is served."
      })
  public static final class Waive extends ControlCommand {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "REGION",
        description = "A region's id or, with --accept-data-loss, a national replica's.")
    List<String> regionIds;

    @Option(
        names = "--accept-data-loss",
        description = "Lose every file that only these nodes store.")
    boolean acceptsDataLoss;

    @Override
    ControlRequest createRequest(Roster roster) {
      RegionWaiver.Builder waiver = RegionWaiver.newBuilder().setAcceptsDataLoss(acceptsDataLoss);
      for (String id : regionIds) {
        if (roster.getRegionIds().contains(id)) {
          waiver.addRegionIds(id);
        } else if (roster.findMember(id).filter(each -> each.role() == Role.NATIONAL).isEmpty()) {
          throw new IllegalArgumentException("the roster has no region \"" + id + "\"");
        } else if (acceptsDataLoss) {
          waiver.addReplicaIds(id);
        } else {
          throw new IllegalArgumentException(
              "national replica " + id + " needs --accept-data-loss");
        }
      }
      return ControlRequest.newBuilder().setWaiveRegions(waiver).build();
    }

    @Override
    void awaitEffect(NodeConfig operator) throws InterruptedException {
      awaitLatest(operator, options, "the waiver is recorded");
    }

    @Override
    String getConfirmation() {
      return "Waived " + String.join(", ", regionIds) + " for this recovery.";
    }
  }

  @Command(name = "readmit", description = "Let a barred site take part again.")
  public static final class Readmit extends ControlCommand {
    @Parameters(index = "1", paramLabel = "SITE", description = "The site's id.")
    String siteId;

    @Override
    ControlRequest createRequest(Roster roster) {
      if (!roster.hasSite(siteId)) {
        throw new IllegalArgumentException("the roster has no site \"" + siteId + "\"");
      }
      return ControlRequest.newBuilder().setReadmitSite(siteId).build();
    }

    @Override
    String getConfirmation() {
      return "Readmitted " + siteId + ".";
    }
  }
}
