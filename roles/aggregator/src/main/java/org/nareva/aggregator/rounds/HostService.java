package org.nareva.aggregator.rounds;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.Assignments;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.SpendRecords;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.HandoverReply;
import org.nareva.protocol.v1.HandoverRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RegionHostsGrpc;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.SpendRequest;
import org.nareva.transport.Callers;
import org.nareva.transport.Delegation;

/** Answers the other hosts of a region. It needs no contact with the national tier. */
final class HostService extends RegionHostsGrpc.RegionHostsImplBase {
  private final LocalReplica replica;

  HostService(LocalReplica replica) {
    this.replica = replica;
  }

  @Override
  public void handOver(HandoverRequest request, StreamObserver<HandoverReply> response) {
    MethodBinder.sendReply(
        response,
        () -> {
          deliverPayload(request);
          return HandoverReply.getDefaultInstance();
        });
  }

  @Override
  public void getHostedSpend(SpendRequest request, StreamObserver<SpendRecord> response) {
    String regionId = requireSharedRegion(request.getSiteId());
    MethodBinder.sendReply(
        response,
        () ->
            SpendRecords.createHostRecord(
                replica.readLinearizable(), replica.getRegionState(regionId), request.getSiteId()));
  }

  private void deliverPayload(HandoverRequest request) throws IOException, InterruptedException {
    String siteId = request.getSiteId();
    Round round = replica.getRegionState(requireSharedRegion(siteId)).getRound();
    Offer offer =
        Rounds.getAcceptedChildren(round).stream()
            .filter(
                site ->
                    site.getId().equals(siteId)
                        && round.getNumber() == request.getRound()
                        && Assignments.keepsPayloads(round))
            .findAny()
            .orElseThrow(
                () ->
                    new RefusedException(
                        Reason.NOT_FOUND,
                        "the group has no payload of %s in round %d"
                            .formatted(siteId, request.getRound())))
            .getOffer();
    Path file = replica.getPayloads().getVerified(Blobs.toId(offer.getPayload()));
    try (var assignee =
        new GroupClient(
            replica.config,
            Callers.getCaller().group(),
            List.of(Delegation.createInterceptor(siteId)))) {
      // The caller cancels once the site has returned, whose upload this one would supersede.
      Context.current().addListener(_ -> assignee.close(), Runnable::run);
      var _ = assignee.deliver(offer, file);
    } catch (UnavailableException _) {
      throw new RefusedException(Reason.BUSY, "the handover was cancelled");
    }
  }

  /** Returns the site's region, if both the caller's group and this leader's may serve it. */
  private String requireSharedRegion(String siteId) {
    Roster roster = replica.getRoster();
    String regionId =
        roster
            .findMember(siteId)
            .filter(member -> member.role() == Role.SITE)
            .map(Member::group)
            .orElse("");
    var _ =
        Callers.require(
            caller ->
                roster.isHost(caller, regionId)
                    && roster.isHost(replica.config.getSelf(), regionId));
    replica.requireLeader();
    return regionId;
  }
}
