package org.nareva.client;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundView;
import org.nareva.transport.Channels;

/**
 * Asks a region's other hosts for its assignment while a site's group is silent, or has lost the
 * national tier. It connects to one replica of each, since every site may search at once.
 */
final class AssignmentSearch implements AutoCloseable {
  /** An idle site reports rarely, and then waits this long for the acknowledgement. */
  private static final Duration MIN_ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(2);

  /** After slow acknowledgements. A standby waits 5 s longer than a site's heartbeat interval. */
  private static final Duration MAX_ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(4);

  /**
   * A leader that keeps its connection alive is probably only overloaded, and gets this much more.
   */
  private static final Duration RESPONSIVE_MARGIN = Duration.ofSeconds(10);

  /** An overloaded group causes one search after another, and each handshake adds to the load. */
  private static final Duration CHANNEL_IDLE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** A move comes within seconds, or else only after a repair. */
  private static final int FAST_POLL_COUNT = 30;

  private static final Duration SLOW_POLL_INTERVAL = Duration.ofSeconds(3);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(3);

  private final NodeConfig config;
  private final List<ClientInterceptor> interceptors;
  private final Supplier<GroupClient> assignee;
  private final BiConsumer<Long, Assignment> listener;
  private final Thread thread;
  private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final AcknowledgementTimer acknowledgements = new AcknowledgementTimer();
  private volatile long answeredAtNanos = System.nanoTime();

  /** When the acknowledgement of the first report after the last answer is overdue. */
  private volatile long overdueNanos = answeredAtNanos;

  private long nextReportNanos = answeredAtNanos;
  private volatile boolean isDetached;

  /** {@code listener} receives each answer's round and assignment, on any thread. */
  AssignmentSearch(
      NodeConfig config,
      List<ClientInterceptor> interceptors,
      Supplier<GroupClient> assignee,
      BiConsumer<Long, Assignment> listener) {
    this.config = config;
    this.interceptors = interceptors;
    this.assignee = assignee;
    this.listener = listener;
    thread = Thread.ofVirtual().name(config.getSelf().id() + "-search").unstarted(this::run);
    thread.start();
  }

  void recordReport(ChildReport report) {
    long nowNanos = System.nanoTime();
    nextReportNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(report.getIntervalMillis());
    acknowledgements.recordReport(nowNanos);
    updateOverdueTime();
  }

  void recordView(RoundView view) {
    answeredAtNanos = System.nanoTime();
    acknowledgements.recordAnswer(answeredAtNanos);
    updateOverdueTime();
    if (view.getRound() == 0) {
      isDetached = view.getNotice().getIsDetached();
      if (isDetached) {
        LockSupport.unpark(thread);
      }
    }
  }

  private void updateOverdueTime() {
    overdueNanos =
        acknowledgements.getUnansweredSinceNanos().orElse(nextReportNanos)
            + acknowledgements
                .computeTimeout(MIN_ACKNOWLEDGEMENT_TIMEOUT, MAX_ACKNOWLEDGEMENT_TIMEOUT)
                .toNanos();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** Returns the time until the search is due, which is not positive while it is. */
  private long getRemainingNanos() {
    long nowNanos = System.nanoTime();
    return isDetached
        ? 0
        : Math.max(
            answeredAtNanos + Schedule.SEARCH_DELAY.toNanos() - nowNanos, overdueNanos - nowNanos);
  }

  private void run() {
    long searchEndNanos = System.nanoTime();
    try {
      while (!Thread.interrupted()) {
        long remainingNanos = getRemainingNanos();
        if (remainingNanos > 0) {
          if (System.nanoTime() - searchEndNanos > CHANNEL_IDLE_TIMEOUT.toNanos()) {
            closeChannels();
          }
          LockSupport.parkNanos(Math.min(remainingNanos, Schedule.SEARCH_DELAY.toNanos()));
        } else if (!isDetached
            && -remainingNanos < RESPONSIVE_MARGIN.toNanos()
            && assignee.get().hasResponsiveLeader()) {
          LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        } else {
          searchHosts();
          searchEndNanos = System.nanoTime();
        }
      }
    } catch (InterruptedException _) {
      // The subscription has ended.
    } finally {
      closeChannels();
    }
  }

  private void closeChannels() {
    channels.values().forEach(ManagedChannel::shutdownNow);
    channels.clear();
  }

  /** Returns once the site's group answers again, or the site has another group or roster. */
  private void searchHosts() throws InterruptedException {
    String silentId = assignee.get().getGroupId();
    Roster roster = config.getRoster();
    List<Thread> polls =
        roster.getHostIds(config.getSelf().group()).stream()
            .filter(id -> !id.equals(silentId))
            .map(id -> Thread.startVirtualThread(() -> pollGroup(roster.getReplicas(id))))
            .toList();
    try {
      while (getRemainingNanos() <= 0 && config.getRoster().getVersion() == roster.getVersion()) {
        Thread.sleep(POLL_INTERVAL);
        if (!assignee.get().getGroupId().equals(silentId)) {
          answeredAtNanos = System.nanoTime();
          isDetached = false;
        }
      }
    } finally {
      polls.forEach(Thread::interrupt);
      polls.forEach(Uninterruptibles::joinUninterruptibly);
    }
  }

  /** Stays with one replica while it answers and knows a leader. Runs until interrupted. */
  private void pollGroup(List<Member> replicas) {
    // Each search of one site starts at the same replica, whose channel may still be open.
    int index = Math.floorMod(config.getSelf().id().hashCode(), replicas.size());
    try {
      for (int pollCount = 1; ; pollCount++) {
        Member member = replicas.get(index);
        if (!pollReplica(member)) {
          index = (index + 1) % replicas.size();
        }
        Thread.sleep(pollCount < FAST_POLL_COUNT ? POLL_INTERVAL : SLOW_POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The search has ended.
    }
  }

  private boolean pollReplica(Member member) throws InterruptedException {
    try {
      ManagedChannel channel =
          channels.computeIfAbsent(member.id(), _ -> Channels.open(config, member));
      var replica = new Replica(member.id(), ClientInterceptors.intercept(channel, interceptors));
      ReplicaStatus status = replica.requestStatus(POLL_TIMEOUT).get();
      listener.accept(status.getAssignmentRound(), status.getAssignment());
      return !status.getLeaderId().isEmpty();
    } catch (ExecutionException | IllegalArgumentException _) {
      // A format-1 roster can list an address that gRPC rejects.
      return false;
    }
  }
}
