package org.nareva.aggregator.serving;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/**
 * Limits the streams of one traffic class, for each member and in total. Thread-safe.
 *
 * <p>A member at its limit replaces its own idlest stream, whose connection may be lost. At the
 * total limit, a new stream replaces only a stalled one.
 */
public final class StreamQuota<S> {
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

  private final int memberLimit;
  private final int totalLimit;
  private final Function<S, Duration> idleTime;
  private final Map<S, String> memberIds = new HashMap<>();

  public StreamQuota(int memberLimit, int totalLimit, Function<S, Duration> idleTime) {
    this.memberLimit = memberLimit;
    this.totalLimit = totalLimit;
    this.idleTime = idleTime;
  }

  /**
   * Admits {@code stream}, and returns the stream that it replaces, which the caller must end.
   *
   * @throws RefusedException BUSY if there is no capacity
   */
  public synchronized Optional<S> admitStream(String memberId, S stream) {
    List<S> ownStreams =
        memberIds.keySet().stream().filter(each -> memberId.equals(memberIds.get(each))).toList();
    Optional<S> replaced = Optional.empty();
    if (ownStreams.size() >= memberLimit) {
      replaced = Optional.of(findIdlest(ownStreams));
    } else if (memberIds.size() >= totalLimit) {
      replaced = Optional.of(findIdlest(memberIds.keySet()));
      if (idleTime.apply(replaced.get()).compareTo(STALL_TIMEOUT) < 0) {
        throw new RefusedException(Reason.BUSY, totalLimit + " downloads are in progress");
      }
    }
    replaced.ifPresent(memberIds::remove);
    memberIds.put(stream, memberId);
    return replaced;
  }

  public synchronized void removeStream(S stream) {
    memberIds.remove(stream);
  }

  private S findIdlest(Collection<S> streams) {
    return Collections.max(streams, Comparator.comparing(idleTime));
  }
}
