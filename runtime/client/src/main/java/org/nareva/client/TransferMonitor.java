package org.nareva.client;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ComparisonPlan;
import org.nareva.protocol.v1.LinkReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While a child's transfer is overdue, compares the links to its group's leader and to a follower.
 * Only a child can, since a site accepts no connection. Thread-safe.
 */
public final class TransferMonitor {
  /** Ends with the transfer. */
  public interface Watch extends AutoCloseable {
    @Override
    void close();
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(TransferMonitor.class);
  private static final Duration OVERDUE_DELAY = Duration.ofMillis(1500);

  /** A group's children together start about two comparisons a second. */
  private static final long INTERVAL_MILLIS_PER_CHILD = 500;

  private static final int MIN_RATIO = 4;
  private static final Duration FAST_DURATION = LinkProbe.THRESHOLD.dividedBy(MIN_RATIO);

  private final NodeConfig config;
  private final String groupId;
  private final LeaderTracker tracker;
  private final AtomicInteger overdueCount = new AtomicInteger();
  private final Semaphore comparisonPermit = new Semaphore(1);

  TransferMonitor(NodeConfig config, String groupId, LeaderTracker tracker) {
    this.config = config;
    this.groupId = groupId;
    this.tracker = tracker;
  }

  public boolean hasOverdueTransfer() {
    return overdueCount.get() > 0;
  }

  /** Returns the time for {@link LinkProbe#SIZE} bytes to and from the group's known leader. */
  public Duration measureLeaderLink() throws IOException, InterruptedException {
    LeaderTracker.Leader leader = tracker.discoverLeader(LinkProbe.THRESHOLD);
    Member member =
        config
            .getRoster()
            .findMember(leader == null ? "" : leader.replica().id())
            .orElseThrow(() -> new IOException("group " + groupId + " has no known leader"));
    try (var probe = new LinkProbe(config, member)) {
      return probe.measureExchange(LinkProbe.SIZE, FAST_DURATION);
    }
  }

  Watch watchTransfer() {
    return Thread.startVirtualThread(this::runComparisons)::interrupt;
  }

  private void runComparisons() {
    try {
      Thread.sleep(OVERDUE_DELAY);
      overdueCount.incrementAndGet();
      try {
        int childCount = countChildren();
        long intervalMillis = INTERVAL_MILLIS_PER_CHILD * Math.max(2, childCount);
        Thread.sleep(ThreadLocalRandom.current().nextLong(intervalMillis));
        while (true) {
          if (childCount > 0 && comparisonPermit.tryAcquire()) {
            try {
              compareLinks(childCount);
            } catch (IOException | RuntimeException e) {
              LOGGER.debug("the links to group {} were not compared", groupId, e);
            } finally {
              comparisonPermit.release();
            }
          }
          Thread.sleep(intervalMillis);
        }
      } finally {
        overdueCount.decrementAndGet();
      }
    } catch (InterruptedException _) {
      // The transfer has ended.
    }
  }

  /** Returns 0 unless this node is one of the group's children. */
  private int countChildren() {
    Roster roster = config.getRoster();
    Member self = config.getSelf();
    if (self.role() == Role.SITE) {
      return roster.getSites(self.group()).size();
    }
    return self.role() == Role.REGION && groupId.equals(Roster.NATIONAL_GROUP)
        ? roster.getRegionIds().size()
        : 0;
  }

  /**
   * The leader's link also carries the other children, so it gets only this child's share of the
   * bytes. Equal links then take equally long, and so does a child whose own link is the slow one.
   * While transfers take turns, few children share that link, and the leader's rate counts too.
   */
  private void compareLinks(int childCount) throws IOException, InterruptedException {
    LeaderTracker.Leader known = tracker.getLeader();
    if (known == null || known.replica().relay() != null) {
      return;
    }
    String leaderId = known.replica().id();
    Member leader = config.getRoster().findMember(leaderId).orElse(null);
    List<Member> followers =
        config.getRoster().getReplicas(groupId).stream()
            .filter(replica -> !replica.id().equals(leaderId))
            .toList();
    if (leader == null || followers.isEmpty()) {
      return;
    }
    Member follower = followers.get(ThreadLocalRandom.current().nextInt(followers.size()));
    int shareSize = LinkProbe.SIZE / (childCount + 1);
    try (var leaderProbe = new LinkProbe(config, leader)) {
      ComparisonPlan plan = leaderProbe.requestPlan().orElse(null);
      if (plan != null && plan.getIsDeclined()) {
        return;
      }
      Duration leaderDuration =
          plan == null
              ? LinkProbe.TIMEOUT
              : leaderProbe.measureExchange(shareSize, LinkProbe.THRESHOLD);
      int confirmationSize = shareSize;
      if (plan != null && plan.getSaturatedMillis() > leaderDuration.toMillis()) {
        leaderDuration = Duration.ofMillis(plan.getSaturatedMillis());
        confirmationSize = LinkProbe.SIZE;
      }
      LinkReport.Builder report =
          LinkReport.newBuilder().setLeaderId(leaderId).setLeaderMillis(leaderDuration.toMillis());
      if (leaderDuration.compareTo(LinkProbe.THRESHOLD) <= 0) {
        leaderProbe.sendReport(report.build());
        return;
      }
      Duration goal = leaderDuration.dividedBy(MIN_RATIO);
      try (var probe = new LinkProbe(config, follower)) {
        // A child with a slow link of its own stops after a small exchange.
        Duration duration = probe.measureExchange(LinkProbe.SIZE / 16, goal);
        if (duration.compareTo(goal) < 0) {
          duration = probe.measureExchange(LinkProbe.SIZE, FAST_DURATION);
        }
        // The child's own link may have recovered meanwhile, and a low rate may have another cause.
        if (duration.compareTo(goal) < 0 && leaderProbe.isSlow(confirmationSize)) {
          probe.sendReport(report.setFollowerMillis(Math.max(1, duration.toMillis())).build());
        }
      }
    }
  }
}
