package org.nareva.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.nareva.aggregator.checkpoint.HolderCalls;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig.Membership;
import org.nareva.documents.CheckpointHolder;
import org.nareva.keyholder.checkpoint.CheckpointStore;
import org.nareva.keyholder.checkpoint.HolderCheckpoint;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/** The real holders' state machines on disks in memory, behind a network that loses and delays. */
final class SimulatedHolders implements HolderCalls {
  private record MemoryStore(Map<String, ByteString> entries) implements CheckpointStore {
    @Override
    public ByteString get(String key) {
      return entries.getOrDefault(key, ByteString.EMPTY);
    }

    @Override
    public void putAll(Map<String, ByteString> changes) {
      entries.putAll(changes);
    }
  }

  final Set<String> unreachableIds = new HashSet<>();

  /** Runs between any two calls, so that faults and other leaders interleave with a quorum. */
  Runnable callListener = () -> {};

  boolean isLossy = true;

  private final Federation federation;
  private final SplittableRandom random;
  private final Map<String, MemoryStore> disks = new HashMap<>();
  private final Map<String, HolderCheckpoint> holders = new HashMap<>();
  private final List<Runnable> lateCalls = new ArrayList<>();

  SimulatedHolders(Federation federation, SplittableRandom random) {
    this.federation = federation;
    this.random = random;
    federation.roster.getKeyHolders().forEach(holder -> startHolder(holder, Map.of()));
  }

  Map<String, ByteString> copyDisk(Member holder) {
    return Map.copyOf(disks.get(holder.id()).entries());
  }

  /** Replaces the holder's process and its disk. */
  void startHolder(Member holder, Map<String, ByteString> disk) {
    var store = new MemoryStore(new HashMap<>(disk));
    var membership =
        new Membership(federation.roster, holder, federation.identities.get(holder.id()));
    disks.put(holder.id(), store);
    try {
      holders.put(holder.id(), new HolderCheckpoint(store, () -> membership, List.of(), random));
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  long countEmpty() {
    return holders.values().stream().filter(holder -> !holder.isReady()).count();
  }

  void deliverLateCall() {
    if (!lateCalls.isEmpty()) {
      lateCalls.remove(random.nextInt(lateCalls.size())).run();
    }
  }

  @Override
  public <T> Replies<T> callAll(
      List<Member> members,
      BiFunction<Member, CheckpointHolder, T> call,
      Predicate<Collection<T>> isEnough,
      Duration linger) {
    var replies = new Replies<T>(new TreeMap<>(), new TreeMap<>());
    List<Member> shuffled = new ArrayList<>(members);
    Collections.shuffle(shuffled, random);
    for (Member member : shuffled) {
      callListener.run();
      boolean isLate = !replies.results().isEmpty() && isEnough.test(replies.results().values());
      if (unreachableIds.contains(member.id())
          || (isLossy && (isLate || random.nextInt(15) == 0))) {
        replies.refusals().put(member.id(), new RefusedException(Reason.BUSY, "no answer"));
        if (random.nextInt(4) == 0) {
          lateCalls.add(
              () -> callHolder(member, call, new Replies<>(new HashMap<>(), new HashMap<>())));
        }
      } else {
        callHolder(member, call, replies);
      }
    }
    return replies;
  }

  private <T> void callHolder(
      Member member, BiFunction<Member, CheckpointHolder, T> call, Replies<T> replies) {
    try {
      replies.results().put(member.id(), call.apply(member, holders.get(member.id())));
    } catch (RefusedException e) {
      replies.refusals().put(member.id(), e);
    }
  }
}
