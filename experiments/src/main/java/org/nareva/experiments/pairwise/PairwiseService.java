package org.nareva.experiments.pairwise;

import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.experiments.pairwise.v1.Chunk;
import org.nareva.experiments.pairwise.v1.Empty;
import org.nareva.experiments.pairwise.v1.KeyList;
import org.nareva.experiments.pairwise.v1.Opening;
import org.nareva.experiments.pairwise.v1.PairwiseGrpc;
import org.nareva.experiments.pairwise.v1.RoundRef;
import org.nareva.experiments.pairwise.v1.SignedRequest;
import org.nareva.experiments.pairwise.v1.SiteValues;
import org.nareva.experiments.pairwise.v1.SurvivorList;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.transport.Callers;

/** Routes the sites' calls to the open round, serves its model and records heartbeats. */
final class PairwiseService extends PairwiseGrpc.PairwiseImplBase {
  private static final int DOWNLOAD_CHUNK_SIZE = 128 * 1024;

  private record OpenRound(ServerRound round, ByteString model, Opening opening) {}

  private final List<Member> sites;
  private final Queue<byte[]> idleBuffers = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Long> lastContactNanos = new ConcurrentHashMap<>();
  private volatile @Nullable OpenRound open;

  PairwiseService(Roster roster) {
    sites = roster.getSites();
  }

  synchronized void openRound(ServerRound round, ByteString model) {
    Opening opening =
        Opening.newBuilder()
            .setRound(round.getNumber())
            .setModelHash(Hashes.compute(model))
            .build();
    long now = System.nanoTime();
    lastContactNanos.replaceAll((_, _) -> now);
    open = new OpenRound(round, model, opening);
    notifyAll();
  }

  boolean hasAllSites() {
    return lastContactNanos.size() == sites.size();
  }

  boolean isAlive(int site, Duration timeout) {
    Long last = lastContactNanos.get(site);
    return last != null && System.nanoTime() - last < timeout.toNanos();
  }

  @Override
  public void sendHeartbeat(Empty request, StreamObserver<Empty> response) {
    recordContact();
    sendReply(response, Empty.getDefaultInstance());
  }

  @Override
  public synchronized void awaitOpening(RoundRef request, StreamObserver<Opening> response) {
    try {
      OpenRound current;
      while ((current = open) == null || current.round().getNumber() <= request.getRound()) {
        wait();
      }
      sendReply(response, current.opening());
    } catch (InterruptedException _) {
      throw new RefusedException(Reason.ROUND_CLOSED, "the server is stopping");
    }
  }

  @Override
  public void downloadModel(RoundRef request, StreamObserver<Chunk> response) {
    recordContact();
    ByteString model = getOpenRound(request.getRound()).model();
    var stream = (ServerCallStreamObserver<Chunk>) response;
    var offset = new AtomicInteger();
    stream.setOnReadyHandler(
        () -> {
          while (stream.isReady() && offset.get() < model.size()) {
            int end = Math.min(offset.get() + DOWNLOAD_CHUNK_SIZE, model.size());
            ByteString data = model.substring(offset.getAndSet(end), end);
            stream.onNext(Chunk.newBuilder().setData(data).build());
            if (end == model.size()) {
              stream.onCompleted();
            }
          }
        });
  }

  @Override
  public void advertiseKeys(SignedRequest request, StreamObserver<KeyList> response) {
    sendReply(
        response, getRound(request.getRound()).advertiseKeys(recordContact(), request.getSigned()));
  }

  @Override
  public void shareKeys(SiteValues request, StreamObserver<SiteValues> response) {
    var bySender = getRound(request.getRound()).shareKeys(recordContact(), request.getValuesMap());
    sendReply(response, SiteValues.newBuilder().putAllValues(bySender).build());
  }

  @Override
  public StreamObserver<Chunk> uploadVector(StreamObserver<Empty> response) {
    int site = recordContact();
    return new UploadReceiver(
        site, this::getRound, idleBuffers, () -> renewLiveness(site), response);
  }

  @Override
  public void awaitSurvivors(RoundRef request, StreamObserver<SurvivorList> response) {
    recordContact();
    sendReply(response, getRound(request.getRound()).awaitSurvivors());
  }

  @Override
  public void confirmSurvivors(SignedRequest request, StreamObserver<SiteValues> response) {
    var bySigner =
        getRound(request.getRound()).confirmSurvivors(recordContact(), request.getSigned());
    sendReply(response, SiteValues.newBuilder().putAllValues(bySigner).build());
  }

  @Override
  public void revealShares(SiteValues request, StreamObserver<Empty> response) {
    getRound(request.getRound()).revealShares(recordContact(), request.getValuesMap());
    sendReply(response, Empty.getDefaultInstance());
  }

  /** Returns the calling site's index. */
  private int recordContact() {
    int site = sites.indexOf(Callers.require(member -> member.role() == Role.SITE));
    renewLiveness(site);
    return site;
  }

  private void renewLiveness(int site) {
    lastContactNanos.put(site, System.nanoTime());
  }

  private ServerRound getRound(long number) {
    return getOpenRound(number).round();
  }

  private OpenRound getOpenRound(long number) {
    OpenRound current = open;
    if (current == null || current.round().getNumber() != number) {
      throw new RefusedException(Reason.ROUND_CLOSED, "round " + number + " is not open");
    }
    return current;
  }

  private static <T> void sendReply(StreamObserver<T> response, T reply) {
    response.onNext(reply);
    response.onCompleted();
  }
}
