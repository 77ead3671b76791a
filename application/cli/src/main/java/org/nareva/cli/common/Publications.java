package org.nareva.cli.common;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Schedule;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.PublishRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

/** An operator's requests that add a record between two rounds. */
public final class Publications {
  private Publications() {}

  /** A round collects for a deadline and a grace, and may publish for a deadline and two more. */
  public static Duration computeTimeout(NodeConfig config, Duration commandTimeout) {
    Schedule schedule = config.getRoster().getSettings().schedule();
    return schedule
        .deadline()
        .multipliedBy(2)
        .plus(schedule.grace().multipliedBy(3))
        .plus(commandTimeout);
  }

  /** Returns the served record. A refusal of the request's content is bad input. */
  public static Version sendRequest(
      GroupClient client,
      PublishRequest request,
      @Nullable Path file,
      Duration timeout,
      PrintWriter progressOutput)
      throws IOException, InterruptedException {
    try (var progress = ProgressBar.create(progressOutput)) {
      return Version.parseFrom(
          client.publishModel(
              request,
              file,
              timeout,
              size -> progress.reportProgress("Uploading", size, request.getFile().getSize())));
    } catch (RefusedException e) {
      if (e.getReason() == Reason.INVALID_MODEL || e.getReason() == Reason.NOT_FOUND) {
        throw new IllegalArgumentException(e.getRefusal().getDetail(), e);
      }
      throw e;
    } catch (UnavailableException e) {
      throw new IOException(
          e.getMessage() + "; the version may have been saved, so check 'nareva status' first", e);
    }
  }
}
