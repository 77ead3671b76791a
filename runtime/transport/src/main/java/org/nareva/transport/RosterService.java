package org.nareva.transport;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeDirectory.FileWriter;
import org.nareva.config.Role;
import org.nareva.config.RosterStore;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RosterSet;
import org.nareva.protocol.v1.RostersGrpc;

/** A server's side of the exchange of certified rosters. */
public final class RosterService extends RostersGrpc.RostersImplBase {
  private final RosterStore rosters;
  private final FileWriter writer;
  private final Runnable onOutdated;

  /** {@code onOutdated} runs if a caller other than a site has a roster that this server lacks. */
  public RosterService(RosterStore rosters, FileWriter writer, Runnable onOutdated) {
    this.rosters = rosters;
    this.writer = writer;
    this.onOutdated = onOutdated;
  }

  @Override
  public void exchangeRosters(RosterSet request, StreamObserver<RosterSet> response) {
    Role caller = Callers.getCaller().role();
    try {
      if (caller == Role.NATIONAL || caller == Role.OPERATOR) {
        rosters.receiveRosters(request, caller.isServer(), writer);
      }
    } catch (ConfigException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new RefusedException(Reason.STORAGE_FAILURE, "cannot store the roster: " + e);
    }
    RosterSet reply = rosters.getState().createUpdate(request);
    if (caller != Role.SITE
        && (request.getActiveVersion() > reply.getActiveVersion()
            || request.getPublishedVersion() > reply.getPublishedVersion())) {
      onOutdated.run();
    }
    response.onNext(reply);
    response.onCompleted();
  }
}
