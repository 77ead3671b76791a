package org.nareva.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.GroupTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.SpendRecords;
import org.nareva.aggregator.state.SpendTransitions;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Open;
import org.nareva.aggregator.v1.Round;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.HeaderBatch;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerEntry.Origin;
import org.nareva.site.ledger.LedgerState;
import org.nareva.site.ledger.SpendDoubt;
import org.nareva.site.ledger.SpendDoubt.Resolution;
import org.nareva.site.ledger.SpendReconciler;

/**
 * One seeded schedule of releases, moves and data loss, on the real transitions and recovery rules.
 * It compares the releases that really left each site with that site's ledger and cap.
 */
final class SpendSchedule {
  /** A planted bug, which must make a ledger understate the spend, or a site release twice. */
  enum Bug {
    SEND_BEFORE_NATIONAL_COMMIT,
    IGNORE_STALE_HEADER,
    IGNORE_UNRECORDED_ROUNDS,
    IGNORE_ROUNDS_MISSED_BY_REGION,
    IGNORE_ROUNDS_BEFORE_MOVE,
    IGNORE_INTERRUPTED_ROUND
  }

  private static final int STEP_COUNT = 3000;
  private static final int SITE_COUNT = 3;
  private static final ByteString SPEC = Spec.newBuilder().setFloor(8).build().toByteString();
  private static final long COST = 10;
  private static final long CAP = 15 * COST;

  /** A durable state, and every value that it has had. The first is the empty disk. */
  private static final class Disk<T> {
    final List<T> history = new ArrayList<>();

    Disk(T empty) {
      history.add(empty);
    }

    T getState() {
      return history.getLast();
    }

    void setState(T state) {
      history.add(state);
    }
  }

  private static final class Site {
    final String id;
    final Disk<LedgerState> ledger = new Disk<>(LedgerState.EMPTY);
    final Map<Long, Signed> departures = new HashMap<>();
    int regionIndex;
    int nextRegionIndex;
    boolean reconciled;

    Site(String id) {
      this.id = id;
    }
  }

  final Map<String, Long> counters = new TreeMap<>();

  /** Whether a national tier that is never restored restarts instead. */
  boolean restartsNational;

  private final SplittableRandom random;
  private final Federation federation;
  private final @Nullable Bug bug;
  private final boolean restoresNational;
  private final List<Site> sites;
  private final Disk<GroupState> national = new Disk<>(GroupTransitions.INITIAL_STATE);
  private final List<Disk<GroupState>> regions =
      List.of(new Disk<>(national.getState()), new Disk<>(national.getState()));
  private final List<Command> delayedCommands = new ArrayList<>();
  private long highestRound;
  private @Nullable String violation;

  SpendSchedule(long seed, Federation federation, @Nullable Bug bug) {
    random = new SplittableRandom(seed);
    this.federation = federation;
    this.bug = bug;
    restoresNational = seed % 2 == 1;
    sites =
        federation.roster.getSites().stream()
            .limit(SITE_COUNT)
            .map(site -> new Site(site.id()))
            .toList();
  }

  /** Returns the first violation. */
  Optional<String> runSchedule() {
    int faultInterval = random.nextInt(8, 40);
    for (int step = 0; step < STEP_COUNT && violation == null; step++) {
      try {
        if (random.nextInt(faultInterval) == 0) {
          injectFault(selectElement(sites));
        } else {
          runStep(selectElement(sites));
        }
      } catch (RefusedException refusal) {
        incrementCounter(refusal.getReason().name());
      }
    }
    return Optional.ofNullable(violation);
  }

  private void runStep(Site site) {
    switch (random.nextInt(20)) {
      case 0 -> advanceNational();
      case 1, 2, 3, 4 -> advanceRegion(random.nextInt(regions.size()));
      case 5 -> {
        if (!delayedCommands.isEmpty()) {
          commitCommand(national, delayedCommands.removeLast());
        }
      }
      default -> advanceSite(site);
    }
  }

  private void injectFault(Site site) {
    switch (random.nextInt(8)) {
      case 0, 1 -> site.reconciled = false;
      case 2, 3 -> restoreLedger(site);
      case 4 -> site.nextRegionIndex = random.nextInt(regions.size());
      case 5 -> restoreRegion(site.regionIndex);
      case 6 -> {
        restoreRegion(site.regionIndex);
        listSites(site.regionIndex).forEach(this::restoreLedger);
      }
      default -> restoreNational();
    }
  }

