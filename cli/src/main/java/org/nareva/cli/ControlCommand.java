package org.nareva.cli;

import java.util.List;
import java.util.concurrent.Callable;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.RegionWaiver;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** An operator's request to the national leader. Each is idempotent. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class ControlCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  abstract ControlRequest createRequest(Roster roster);

  abstract String getConfirmation();

  @Override
  public Integer call() throws InterruptedException {
    NodeConfig config = options.loadOperatorConfig();
    options.sendControl(config, createRequest(config.getRoster()));
    spec.commandLine().getOut().println(getConfirmation());
    return ExitCode.OK;
  }

  @Command(name = "pause", description = "Open no further round until resume.")
  static final class Pause extends ControlCommand {
    @Override
    ControlRequest createRequest(Roster roster) {
      return ControlRequest.newBuilder().setSetPaused(true).build();
    }

    @Override
    String getConfirmation() {
      return "Paused. A round in progress runs to its end.";
    }
  }

  @Command(name = "resume", description = "Let rounds open again.")
  static final class Resume extends ControlCommand {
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
        "If the national group has lost data, a version that only they store is lost, and its number is used again."
      })
  static final class Waive extends ControlCommand {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "REGION",
        description = "A region's id.")
    List<String> regionIds;

    @Override
    ControlRequest createRequest(Roster roster) {
      for (String regionId : regionIds) {
        if (!roster.getRegionIds().contains(regionId)) {
          throw new IllegalArgumentException("the roster has no region \"" + regionId + "\"");
        }
      }
      return ControlRequest.newBuilder()
          .setWaiveRegions(RegionWaiver.newBuilder().addAllRegionIds(regionIds))
          .build();
    }

    @Override
    String getConfirmation() {
      return "Waived " + String.join(", ", regionIds) + " for this recovery.";
    }
  }

  @Command(name = "readmit", description = "Let a barred site take part again.")
  static final class Readmit extends ControlCommand {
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
