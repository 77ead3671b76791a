package org.nareva.replication.payloads;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.CopySource;
import org.nareva.replication.CorruptPayloadException;
import org.nareva.replication.Futures;
import org.nareva.replication.PayloadWriter;
import org.nareva.replication.Payloads;
import org.nareva.replication.Voters;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerNetwork;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Payloads} of one replica, and the payload step of a proposal. */
public final class ReplicatedPayloads implements Payloads {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedPayloads.class);
  private static final long SLOW_STEP_MILLIS = 500;

  /** A follower may delete its copy in another leader's term, so no push outlasts its own. */
  private record PushKey(BlobId id, long term) {}

  private final String selfId;
  private final BlobStore store;
  private final PeerNetwork network;
  private final Supplier<Voters> voters;
  private final CopyTargets targets;
  private final LongSupplier leaderTerm;
  private final Runnable slowStepListener;
  private final Map<PushKey, PayloadPush> pushes = new HashMap<>();
  private final Map<BlobId, Upload> uploads = new ConcurrentHashMap<>();
  private final Map<BlobId, CopySource> copySources = new ConcurrentHashMap<>();
  private final LongAdder writtenByteCount = new LongAdder();
  private volatile Fallback fallback = _ -> {};
  private volatile boolean closed;

  /**
   * {@code holders} must store each payload. {@code leaderTerm} returns the term in which this
   * replica leads, or -1.
   */
  public ReplicatedPayloads(
      String selfId,
      BlobStore store,
      PeerNetwork network,
      Supplier<Voters> voters,
      Supplier<Voters> holders,
      LongSupplier leaderTerm,
      Supplier<Set<String>> slowReplicaIds,
      Runnable slowStepListener) {
    this.slowStepListener = slowStepListener;
    this.selfId = selfId;
    this.store = store;
    this.network = network;
    this.voters = voters;
    this.leaderTerm = leaderTerm;
    targets = new CopyTargets(network, holders, slowReplicaIds);
  }

  @Override
  public PayloadWriter openWriter(BlobId id) throws IOException {
    return startWriter(id, /* isDirect= */ false);
  }

  @Override
  public PayloadWriter openUpload(BlobId id, boolean isDirect) throws IOException {
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      pin.getBlob().isRecyclable = true;
      return startWriter(id, isDirect);
    }
  }

  private Upload startWriter(BlobId id, boolean isDirect) throws IOException {
    checkOpen();
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      pin.extendLease(BlobStore.TRANSFER_LEASE);
      pin.getBlob().verify(false);
      Upload upload = new Upload(store.acquirePin(id), isDirect);
      Upload earlier = uploads.put(id, upload);
      if (earlier != null) {
        earlier.close();
      }
      return upload;
    }
  }

  @Override
  public void addCopySource(BlobId id, CopySource source) {
    copySources.put(id, source);
  }

  @Override
  public void removeCopySource(BlobId id, CopySource source) {
    copySources.remove(id, source);
  }

  @Override
  public long fetchLongestPrefix(BlobId id) throws IOException {
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      Blob blob = pin.getBlob();
      if (blob.verify(false) || blob.isPeerPrefixSuspect()) {
        return blob.getLength();
      }
      try {
        PayloadFetcher.fetchLongestPrefix(
            blob,
            voters.get().getPeerIds().stream().map(network::getPeer).toList(),
            voters.get().getRequiredPeerCount());
      } catch (IOException e) {
        LOGGER.info("resuming {} at offset {}: {}", id, blob.getLength(), e.toString());
      }
      return blob.getLength();
    }
  }

  @Override
  public BlobId put(DurableFiles.Writer writer) throws IOException {
    checkOpen();
    return store.put(writer);
  }

  @Override
  public Path getVerified(BlobId id) throws IOException {
    checkOpen();
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      pin.getBlob().verify(true);
      return getFile(id);
    }
  }

  @Override
  public Path getHashed(BlobId id) throws IOException {
    checkOpen();
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      Path file = getFile(id);
      // A copy that replaces a corrupt one may have been accepted on a checksum too.
      while (!pin.getBlob().isHashedLocally()) {
        file = getVerified(id);
      }
      return file;
    }
  }

  @Override
  public Path getFile(BlobId id) throws IOException {
    checkOpen();
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      if (!ensureComplete(pin.getBlob())) {
        pin.getBlob().requireReadable();
        throw new NoSuchFileException(id.hash(), null, "no replica has an intact copy");
      }
      return pin.getBlob().getFile();
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  /** The repair path of every payload: this disk, the peers, and then the fallback. */
  private boolean ensureComplete(Blob blob) throws IOException, InterruptedException {
    long initialLength = blob.getLength();
    List<PeerClient> peers = network.getPeers();
    try {
      if (PayloadFetcher.ensureComplete(blob, peers)) {
        return true;
      }
    } catch (IOException e) {
      // A silent minority must not block the fallback, unless it has just sent a part.
      List<PeerClient> answering = PayloadFetcher.findAnsweringPeers(blob.getId(), peers);
      if (!voters.get().isMajorityWith(answering.stream()) || blob.getLength() > initialLength) {
        throw e;
      }
      if (PayloadFetcher.ensureComplete(blob, answering)) {
        return true;
      }
    }
    fallback.recoverPayload(blob.getId());
    return blob.isComplete();
  }

  @Override
  public void setFallback(Fallback fallback) {
    this.fallback = fallback;
  }

  @Override
  public Set<String> findPossibleHolders(BlobId id) throws InterruptedException {
    Set<String> holderIds = PayloadFetcher.findPossibleHolders(id, network.getPeers());
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      if (pin.getBlob().mayHaveCopy()) {
        holderIds.add(selfId);
      }
    }
    return holderIds;
  }

  @Override
  public boolean contains(BlobId id) {
    return store.contains(id);
  }

  @Override
  public long getWrittenByteCount() {
    return writtenByteCount.sum();
  }

  @Override
  public List<String> getCopyTargetIds() {
    return targets.selectTargets().stream().map(PeerClient::getId).toList();
  }

  /**
   * Runs {@code commit}, which appends in {@code term} or never, once the pinned payloads are
   * durable here and on enough peers for a majority. Meanwhile they stay in {@link #listPushes}.
   */
  public <T> T commitWithCopies(BlobStore.Pins pins, long term, Supplier<T> commit)
      throws IOException {
    Map<PushKey, PayloadPush> joined = new HashMap<>();
    try {
      for (Blob blob : pins.getBlobs()) {
        getFile(blob.getId());
        var key = new PushKey(blob.getId(), term);
        joined.put(key, joinPush(key, blob, /* isDirect= */ false));
      }
      for (PayloadPush push : joined.values()) {
        push.awaitDurable();
      }
      T result = commit.get();
      joined.keySet().forEach(key -> store.endLease(key.id()));
      return result;
    } finally {
      joined.keySet().forEach(this::leavePush);
    }
  }

  private synchronized PayloadPush joinPush(PushKey key, Blob blob, boolean isDirect) {
    BooleanSupplier isLeading = () -> key.term() >= 0 && key.term() == leaderTerm.getAsLong();
    PayloadPush push =
        pushes.computeIfAbsent(
            key,
            _ ->
                new PayloadPush(
                    blob, targets, isLeading, isDirect, () -> copySources.get(key.id())));
    push.addUser();
    return push;
  }

  private synchronized void leavePush(PushKey key) {
    pushes.computeIfPresent(key, (_, push) -> push.removeUser() ? null : push);
  }

  synchronized List<BlobId> listPushes() {
    return pushes.keySet().stream().map(PushKey::id).toList();
  }

  public void close() {
    closed = true;
    uploads.values().forEach(Upload::close);
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new IOException("the replica is closed");
    }
  }

  private void runWatched(CheckedRunnable<IOException> step) throws IOException {
    Future<?> alarm =
        ForkJoinPool.commonPool()
            .schedule(slowStepListener, SLOW_STEP_MILLIS, TimeUnit.MILLISECONDS);
    try {
      step.run();
    } finally {
      alarm.cancel(false);
    }
  }

  private final class Upload implements PayloadWriter {
    private final BlobStore.Pin pin;
    private final Blob blob;
    private final PushKey key;
    private final PayloadPush push;
    private final boolean isDirect;
    private final AtomicBoolean ended = new AtomicBoolean();
    private long offset;
    private @Nullable CorruptPayloadException mismatch;

    /** Since when this writer has waited for its next data. Null before the first. */
    private volatile @Nullable Long readyNanos;

    Upload(BlobStore.Pin pin, boolean isDirect) {
      this.isDirect = isDirect;
      this.pin = pin;
      blob = pin.getBlob();
      offset = blob.getLength();
      key = new PushKey(blob.getId(), leaderTerm.getAsLong());
      push = joinPush(key, blob, isDirect);
    }

    @Override
    public long getOffset() {
      return offset;
    }

    @Override
    public boolean append(ByteBuffer data) throws IOException {
      checkCurrent();
      long end = offset + data.remaining();
      if (end > blob.getId().size()) {
        throw new CorruptPayloadException(end + " bytes exceed the size of " + blob.getId());
      }
      Long sinceNanos = readyNanos;
      if (sinceNanos != null) {
        push.offload.recordReceive(data.remaining(), System.nanoTime() - sinceNanos);
      }
      try {
        if (blob.append(offset, data) < end) {
          throw new IOException("the prefix of " + blob.getId() + " was deleted during the upload");
        }
      } catch (CorruptPayloadException e) {
        mismatch = e;
      }
      writtenByteCount.add(end - offset);
      offset = end;
      data.position(data.limit());
      readyNanos = System.nanoTime();
      return isDirect || mismatch != null || push.isStored(offset - MAX_MAJORITY_LAG);
    }

    @Override
    public void awaitFollowers() throws IOException {
      runWatched(() -> push.awaitStored(offset - MAX_MAJORITY_LAG));
      readyNanos = System.nanoTime();
    }

    @Override
    public FileChannel openStoredBytes() throws IOException {
      return blob.openForReading();
    }

    @Override
    public Path finish() throws IOException {
      checkCurrent();
      if (mismatch != null) {
        throw mismatch;
      }
      runWatched(blob::seal);
      if (!blob.isComplete()) {
        throw new EOFException(blob.getId() + " has only " + blob.getLength() + " bytes");
      }
      pin.extendLease(BlobStore.TRANSFER_LEASE);
      return blob.getFile();
    }

    @Override
    public void awaitMajority() throws IOException {
      runWatched(push::awaitDurable);
    }

    private void checkCurrent() throws IOException {
      if (ended.get()) {
        throw new IOException("this writer of " + blob.getId() + " is closed or superseded");
      }
    }

    @Override
    public void close() {
      if (ended.compareAndSet(false, true)) {
        uploads.remove(blob.getId(), this);
        leavePush(key);
        pin.close();
      }
    }
  }
}
