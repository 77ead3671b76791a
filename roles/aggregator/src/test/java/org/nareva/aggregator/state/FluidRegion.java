package org.nareva.aggregator.state;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Predicate;
import org.nareva.aggregator.state.GrantPolicy.Decision;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundResult;

/**
 * One round of a region under the real {@link AdmissionPolicy} and {@link UploadMeter}. Its link is
 * shared max-min fairly, and its disk stores the complete uploads one after another. Times are in
 * seconds, and rates in bytes per second.
 */
final class FluidRegion {
  private static final double STEP = 0.05;
  private static final double PAYMENT_DELAY = 0.2;
  private static final double ACCEPTANCE_DELAY = 1;
  private static final double SITE_TIMEOUT = 4;
  private static final double FAILOVER_DURATION = 2;
  private static final double WINDOW_SIZE = 256 << 10;
  private static final double NEVER = Double.POSITIVE_INFINITY;
  private static final Decision GRANT = new Decision.Granted(Duration.ofSeconds(1));

  static final class Site {
    final String id;
    double linkRate;
    double requestTime = 0.5;

    /** The fraction of its payload after which the site falls silent. */
    double dropoutFraction = NEVER;

    double grantTime = NEVER;
    double acceptanceTime = NEVER;
    double dropoutTime = NEVER;
    Refusal refusal;
    private double sentBytes;

    /** The rest of a cancelled probe, which still leaves the site's buffers. */
    private double cancelledBytes;

    private int probeNumber;
    private int probeCount;
    private long probeSize = 64 << 10;
    private Stream stream;

    Site(int index, double linkRate) {
      id = "site" + index;
      this.linkRate = linkRate;
    }
  }

  private static final class Stream {
    Site site;
    UploadMeter.Upload upload;
    boolean isProbe;
    double size;
    double receivedBytes;
    double storedBytes;
  }

  final List<Site> sites = new ArrayList<>();
  final long payloadSize;
  final double deadline;
  DoubleUnaryOperator linkRate;
  double diskRate = 1e10;
  double failoverTime = NEVER;
  int floor = 8;
  List<RoundResult> recentRounds = List.of();
  boolean mayAssumeRate = true;

  double probeBytes;
  int maxStreamCount;
  AdmissionPolicy policy;

  private final Deque<Stream> diskQueue = new ArrayDeque<>();
  private UploadMeter meter;
  private double time;

  FluidRegion(int siteCount, long payloadSize, double siteRate, double rate, double deadline) {
    this.payloadSize = payloadSize;
    this.deadline = deadline;
    linkRate = _ -> rate;
    for (int index = 0; index < siteCount; index++) {
      sites.add(new Site(index, siteRate));
    }
  }

  FluidRegion runRound() {
    startLeader();
    for (; time < deadline && count(this::isUndecided) > 0; time += STEP) {
      if (time >= failoverTime) {
        failoverTime = NEVER;
        time += FAILOVER_DURATION;
        startLeader();
      }
      answerRequests();
      openStreams();
      transferBytes();
      storeUploads();
    }
    return this;
  }

  int countAccepted() {
    return count(site -> site.acceptanceTime <= deadline);
  }

  int countPaid() {
    return count(site -> site.grantTime < NEVER);
  }

  /** Counts the live sites that paid and missed the deadline. */
  int countLost() {
    return count(
        site ->
            site.grantTime < NEVER
                && site.dropoutFraction == NEVER
                && site.acceptanceTime > deadline);
  }

  double getEndTime() {
    return time;
  }

  RoundResult createResult() {
    var result = RoundResult.newBuilder();
    sites.stream()
        .filter(site -> site.refusal != null)
        .forEach(site -> result.putRefusedChildren(site.id, site.refusal));
    return result.build();
  }

  int count(Predicate<Site> condition) {
    return (int) sites.stream().filter(condition).count();
  }

  private boolean isUndecided(Site site) {
    return site.acceptanceTime > time && site.refusal == null && !isSilent(site);
  }

  private boolean isSilent(Site site) {
    return time > site.dropoutTime + SITE_TIMEOUT;
  }

  private boolean isRequesting(Site site) {
    return time >= site.requestTime && site.grantTime == NEVER && site.refusal == null;
  }

  private long getNanos() {
    return (long) (time * 1e9);
  }

  private void startLeader() {
    meter = new UploadMeter(getNanos());
    meter.startRound(payloadSize, getNanos());
    policy = new AdmissionPolicy(payloadSize, recentRounds, mayAssumeRate);
    diskQueue.clear();
    sites.forEach(site -> site.stream = null);
    sites.forEach(site -> site.probeNumber = 0);
  }

