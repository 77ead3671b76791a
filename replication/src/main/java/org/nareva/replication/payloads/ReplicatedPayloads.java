package org.nareva.replication.payloads;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.CorruptPayloadException;
import org.nareva.replication.Futures;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.PayloadWriter;
import org.nareva.replication.Payloads;
import org.nareva.replication.payloads.PayloadService.PayloadStatus;
import org.nareva.replication.peers.PeerClient;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Payloads} of one replica, and the payload step of a proposal. */
public final class ReplicatedPayloads implements Payloads {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedPayloads.class);

  private final BlobStore store;
  private final List<PeerClient> peers;
  private final int majority;
  private final long maxMajorityLag;
  private final BooleanSupplier isLeader;
  private final Map<Blob, PayloadPush> pushes = new ConcurrentHashMap<>();
  private final Map<BlobId, Upload> uploads = new ConcurrentHashMap<>();
  private volatile Fallback fallback = _ -> {};
  private volatile boolean closed;

  public ReplicatedPayloads(
      BlobStore store, List<PeerClient> peers, GroupConfig config, BooleanSupplier isLeader) {
    this.store = store;
    this.peers = peers;
    this.majority = config.getMajority();
    this.maxMajorityLag = config.maxMajorityLag();
    this.isLeader = isLeader;
  }

  @Override
  public PayloadWriter openWriter(BlobId id) throws IOException {
    checkOpen();
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      Blob blob = pin.getBlob();
      pin.extendLease(BlobStore.TRANSFER_LEASE);
      Optional<PayloadFetcher.Answer> source = findLongerPrefix(blob);
      try {
        if (source.isPresent()) {
          PayloadFetcher.fetchPrefix(blob, source.get().peer(), source.get().getLength());
        }
      } catch (IOException e) {
        LOGGER.info("resuming {} at offset {}: {}", id, blob.getLength(), e.toString());
      }
      Upload upload = new Upload(store.acquirePin(id));
      Upload earlier = uploads.put(id, upload);
      if (earlier != null) {
        earlier.close();
      }
      return upload;
    }
  }

  @Override
  public long getResumeOffset(BlobId id) throws IOException {
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      return findLongerPrefix(pin.getBlob())
          .map(PayloadFetcher.Answer::getLength)
          .orElse(pin.getBlob().getLength());
    }
  }

  private Optional<PayloadFetcher.Answer> findLongerPrefix(Blob blob) throws IOException {
    if (blob.verify(false) || blob.isPeerPrefixSuspect()) {
      return Optional.empty();
    }
    return PayloadFetcher.findLongestPrefix(blob.getId(), peers, majority)
        .filter(answer -> answer.getLength() > blob.getLength());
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
  public Path getFile(BlobId id) throws IOException {
    checkOpen();
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      if (!ensureComplete(pin.getBlob())) {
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
    try {
      if (PayloadFetcher.ensureComplete(blob, peers)) {
        return true;
      }
    } catch (IOException e) {
      // A silent minority must not block the fallback, unless it has just sent a part.
      List<PeerClient> answering = PayloadFetcher.findAnsweringPeers(blob.getId(), peers);
      if (answering.size() < majority - 1 || blob.getLength() > initialLength) {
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
  public boolean contains(BlobId id) {
    return store.contains(id);
  }

  @Override
  public Set<String> getPushTargets(BlobId id) {
    Upload upload = uploads.get(id);
    return upload == null ? Set.of() : upload.push.getTargetIds();
  }

  @Override
  public void discard(BlobId id) {
    try {
      store.discard(id);
    } catch (IOException e) {
      LOGGER.warn("cannot delete the rejected upload {}", id, e);
    }
  }

  /** Returns once the pinned payloads are durable here and on enough peers for a majority. */
  public void replicateToMajority(BlobStore.Pins pins) throws IOException {
    List<PeerClient> peerOrder = shufflePeers();
    List<PayloadPush> started = new ArrayList<>();
    try {
      for (Blob blob : pins.getBlobs()) {
        getFile(blob.getId());
        started.add(joinPush(blob, peerOrder));
      }
      for (PayloadPush push : started) {
        push.awaitMajority(PayloadStatus::complete, isLeader);
      }
    } finally {
      started.forEach(PayloadPush::removeUser);
    }
  }

  private PayloadPush joinPush(Blob blob, List<PeerClient> peerOrder) {
    return pushes.compute(
        blob,
        (key, existing) -> {
          PayloadPush push =
              existing != null
                  ? existing
                  : new PayloadPush(blob, peerOrder, majority, () -> removeIdlePush(blob));
          push.addUser();
          return push;
        });
  }

  /** Spreads the pushes over all links. */
  private List<PeerClient> shufflePeers() {
    List<PeerClient> order = new ArrayList<>(peers);
    Collections.shuffle(order);
    return order;
  }

  private void removeIdlePush(Blob blob) {
    pushes.computeIfPresent(blob, (key, push) -> push.isIdle() ? null : push);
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

  private final class Upload implements PayloadWriter {
    private final BlobStore.Pin pin;
    private final Blob blob;
    private final PayloadPush push;
    private final AtomicBoolean ended = new AtomicBoolean();
    private long offset;
    private @Nullable CorruptPayloadException mismatch;

    Upload(BlobStore.Pin pin) {
      this.pin = pin;
      blob = pin.getBlob();
      offset = blob.getLength();
      push = joinPush(blob, shufflePeers());
    }

    @Override
    public long getOffset() {
      return offset;
    }

    @Override
    public void write(ByteBuffer data) throws IOException {
      checkCurrent();
      long end = offset + data.remaining();
      if (end > blob.getId().size()) {
        throw new CorruptPayloadException(end + " bytes exceed the size of " + blob.getId());
      }
      try {
        if (blob.append(offset, data) < end) {
          throw new IOException("the prefix of " + blob.getId() + " was deleted during the upload");
        }
        // No peer has reported a length before the first whole chunk.
        if (end > maxMajorityLag) {
          push.awaitMajority(status -> status.length() >= end - maxMajorityLag, isLeader);
        }
      } catch (CorruptPayloadException e) {
        mismatch = e;
      }
      offset = end;
      data.position(data.limit());
    }

    @Override
    public Path finish() throws IOException {
      checkCurrent();
      if (mismatch != null) {
        throw mismatch;
      }
      if (!blob.seal()) {
        throw new EOFException(blob.getId() + " has only " + blob.getLength() + " bytes");
      }
      pin.extendLease(BlobStore.TRANSFER_LEASE);
      return blob.getFile();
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
        push.removeUser();
        pin.close();
      }
    }
  }
}
