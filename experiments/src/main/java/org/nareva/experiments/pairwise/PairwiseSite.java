package org.nareva.experiments.pairwise;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.workload.Dropout.Phase;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.experiments.pairwise.v1.Chunk;
import org.nareva.experiments.pairwise.v1.Empty;
import org.nareva.experiments.pairwise.v1.Opening;
import org.nareva.experiments.pairwise.v1.PairwiseGrpc;
import org.nareva.experiments.pairwise.v1.RoundRef;
import org.nareva.experiments.pairwise.v1.SignedRequest;
import org.nareva.experiments.pairwise.v1.SiteValues;
import org.nareva.masking.Keystream;
import org.nareva.model.Trainer;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.transport.Channels;
import org.nareva.transport.Refusals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A site's threads and calls. It exchanges keys while the model downloads, and never retries. */
final class PairwiseSite implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PairwiseSite.class);
  private static final SlowStart DRAWING = new SlowStart(4);
  private static final int HEARTBEATS_PER_TIMEOUT = 4;

  /**
   * @param dropouts the point, if any, at which the site falls silent in a round
   * @param releaseListener gets each release and its round, before masking
   */
  record Options(
      int neighborCount,
      Trainer trainer,
      LongFunction<Optional<Phase>> dropouts,
      ObjLongConsumer<int[]> releaseListener) {}

  private final NodeConfig config;
  private final Roster roster;
  private final Options options;
  private final ManagedChannel channel;
  private final PairwiseGrpc.PairwiseBlockingV2Stub stub;
  private final Thread worker = Thread.ofPlatform().daemon().unstarted(this::runRounds);
  private final Thread heartbeat = Thread.ofVirtual().unstarted(this::sendHeartbeats);
  private volatile boolean silent;

  private PairwiseSite(NodeConfig config, Options options) {
    this.config = config;
    this.options = options;
    roster = config.getRoster();
    channel = Channels.open(config, roster.getReplicas(config.getSelf().group()).getFirst());
    stub = PairwiseGrpc.newBlockingV2Stub(channel).withWaitForReady();
  }

  static PairwiseSite start(NodeConfig config, Options options) {
    PairwiseSite site = new PairwiseSite(config, options);
    site.heartbeat.start();
    site.worker.start();
    return site;
  }

  private void sendHeartbeats() {
    try {
      while (true) {
        if (!silent) {
          stub.sendHeartbeat(Empty.getDefaultInstance());
        }
        Thread.sleep(
            roster.getSettings().schedule().getMinSiteTimeout().dividedBy(HEARTBEATS_PER_TIMEOUT));
      }
    } catch (StatusException | InterruptedException e) {
      LOG.debug("{} stopped its heartbeats", config.getSelf().id(), e);
    }
  }

  private void runRounds() {
    try {
      for (long round = 0; ; ) {
        Opening opening = stub.awaitOpening(RoundRef.newBuilder().setRound(round).build());
        round = opening.getRound();
        Phase dropout = options.dropouts().apply(round).orElse(null);
        silent = dropout == Phase.OFFLINE;
        // Closing the context cancels the download of a round that ends early.
        try (var context = Context.current().withCancellation()) {
          if (!silent) {
            context.call(() -> runRound(opening, dropout));
          }
        } catch (StatusException | RefusedException | ExecutionException e) {
          if (!(e instanceof RefusedException) && Refusals.find(e).isEmpty()) {
            throw e;
          }
          LOG.debug("{} left round {}", config.getSelf().id(), round, e);
        }
      }
    } catch (Exception e) {
      if (!channel.isShutdown()) {
        LOG.error("{} failed", config.getSelf().id(), e);
      }
      close();
    }
  }

  /** Returns whether the site took part in every exchange. */
  private boolean runRound(Opening opening, @Nullable Phase dropout) throws Exception {
    long round = opening.getRound();
    int index = roster.getSites().indexOf(config.getSelf());
    SiteRound state = new SiteRound(roster, config.getIdentity(), index, round);
    var download = new FutureTask<>(Context.current().wrap(() -> downloadModel(opening)));
    Thread.ofPlatform().daemon().start(download);
    var keyList = stub.advertiseKeys(createRequest(round, state.advertiseKeys()));
    var sent = createRequest(round, state.shareKeys(keyList, options.neighborCount()));
    MaskSum masks = state.acceptShares(stub.shareKeys(sent).getValuesMap());

    float[] update = options.trainer().computeUpdate(readModel(download.get()), round);
    int[] values = DRAWING.call(() -> drawRelease(update, state.getCalibration()));
    options.releaseListener().accept(values, round);
    masks.applyTo(values, 0, values.length);
    if (dropout != Phase.AFTER_MASKING) {
      int end = dropout == Phase.MID_UPLOAD ? values.length / 2 : values.length;
      uploadVector(round, VectorCodec.create(state.getCalibration()), values, end);
    }
    if (dropout != null) {
      silent = true;
      return false;
    }

    var survivors = stub.awaitSurvivors(RoundRef.newBuilder().setRound(round).build());
    var signatures = stub.confirmSurvivors(createRequest(round, state.confirmSurvivors(survivors)));
    stub.revealShares(createRequest(round, state.revealShares(signatures.getValuesMap())));
    return true;
  }

  private int[] drawRelease(float[] update, Calibration calibration) {
    double clipNorm = roster.getSettings().clipNorm();
    return Release.create(
        update, clipNorm, config.getSelf().weight(), calibration, Keystream.createSecret());
  }

  private float[] readModel(Path file) throws IOException {
    return TrainingCopy.read(file, roster.getSettings().dimension()).values();
  }

  private Path downloadModel(Opening opening)
      throws IOException, StatusException, InterruptedException {
    Path file = Files.createDirectories(config.getDataDirectory()).resolve("model");
    Files.deleteIfExists(file);
    MessageDigest digest = Hashes.createDigest();
    var call = stub.downloadModel(RoundRef.newBuilder().setRound(opening.getRound()).build());
    try (OutputStream output = new DigestOutputStream(Files.newOutputStream(file), digest)) {
      for (Chunk chunk; (chunk = call.read()) != null; ) {
        chunk.getData().writeTo(output);
      }
    }
    if (!ByteString.copyFrom(digest.digest()).equals(opening.getModelHash())) {
      throw new RefusedException(Reason.HASH_MISMATCH, "the model differs from model_hash");
    }
    return file;
  }

  /** Sends the chunks that start before {@code end}, and completes the call if that is all. */
  private void uploadVector(long round, VectorCodec codec, int[] values, int end)
      throws StatusException, InterruptedException {
    var call = stub.uploadVector();
    for (int offset = 0; offset < end; offset += VectorCodec.CHUNK_LENGTH) {
      int count = Math.min(VectorCodec.CHUNK_LENGTH, values.length - offset);
      ByteString data = codec.packValues(values, offset, count);
      if (!call.write(Chunk.newBuilder().setRound(round).setData(data).build())) {
        break;
      }
    }
    if (end == values.length) {
      call.halfClose();
      while (call.hasNext()) {
        call.read();
      }
    }
  }

  private static SignedRequest createRequest(long round, Signed signed) {
    return SignedRequest.newBuilder().setRound(round).setSigned(signed).build();
  }

  private static SiteValues createRequest(long round, Map<Integer, ByteString> values) {
    return SiteValues.newBuilder().setRound(round).putAllValues(values).build();
  }

  @Override
  public void close() {
    channel.shutdownNow();
    heartbeat.interrupt();
    worker.interrupt();
  }
}