  private void restoreLedger(Site site) {
    site.ledger.setState(selectBackup(site.ledger));
    site.reconciled = false;
  }

  private void restoreRegion(int regionIndex) {
    Disk<GroupState> region = regions.get(regionIndex);
    region.setState(selectBackup(region));
    if (bug != Bug.IGNORE_INTERRUPTED_ROUND) {
      commitCommand(region, Commands.forRound(0).setStartTerm(Commands.MARKER).build());
    }
    incrementCounter("regional restore");
  }

  /** {@link RestoreSchedule} covers how the group learns the highest round. */
  private void restoreNational() {
    if (restoresNational) {
      national.setState(selectBackup(national));
      commitCommand(national, Commands.forRound(0).setStartTerm(Commands.MARKER).build());
      Round round = national.getState().getRound();
      long firstForgotten = round.getNumber() + (Rounds.isInProgress(round) ? 0 : 1);
      national.setState(
          SpendTransitions.recordForgottenRounds(
              national.getState(), firstForgotten, highestRound));
      endRound(national);
      incrementCounter("national restore");
    } else if (restartsNational) {
      national.setState(SpendTransitions.recordInterruption(national.getState()));
    }
  }

  private void advanceNational() {
    Round round = national.getState().getRound();
    if (round.getPhase() == Phase.PHASE_OPEN) {
      commitCommand(national, Commands.createSpec(round.getNumber(), SPEC));
    } else if (Rounds.isInProgress(round)) {
      endRound(national);
      // A roster takes effect between rounds.
      sites.forEach(site -> site.regionIndex = site.nextRegionIndex);
    } else {
      openRound(national, ++highestRound, List.of());
    }
  }

  private void advanceRegion(int regionIndex) {
    Disk<GroupState> region = regions.get(regionIndex);
    Round nationalRound = national.getState().getRound();
    if (nationalRound.getNumber() > region.getState().getRound().getNumber()) {
      openRound(region, nationalRound.getNumber(), listSites(regionIndex));
    } else if (!Rounds.isInProgress(nationalRound)) {
      endRound(region);
    } else if (nationalRound.getPhaseValue() > region.getState().getRound().getPhaseValue()) {
      commitCommand(region, Commands.createSpec(nationalRound.getNumber(), SPEC));
    }
  }

  private void openRound(Disk<GroupState> group, long round, List<Site> children) {
    Open.Builder open =
        Open.newBuilder().setIsLate(national.getState().getRound().getPhase() != Phase.PHASE_OPEN);
    children.forEach(site -> open.addChildren(Child.newBuilder().setId(site.id)));
    commitCommand(group, Commands.forRound(round).setOpen(open).build());
  }

  private void endRound(Disk<GroupState> group) {
    Round round = group.getState().getRound();
    if (Rounds.isInProgress(round)) {
      commitCommand(group, Commands.createRefusal(round.getNumber(), Reason.DEADLINE_MISSED, ""));
    }
  }

  private void advanceSite(Site site) {
    Disk<GroupState> region = regions.get(site.regionIndex);
    Round round = region.getState().getRound();
    LedgerEntry lastEntry = site.ledger.getState().lastEntry();
    if (!site.reconciled) {
      reconcileLedger(site, region.getState());
    } else if (round.getNumber() > site.ledger.getState().getCoveredRound()) {
      if (round.getPhase() == Phase.PHASE_COLLECTING) {
        drawRelease(site, round.getNumber());
      } else if (round.getPhase() == Phase.PHASE_ENDED) {
        site.ledger.setState(site.ledger.getState().withClosedRound(round.getNumber()));
      }
    } else if (lastEntry != null && lastEntry.origin() == Origin.DRAWN) {
      deliverRelease(site, region, lastEntry.createOffer());
    }
  }

  private void reconcileLedger(Site site, GroupState region) {
    GroupState.Builder witness = region.toBuilder();
    SpendRecord.Builder record =
        SpendRecords.createNational(national.getState(), site.id, _ -> COST).toBuilder();
    switch (bug) {
      case IGNORE_UNRECORDED_ROUNDS -> record.clearUnrecorded();
      case IGNORE_ROUNDS_MISSED_BY_REGION -> witness.clearMissedRounds();
      case IGNORE_ROUNDS_BEFORE_MOVE -> witness.clearFirstRounds();
      case null, default -> {}
    }
    SpendRecord merged = SpendRecords.mergeRegional(witness.build(), site.id, record.build());
    var reconciler = new SpendReconciler(site.id, federation.roster, COST);
    LedgerState ledger = site.ledger.getState();
    SpendReconciler.Result result = reconciler.reconcileLedger(ledger, false, merged, "");
    for (LedgerEntry entry : result.adoptedEntries()) {
      ledger = ledger.withEntry(entry);
      incrementCounter("ADOPTED");
    }
    if (result.doubt() != null) {
      require(
          restoresNational || (restartsNational && !result.adoptedEntries().isEmpty()),
          "P9: a doubt, although neither the ledger nor the national tier lost anything");
      ledger = resolveDoubt(site, ledger, result.doubt());
    }
    if (!ledger.equals(site.ledger.getState())) {
      site.ledger.setState(ledger);
    }
    require(
        site.ledger.getState().totalSpent() >= site.departures.size() * COST,
        "P4: the recovered ledger is below the true spend");
    site.reconciled = true;
  }

