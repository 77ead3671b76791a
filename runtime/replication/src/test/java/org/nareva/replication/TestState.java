package org.nareva.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.nareva.storage.BlobId;

/**
 * Records its commands. "use HASH SIZE", "reserve HASH SIZE" and "drop HASH SIZE" also change the
 * payload sets, as does "archive HASH SIZE", which replaces the archive's content. "fail" throws.
 */
final class TestState implements ReplicatedState {
  final AtomicInteger restoreCount = new AtomicInteger();
  final Queue<byte[]> attachments = new ConcurrentLinkedQueue<>();

  /** No command is applied while a test holds the permit. */
  final Semaphore applyGate = new Semaphore(1);

  volatile boolean isIdle;
  volatile String attachment = "";
  volatile Runnable leadershipListener = () -> {};
  private final List<String> commands = new ArrayList<>();
  private final Set<BlobId> inUse = new HashSet<>();
  private final Set<BlobId> reserved = new HashSet<>();
  private final Set<BlobId> archivedIds = ConcurrentHashMap.newKeySet();
  private final PayloadArchive archive = PayloadArchive.of(archivedIds);

  private final Duration backgroundCopyDelay;

  TestState(Duration backgroundCopyDelay) {
    this.backgroundCopyDelay = backgroundCopyDelay;
  }

  @Override
  public Duration getBackgroundCopyDelay() {
    return backgroundCopyDelay;
  }

  static String formatCommand(String verb, BlobId id) {
    return verb + " " + id.hash() + " " + id.size();
  }

  synchronized List<String> getCommands() {
    return List.copyOf(commands);
  }

  @Override
  public byte[] apply(byte[] command) {
    applyGate.acquireUninterruptibly();
    applyGate.release();
    return applyCommand(command);
  }

  private synchronized byte[] applyCommand(byte[] command) {
    String text = new String(command, UTF_8);
    if (text.equals("fail")) {
      throw new IllegalStateException("planted failure");
    }
    String[] words = text.split(" ", -1);
    if (words.length == 3) {
      BlobId id = new BlobId(words[1], Long.parseLong(words[2]));
      inUse.remove(id);
      reserved.remove(id);
      if (words[0].equals("archive")) {
        archivedIds.add(id);
        List<BlobId> changedIds = List.copyOf(archivedIds);
        archivedIds.retainAll(Set.of(id));
        archive.recordChanges(changedIds.iterator());
      } else if (!words[0].equals("drop")) {
        (words[0].equals("use") ? inUse : reserved).add(id);
      }
    }
    commands.add(text);
    return Integer.toString(commands.size()).getBytes(UTF_8);
  }

  @Override
  public synchronized void writeSnapshot(OutputStream output) throws IOException {
    output.write(String.join("\n", commands).getBytes(UTF_8));
  }

  @Override
  public synchronized void restoreSnapshot(InputStream input) throws IOException {
    byte[] snapshot = input.readAllBytes();
    commands.clear();
    inUse.clear();
    reserved.clear();
    new String(snapshot, UTF_8).lines().forEach(line -> applyCommand(line.getBytes(UTF_8)));
    restoreCount.incrementAndGet();
  }

  @Override
  public synchronized Set<BlobId> getPayloadsInUse() {
    return Set.copyOf(inUse);
  }

  @Override
  public synchronized Set<BlobId> getPayloadsReserved() {
    return Set.copyOf(reserved);
  }

  @Override
  public PayloadArchive getArchive() {
    return archive;
  }

  @Override
  public void handleLeadershipChange() {
    leadershipListener.run();
  }

  @Override
  public boolean isIdle() {
    return isIdle;
  }

  @Override
  public byte[] createHeartbeatAttachment() {
    return attachment.getBytes(UTF_8);
  }

  @Override
  public void handleHeartbeatAttachment(byte[] received) {
    attachments.add(received);
  }
}
