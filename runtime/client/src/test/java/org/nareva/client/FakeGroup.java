package org.nareva.client;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.nareva.config.FederationDirectory;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.DownloadChunk;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.Reservation;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.StatusRequest;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.protocol.v1.VersionReply;
import org.nareva.protocol.v1.VersionRequest;
import org.nareva.transport.RpcServer;

/** Three scriptable replicas on real TLS sockets, which share one upload and one blob. */
final class FakeGroup implements AutoCloseable {
  static final int CHUNK_SIZE = 64 * 1024;

  /** One step of a replica: a call's start, or a chunk at {@code offset}. */
  record Step(int replicaIndex, String name, long offset) {}

  final List<Step> steps = new CopyOnWriteArrayList<>();
  final List<FakeReplica> replicas = new ArrayList<>();

  /** Runs before each step. It may block or throw. */
  volatile Consumer<Step> hook = _ -> {};

  volatile ByteString blob = ByteString.EMPTY;
  volatile ByteString uploaded = ByteString.EMPTY;
  volatile Offer offer;
  volatile Receipt receipt;

  private final CountDownLatch closed = new CountDownLatch(1);
  private final List<RpcServer> servers = new ArrayList<>();

  volatile SignedVersion signedVersion = SignedVersion.getDefaultInstance();

  FakeGroup(FederationDirectory federation) throws IOException {
    for (int index = 0; index < 3; index++) {
      var replica = new FakeReplica(index);
      replicas.add(replica);
      servers.add(
          RpcServer.start(
              federation.loadNode("region-0-replica-" + index), List.of(replica), List.of()));
    }
  }

  void electLeader(int index, long term) {
    replicas.get(index).leaderTerm = term;
  }

  /** Makes the replica block at its next step, and at every later one. */
  void pauseReplica(int index) {
    replicas.get(index).paused = true;
  }

  void stopReplica(int index) {
    servers.get(index).close();
  }

  List<Step> getSteps(String name) {
    return steps.stream().filter(step -> step.name().equals(name)).toList();
  }

  @Override
  public void close() {
    closed.countDown();
    servers.forEach(RpcServer::close);
  }

  final class FakeReplica extends AggregatorGrpc.AggregatorImplBase {
    private final int index;

    /** Positive while the replica claims leadership. */
    volatile long leaderTerm;

    volatile boolean paused;
    volatile boolean blobMissing;

    FakeReplica(int index) {
      this.index = index;
    }

    @Override
    public void getStatus(StatusRequest request, StreamObserver<ReplicaStatus> responses) {
      runStep("status", 0);
      sendReply(
          responses,
          ReplicaStatus.newBuilder().setLeader(leaderTerm > 0).setTerm(leaderTerm).build());
    }

    /** The view's round is the leader's term, which shows who answered. */
    @Override
    public StreamObserver<ChildReport> subscribe(StreamObserver<RoundView> responses) {
      return new StreamObserver<>() {
        @Override
        public void onNext(ChildReport report) {
          runLeaderStep("report", 0);
          responses.onNext(RoundView.newBuilder().setRound(leaderTerm).build());
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }

    @Override
    public void reserve(Offer request, StreamObserver<Reservation> responses) {
      runLeaderStep("reserve", uploaded.size());
      offer = request;
      Reservation.Builder reservation = Reservation.newBuilder().setOffset(uploaded.size());
      sendReply(
          responses, (receipt == null ? reservation : reservation.setReceipt(receipt)).build());
    }

    @Override
    public StreamObserver<UploadChunk> upload(StreamObserver<Receipt> responses) {
      return new StreamObserver<>() {
        @Override
        public void onNext(UploadChunk chunk) {
          runLeaderStep("upload", chunk.getOffset());
          if (chunk.getOffset() != uploaded.size()) {
            throw new RefusedException(Reason.WRONG_OFFSET, "expected " + uploaded.size());
          }
          uploaded = uploaded.concat(chunk.getData());
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {
          runLeaderStep("accept", uploaded.size());
          if (!Hashes.compute(uploaded).equals(offer.getPayload().getHash())) {
            uploaded = ByteString.EMPTY;
            throw new RefusedException(
                getSteps("accept").size() == 1 ? Reason.WRONG_OFFSET : Reason.HASH_MISMATCH,
                "the payload has another hash");
          }
          receipt =
              Receipt.newBuilder()
                  .setRound(offer.getRound())
                  .setPayload(offer.getPayload())
                  .build();
          runLeaderStep("receipt", uploaded.size());
          sendReply(responses, receipt);
        }
      };
    }

    @Override
    public StreamObserver<DownloadRequest> download(StreamObserver<DownloadChunk> responses) {
      return new StreamObserver<>() {
        @Override
        public void onNext(DownloadRequest request) {
          sendBlob(request, responses);
        }

        @Override
        public void onError(Throwable cause) {}

        @Override
        public void onCompleted() {}
      };
    }

    private void sendBlob(DownloadRequest request, StreamObserver<DownloadChunk> responses) {
      runStep("download", request.getOffset());
      requireBlob();
      for (int offset = (int) request.getOffset(); offset < blob.size(); offset += CHUNK_SIZE) {
        runStep("chunk", offset);
        ByteString data = blob.substring(offset, Math.min(blob.size(), offset + CHUNK_SIZE));
        responses.onNext(DownloadChunk.newBuilder().setData(data).build());
      }
      responses.onCompleted();
    }

    @Override
    public void getVersion(VersionRequest request, StreamObserver<VersionReply> responses) {
      runStep("version", request.hasNumber() ? request.getNumber() : -1);
      requireBlob();
      sendReply(responses, VersionReply.newBuilder().setVersion(signedVersion).build());
    }

    private void requireBlob() {
      if (blobMissing) {
        throw new RefusedException(Reason.NOT_FOUND, "replica " + index + " lacks the blob");
      }
    }

    private void runLeaderStep(String name, long offset) {
      runStep(name, offset);
      if (leaderTerm == 0) {
        throw new RefusedException(Reason.NOT_LEADER, "replica " + index + " is a follower");
      }
    }

    private void runStep(String name, long offset) {
      var step = new Step(index, name, offset);
      steps.add(step);
      hook.accept(step);
      if (paused) {
        Uninterruptibles.awaitUninterruptibly(closed);
      }
    }

    private static <T> void sendReply(StreamObserver<T> responses, T reply) {
      responses.onNext(reply);
      responses.onCompleted();
    }
  }
}