  /** The operator confirms exactly the ledgers that are current. */
  private LedgerState resolveDoubt(Site site, LedgerState ledger, SpendDoubt doubt) {
    boolean isCurrent =
        site.departures.keySet().stream().allMatch(round -> round <= ledger.getLastRound());
    Resolution resolution = isCurrent ? Resolution.CONFIRMED : Resolution.ACCEPTED;
    incrementCounter(resolution.name());
    LedgerState resolved =
        ledger
            .withDoubt(doubt.withResolution(resolution, ""))
            .withClosedRound(Math.max(ledger.closedRound(), doubt.lastRound()));
    return isCurrent
        ? resolved
        : resolved.withEntry(LedgerEntry.createAssumed(site.id, ledger.totalSpent(), doubt));
  }

  private void drawRelease(Site site, long round) {
    LedgerState ledger = site.ledger.getState();
    Header header =
        Header.newBuilder()
            .setFederation(federation.roster.getFederation())
            .setSiteId(site.id)
            .setRound(round)
            .setCost(COST)
            .setTotalSpent(ledger.totalSpent() + COST)
            .addFingerprint(random.nextInt())
            .build();
    if (ledger.canRecord(header, CAP)) {
      Signed signed = SiteHeader.sign(federation.identities.get(site.id), header);
      site.ledger.setState(ledger.withEntry(new LedgerEntry(Origin.DRAWN, signed, "", null)));
    } else {
      incrementCounter("cap reached");
    }
  }

  /** Mirrors the region's two parallel commits, either of which may be lost or late. */
  private void deliverRelease(Site site, Disk<GroupState> region, Offer offer) {
    long round = offer.getRound();
    Signed header = offer.getHeaders(0);
    HeaderBatch batch = HeaderBatch.newBuilder().setRound(round).addHeaders(header).build();
    Command record = Commands.forRound(round).setRecordHeaders(batch).build();
    int outcome = random.nextInt(4);
    if (outcome > 0) {
      commitCommand(region, Commands.forChild(round, site.id).setReserve(offer).build());
    }
    if (outcome < 2) {
      delayedCommands.add(record);
      if (outcome == 0 || bug != Bug.SEND_BEFORE_NATIONAL_COMMIT) {
        return;
      }
    } else {
      commitCommand(national, record);
      if (SpendRecords.createBatchReply(national.getState(), batch).getStaleHeadersCount() > 0
          && bug != Bug.IGNORE_STALE_HEADER) {
        incrementCounter("stale header");
        return;
      }
    }
    Signed earlier = site.departures.put(round, header);
    require(earlier == null || earlier.equals(header), "P4: a second release leaves in one round");
    require(site.departures.size() * COST <= CAP, "P4: the true spend exceeds the cap");
    incrementCounter(earlier == null ? "release" : "retry");
  }

  private List<Site> listSites(int regionIndex) {
    return sites.stream().filter(site -> site.regionIndex == regionIndex).toList();
  }

  private void commitCommand(Disk<GroupState> group, Command command) {
    Tier tier = group.equals(national) ? Tier.NATIONAL : Tier.REGIONAL;
    group.setState(GroupTransitions.apply(tier, group.getState(), command));
  }

  /** Returns the empty state, any earlier one, or one of the last 20. */
  private <T> T selectBackup(Disk<T> disk) {
    int size = disk.history.size();
    return switch (random.nextInt(3)) {
      case 0 -> disk.history.getFirst();
      case 1 -> selectElement(disk.history);
      default -> selectElement(disk.history.subList(Math.max(0, size - 20), size));
    };
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private void incrementCounter(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  private void require(boolean condition, String description) {
    if (!condition && violation == null) {
      violation = description;
    }
  }
}
