package org.nareva.aggregator.recovery;

import static org.nareva.aggregator.rpc.MethodBinder.sendReply;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RecoveryPlanner;
import org.nareva.aggregator.state.WitnessTransitions;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.WitnessCommand;
import org.nareva.aggregator.v1.WitnessState;
import org.nareva.aggregator.versions.VersionFileCopier;
import org.nareva.client.GroupClient;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainPage;
import org.nareva.protocol.v1.ChainPageRequest;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.ChainUpdateReply;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.CopyVersionReply;
import org.nareva.protocol.v1.CopyVersionRequest;
import org.nareva.protocol.v1.GenerationClaim;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.WitnessGrpc;
import org.nareva.protocol.v1.WitnessStatus;
import org.nareva.storage.BlobId;
import org.nareva.transport.Callers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gRPC service through which the national tier stores and reads a region's version chain. */
public final class WitnessService extends WitnessGrpc.WitnessImplBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(WitnessService.class);

  /** Exceeds the timeout of a {@link ContinuityProbe}'s call. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  private final LocalReplica replica;
  private final GroupClient national;
  private final VersionFileCopier copier;
  private final Supplier<Liveness> liveness;
  private final TermConfirmation confirmation;

  public WitnessService(
      LocalReplica replica,
      GroupClient national,
      VersionFileCopier copier,
      Supplier<Liveness> liveness,
      TermConfirmation confirmation) {
    this.confirmation = confirmation;
    this.liveness = liveness;
    this.copier = copier;
    this.replica = replica;
    this.national = national;
  }

  @Override
  public void readChain(ChainPageRequest request, StreamObserver<ChainPage> response) {
    requireNationalAtLeader();
    sendReply(
        response,
        () -> {
          confirmation.awaitProbe(PROBE_TIMEOUT);
          // The flags must not be newer than the state.
          long term = confirmation.getConfirmedTerm();
          boolean hasLostData = replica.dataLossMarker.isPresent();
          GroupState state = replica.readLinearizable();
          ChainPage.Builder page =
              WitnessTransitions.createPage(state, request.getFirstNumber()).toBuilder();
          RosterCopies.findPendingRoster(replica, state.getWitness())
              .ifPresent(page::setPendingRoster);
          return page.setIsConfirmed(term == replica.group.getTerm())
              .setHasLostData(hasLostData)
              .setSiteRound(
                  liveness.get().reports().values().stream()
                      .mapToLong(ChildReport::getDeliveredRound)
                      .reduce(0, Math::max))
              .build();
        });
  }

  @Override
  public void claimGeneration(GenerationClaim claim, StreamObserver<WitnessStatus> response) {
    requireNationalAtLeader();
    requirePlausibleGeneration(claim.getGeneration());
    sendReply(
        response,
        () -> {
          replica.commit(
              Commands.createWitness(
                  WitnessCommand.newBuilder().setClaimGeneration(claim.getGeneration())));
          return WitnessTransitions.createStatus(replica.getState());
        });
  }

  @Override
  public void storeChain(ChainUpdate update, StreamObserver<ChainUpdateReply> response) {
    requireNationalAtLeader();
    requirePlausibleGeneration(update.getGeneration());
    sendReply(
        response,
        () -> {
          long term = replica.group.getTerm();
          // Peers inherit the confirmation of this term, so this replica must lead in it.
          replica.requireLeader();
          // The applied state is committed, so a repeated update needs no log entry.
          WitnessState witness = replica.getState().getWitness();
          if (!WitnessTransitions.storeChain(witness, update).equals(witness)) {
            commitUpdate(witness, update);
          }
          ChainUpdateReply reply = WitnessTransitions.createReply(replica.getState(), update);
          if (reply.getStored() && update.getHead().getIsLatest()) {
            replica.dataLossMarker.deleteMarker();
            if (term > confirmation.getConfirmedTerm()) {
              confirmation.confirmTerm(term);
            }
          }
          return reply;
        });
  }

  @Override
  public void copyVersion(CopyVersionRequest request, StreamObserver<CopyVersionReply> response) {
    requireNationalAtLeader();
    if (!request.hasPendingRoster()
        && !RecordChains.containsRecord(
            replica.getState().getWitness().getRecordsList(), request.getRecord())) {
      throw new RefusedException(Reason.NOT_FOUND, "this region's chain does not have the record");
    }
    sendReply(
        response,
        () -> {
          if (request.hasPendingRoster()) {
            RosterCopies.copyRoster(replica, request.getPendingRoster(), national);
          } else {
            copier.copyVersion(request.getRecord());
          }
          return CopyVersionReply.getDefaultInstance();
        });
  }

  private void commitUpdate(WitnessState witness, ChainUpdate update)
      throws IOException, InterruptedException {
    Roster roster = ChainHeads.verifyHead(replica, update.getHead(), national);
    GenerationSignatures.verifyGeneration(update.getHead(), update.getGeneration(), roster);
    List<BlobId> newFiles =
        update.getHead().getRoster().equals(witness.getHead().getRoster())
            ? List.of()
            : List.of(replica.getPayloads().put(roster.toBytes()::writeTo));
    replica.commit(
        Commands.createWitness(WitnessCommand.newBuilder().setStoreChain(update)), newFiles);
    SignedVersion previousHead = witness.getHead().getVersion();
    if (witness.getRecordsCount() > 0
        && !RecordChains.containsRecord(
            replica.getState().getWitness().getRecordsList(), previousHead.getRecord())) {
      LOGGER.warn(
          "a national recovery discarded this region's record of version {}, which may have been"
              + " served if the region was waived; its SignedVersion in Base64 is {}",
          witness.getRecordsCount() - 1,
          Base64.getEncoder().encodeToString(previousHead.toByteArray()));
    }
  }

  private static void requirePlausibleGeneration(long generation) {
    if (!RecoveryPlanner.isPlausibleGeneration(generation, Instant.now())) {
      throw new RefusedException(
          Reason.MALFORMED, "generation " + generation + " exceeds the Unix time in milliseconds");
    }
  }

  private void requireNationalAtLeader() {
    Callers.require(caller -> caller.role() == Role.NATIONAL);
    replica.requireLeader();
  }
}