  private void answerRequests() {
    Round.Builder round = Round.newBuilder().setNumber(1).setPhase(Phase.PHASE_COLLECTING);
    Map<String, ChildReport> reports = new HashMap<>();
    Set<String> silentIds = new HashSet<>();
    var request =
        ChildReport.newBuilder().setGrantRequest(GrantRequest.newBuilder().setRound(1)).build();
    for (Site site : sites) {
      var child = round.addChildrenBuilder().setId(site.id);
      child.setAccepted(site.acceptanceTime <= time).setGranteeId(site.grantTime < NEVER ? 1 : 0);
      if (time >= site.grantTime + PAYMENT_DELAY) {
        child.setOffer(Offer.getDefaultInstance());
      }
      if (site.refusal != null) {
        child.setRefusal(site.refusal);
      }
      if (isRequesting(site)) {
        reports.put(site.id, request);
      }
      if (isSilent(site)) {
        silentIds.add(site.id);
      }
    }
    // The national tier answers the previous report.
    boolean hasLease = policy.getCapacity().orElse(floor) >= floor && time < deadline * 15 / 16;
    policy.update(
        new AdmissionPolicy.Inputs(
            round.build(),
            new Liveness(reports, silentIds, Set.of()),
            meter.getSnapshot(getNanos()),
            Duration.ofNanos((long) (deadline * 1e9)),
            Duration.ofNanos(getNanos()),
            () -> hasLease,
            /* isDeadlineKnown= */ true),
        new PolicyClock(getNanos()));
    for (Site site : sites) {
      try {
        if (isRequesting(site)
            && policy.restrictDecision(site.id, hasLease ? GRANT : new Decision.Denied("no lease"))
                instanceof Decision.Granted) {
          site.grantTime = time;
        }
      } catch (RefusedException e) {
        site.refusal = e.getRefusal();
      }
    }
  }

  private void openStreams() {
    int freeCount = meter.countFreeStreams(getNanos());
    int streamCount = count(site -> site.stream != null && !site.stream.isProbe);
    for (Site site :
        sites.stream().sorted(Comparator.comparingDouble(each -> each.grantTime)).toList()) {
      int number = isRequesting(site) ? policy.getProbeNumber(site.id) : 0;
      if (number == 0 && site.stream != null && site.stream.isProbe) {
        if (!diskQueue.contains(site.stream)) {
          site.cancelledBytes +=
              Math.min(site.stream.size - site.stream.receivedBytes, WINDOW_SIZE);
          site.stream.upload.endUpload(getNanos());
        }
        site.stream = null;
      }
      if (number > site.probeNumber) {
        site.probeNumber = number;
        site.probeCount = 0;
      }
      if (site.stream != null || site.acceptanceTime < NEVER || site.dropoutTime < NEVER) {
        continue;
      }
      if (number > 0 && site.probeCount++ < 16) {
        openStream(site, /* isProbe= */ true, (double) site.probeSize);
      } else if (time >= site.grantTime + PAYMENT_DELAY
          && freeCount-- > 0
          && streamCount++ < UploadMeter.MAX_UPLOAD_COUNT) {
        openStream(site, /* isProbe= */ false, (double) payloadSize - site.sentBytes);
        site.stream.upload.setStartOffset((long) site.sentBytes);
      }
    }
  }

  private void openStream(Site site, boolean isProbe, double size) {
    site.stream = new Stream();
    site.stream.site = site;
    site.stream.isProbe = isProbe;
    site.stream.size = size;
    site.stream.upload = meter.startUpload(isProbe ? null : site.id, getNanos());
  }

  private void transferBytes() {
    List<Stream> streams =
        sites.stream()
            .filter(site -> site.stream != null && site.dropoutTime == NEVER)
            .map(site -> site.stream)
            .filter(stream -> !diskQueue.contains(stream))
            .sorted(Comparator.comparingDouble(FluidRegion::getMaxStepBytes))
            .toList();
    maxStreamCount = Math.max(maxStreamCount, streams.size());
    double freeBytes = linkRate.applyAsDouble(time) * STEP;
    for (Site site : sites) {
      double bytes =
          Math.min(
              site.cancelledBytes,
              Math.min(site.linkRate * STEP, freeBytes / (streams.size() + 1)));
      site.cancelledBytes -= bytes;
      freeBytes -= bytes;
      probeBytes += bytes;
    }
    long endNanos = (long) ((time + STEP) * 1e9);
    for (int index = 0; index < streams.size(); index++) {
      Stream stream = streams.get(index);
      double bytes = Math.min(getMaxStepBytes(stream), freeBytes / (streams.size() - index));
      freeBytes -= bytes;
      stream.receivedBytes += bytes;
      stream.upload.recordTotal((long) stream.receivedBytes, endNanos);
      if (stream.isProbe) {
        probeBytes += bytes;
      } else {
        stream.site.sentBytes += bytes;
      }
      if (stream.site.sentBytes > stream.site.dropoutFraction * (double) payloadSize) {
        stream.site.dropoutTime = time;
      } else if (stream.receivedBytes >= stream.size - 1) {
        stream.upload.recordLastByte(endNanos);
        diskQueue.add(stream);
      }
    }
  }

  private static double getMaxStepBytes(Stream stream) {
    return Math.min(stream.site.linkRate * STEP, stream.size - stream.receivedBytes);
  }

  private void storeUploads() {
    for (double freeBytes = diskRate * STEP; freeBytes > 0 && !diskQueue.isEmpty(); ) {
      Stream stream = diskQueue.getFirst();
      double bytes = Math.min(freeBytes, stream.size - stream.storedBytes);
      freeBytes -= bytes;
      stream.storedBytes += bytes;
      if (stream.storedBytes >= stream.size - 1) {
        diskQueue.removeFirst();
        stream.upload.recordDurability((long) ((time + STEP) * 1e9));
        stream.site.stream = stream.site.stream == stream ? null : stream.site.stream;
        if (stream.isProbe) {
          stream.site.probeSize = stream.upload.computeNextProbeSize();
        } else {
          stream.site.acceptanceTime = time + ACCEPTANCE_DELAY;
        }
      }
    }
  }
}
