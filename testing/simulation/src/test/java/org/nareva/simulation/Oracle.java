package org.nareva.simulation;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;

/**
 * Checks the promises at every event that could break one, against the secrets of the sites.
 *
 * <p>It reads protobuf messages and does its own arithmetic. It calls no code of the state machines
 * or of the protocol rules, so that it does not share their bugs.
 */
final class Oracle {
  private static final int MIN_SITE_COUNT = 8;

  @SuppressWarnings("ArrayRecordComponent")
  private record Draw(Header header, Spec spec, int[] release, int[] masked) {
    @Override
    public String toString() {
      return "the round " + header.getRound() + " release of " + header.getSiteId();
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Artifacts(Manifest manifest, int[] aggregate) {}

  private record RegionRound(String regionId, long round) {}

  private final Scheduler scheduler;
  private final Federation federation;
  private final Map<Signed, Draw> draws = new HashMap<>();
  private final Map<String, Map<Long, Signed>> departuresBySite = new HashMap<>();
  private final Map<String, Long> reportedTotals = new HashMap<>();
  private final Map<RegionRound, Set<Signed>> receipts = new HashMap<>();
  private final Map<RegionRound, Round> regionalRounds = new HashMap<>();
  private final Map<RegionRound, Set<Signed>> summaryLists = new HashMap<>();

  /** The rounds in which a region has been at a standby, or has moved. */
  private final Set<RegionRound> movedRounds = new HashSet<>();

  private final Map<ByteString, Integer> manifestIndexes = new HashMap<>();
  private final Map<Signed, Integer> unmaskedManifestIndexes = new HashMap<>();
  private final Map<ByteString, Artifacts> artifactsByVersion = new HashMap<>();
  private final Map<String, GroupState> previousStates = new HashMap<>();
  private final Map<RegionRound, Long> closingMillis = new HashMap<>();
  private long lastSavedRound;
  private long lastCompleteRound;

  Oracle(Scheduler scheduler, Federation federation) {
    this.scheduler = scheduler;
    this.federation = federation;
  }

  /** Returns the last saved round that lists every site with enough budget for any schedule. */
  long getLastCompleteRound() {
    return lastCompleteRound;
  }

  /** Numbers manifests in order of appearance, so that a trace holds no hash. */
  int getManifestIndex(ByteString manifest) {
    manifestIndexes.putIfAbsent(manifest, manifestIndexes.size());
    return manifestIndexes.get(manifest);
  }

  void recordHighestHeader(String siteId, Signed header) {
    reportedTotals.put(siteId, parseMessage(Header.parser(), header.getBody()).getTotalSpent());
  }

  void recordArtifacts(ByteString version, ByteString manifest, int[] aggregate) {
    artifactsByVersion.put(
        version, new Artifacts(parseMessage(Manifest.parser(), manifest), aggregate));
  }

  void recordReceipt(String regionId, Signed header) {
    RegionRound key = new RegionRound(regionId, draws.get(header).header().getRound());
    receipts.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(header);
    checkReceipts(key);
  }

  void checkDraw(Signed signed, Spec spec, int[] release, int[] masked, List<Signed> ledger) {
    Header header = parseMessage(Header.parser(), signed.getBody());
    Draw draw = new Draw(header, spec, release, masked);
    draws.put(signed, draw);
    scheduler.checkRule(
        Rule.P4_ONE_RELEASE,
        ledger.stream().noneMatch(row -> draws.get(row).header().getRound() >= header.getRound()),
        "%s draws new noise although the ledger has that round",
        draw);
    long reportedTotal = reportedTotals.getOrDefault(header.getSiteId(), 0L);
    scheduler.checkRule(
        Rule.P4_ADOPTION,
        header.getTotalSpent() - header.getCost() >= reportedTotal,
        "%s ignores the total %d of its view",
        draw,
        reportedTotal);
  }

  void checkPayment(Group grantor, String regionId, long round) {
    scheduler.checkRule(
        Rule.P9_FRESH_GRANT,
        grantor.getOutageAgeMillis() < 2000,
        "a site pays %d ms after %s lost the national tier",
        grantor.getOutageAgeMillis(),
        grantor.id);
    for (String groupId : List.of(formatStateId(grantor.id, regionId), Roster.NATIONAL_GROUP)) {
      long ageMillis =
          scheduler.getNowMillis()
              - closingMillis.getOrDefault(
                  new RegionRound(groupId, round), scheduler.getNowMillis());
      scheduler.checkRule(
          Rule.P9_FRESH_GRANT,
          ageMillis < 2000,
          "a site pays %d ms after %s closed round %d",
          ageMillis,
          groupId,
          round);
    }
  }

  /** Checks a payload as it leaves a site whose disk holds the headers of {@code ledger}. */
  void checkDeparture(Signed signed, List<Signed> ledger) {
    Draw draw = draws.get(signed);
    Header header = draw.header();
    scheduler.checkRule(
        Rule.P4_RECORDED_FIRST, ledger.contains(signed), "%s is not in the ledger", draw);
    Map<Long, Signed> departures =
        departuresBySite.computeIfAbsent(header.getSiteId(), _ -> new TreeMap<>());
    Signed earlier = departures.put(header.getRound(), signed);
    scheduler.checkRule(
        Rule.P4_ONE_RELEASE, earlier == null || earlier.equals(signed), "%s is its second", draw);
    long spend = departures.values().stream().mapToLong(s -> draws.get(s).header().getCost()).sum();
    long recorded =
        ledger.stream().mapToLong(row -> draws.get(row).header().getTotalSpent()).max().orElse(0);
    scheduler.checkRule(
        Rule.P4_TOTAL, spend <= recorded, "%s: spend=%d, ledger total=%d", draw, spend, recorded);
    long cap = federation.siteCaps.get(header.getSiteId());
    scheduler.checkRule(
        Rule.P4_CAP, recorded <= cap, "%s: ledger total=%d, cap=%d", draw, recorded, cap);
  }

  void checkReceivedPayload(Tier tier, Offer offer, int[] vector) {
    List<Draw> listed = checkList(offer.getHeadersList(), offer.getRound());
    int modulus = listed.getFirst().spec().getModulus();
    long[] plain = sumVectors(listed, Draw::release);
    long[] masked = sumVectors(listed, Draw::masked);
    int unmaskedCount = 0;
    int wrongCount = 0;
    for (int index = 0; index < vector.length; index++) {
      unmaskedCount += (vector[index] - plain[index]) % modulus == 0 ? 1 : 0;
      wrongCount += (vector[index] - masked[index]) % modulus == 0 ? 0 : 1;
    }
    scheduler.checkRule(
        Rule.P3_MASKED, unmaskedCount < 16, "the %s tier receives %s unmasked", tier, listed);
    scheduler.checkRule(
        Rule.P2_EXACT_SUM, wrongCount == 0, "a payload is not the sum of %s", listed);
    if (tier == Tier.NATIONAL) {
      checkSiteCount(listed.size(), MIN_SITE_COUNT, "a summary");
      String siteId = listed.getFirst().header().getSiteId();
      var key =
          new RegionRound(
              federation.roster.findMember(siteId).orElseThrow().group(), offer.getRound());
      scheduler.checkRule(
          Rule.P3_ONE_SUMMARY,
          Set.copyOf(offer.getHeadersList()).equals(summaryLists.get(key)),
          "%s uploads a sum whose list is not committed",
          key);
    }
  }

  /** Two share sums over lists that overlap could reveal their difference. */
  void checkShareSum(String holderId, ByteString manifest) {
    int index = getManifestIndex(manifest);
    for (Signed header : checkManifest(parseMessage(Manifest.parser(), manifest))) {
      int firstIndex = unmaskedManifestIndexes.computeIfAbsent(header, _ -> index);
      scheduler.checkRule(
          Rule.P3_ONE_MANIFEST,
          firstIndex == index,
          "%s unmasks manifest-%d, but %s is in the unmasked manifest-%d",
          holderId,
          index,
          draws.get(header),
          firstIndex);
    }
  }

  /** Checks a group's state after a commit or a restore. */
  void checkGroup(String groupId, GroupState state) {
    checkState(groupId, state);
    new TreeMap<>(state.getAdoptedRegionsMap())
        .forEach((regionId, adopted) -> checkState(formatStateId(groupId, regionId), adopted));
  }

  private static String formatStateId(String groupId, String regionId) {
    return groupId.equals(regionId) ? groupId : groupId + "/" + regionId;
  }

  private void checkState(String groupId, GroupState state) {
    GroupState previous = previousStates.getOrDefault(groupId, state);
    previousStates.put(groupId, state);
    Round round = state.getRound();
    Round before = previous.getRound();
    // A move voids a group's own seal or refusal.
    boolean hasMoved = round.getAssignment().getNumber() > before.getAssignment().getNumber();
    scheduler.checkRule(
        Rule.MONOTONIC_ROUNDS,
        round.getNumber() > before.getNumber()
            || (round.getNumber() == before.getNumber()
                && (hasMoved || round.getPhaseValue() >= before.getPhaseValue())
                && (before.getSpec().isEmpty() || before.getSpec().equals(round.getSpec()))),
        "%s goes back from round %d in %s, or replaces its spec",
        groupId,
        before.getNumber(),
        before.getPhase());
    if (round.getPhaseValue() > Phase.PHASE_COLLECTING_VALUE) {
      closingMillis.putIfAbsent(
          new RegionRound(groupId, round.getNumber()), scheduler.getNowMillis());
    } else {
      closingMillis.remove(new RegionRound(groupId, round.getNumber()));
    }
    List<Signed> accepted = getAcceptedHeaders(round);
    checkList(accepted, round.getNumber());
    if (round.getPhase() == Phase.PHASE_SEALED) {
      checkSiteCount(accepted.size(), MIN_SITE_COUNT, "the sealed list of " + groupId);
    }
    if (round.getNumber() == before.getNumber()
        && before.getPhase() == Phase.PHASE_SEALED
        && !hasMoved) {
      scheduler.checkRule(
          Rule.P6_RECEIPT,
          accepted.equals(getAcceptedHeaders(before)),
          "%s changes its sealed list",
          groupId);
    }
    if (groupId.equals(Roster.NATIONAL_GROUP)) {
      checkRegions(before, round);
      checkVersions(Chains.listVersions(previous), Chains.listVersions(state));
    } else if (federation.roster.getRegionIds().contains(groupId)) {
      RegionRound key = new RegionRound(groupId, round.getNumber());
      regionalRounds.put(key, round);
      checkReceipts(key);
    }
  }

  private void checkRegions(Round before, Round national) {
    for (int index = 0; index < national.getChildrenCount(); index++) {
      Child region = national.getChildren(index);
      RegionRound key = new RegionRound(region.getId(), national.getNumber());
      Assignment assignment = region.getAssignment();
      boolean hasMoved =
          before.getNumber() == national.getNumber()
              && !assignment.equals(before.getChildren(index).getAssignment());
      if (hasMoved) {
        scheduler.incrementCounter(
            assignment.getStandbyId().isEmpty()
                ? "region moved home"
                : assignment.getIsListFinal()
                    ? "region moved with a final list"
                    : assignment.getRequiredSiteIdsCount() > 0
                        ? "region moved with receipts"
                        : "region moved");
      }
      if (hasMoved || !assignment.getStandbyId().isEmpty()) {
        movedRounds.add(key);
      }
      scheduler.checkRule(
          Rule.P6_RECEIPT,
          region.getRefusal().getReason() != Reason.REGION_TOO_SMALL
              || receipts.getOrDefault(key, Set.of()).size() < MIN_SITE_COUNT,
          "%s is refused as too small, although enough sites hold a receipt",
          key);
      if (region.hasOffer()) {
        Set<Signed> list = Set.copyOf(region.getOffer().getHeadersList());
        scheduler.checkRule(
            Rule.P3_ONE_SUMMARY,
            summaryLists.computeIfAbsent(key, _ -> list).equals(list),
            "%s may upload a second list",
            key);
        checkReceipts(key);
      }
    }
  }

  private void checkReceipts(RegionRound key) {
    Set<Signed> holders = receipts.getOrDefault(key, Set.of());
    scheduler.checkRule(
        Rule.P6_RECEIPT,
        summaryLists.getOrDefault(key, holders).containsAll(holders),
        "the summary of %s omits a site that holds a receipt",
        key);
    if (movedRounds.contains(key)) {
      return;
    }
    Round round = regionalRounds.get(key);
    List<Signed> accepted = getAcceptedHeaders(round);
    scheduler.checkRule(
        Rule.P6_RECEIPT,
        accepted.containsAll(holders),
        "%s omits a site that holds a receipt",
        key);
    scheduler.checkRule(
        Rule.P6_RECEIPT,
        round.getRefusal().getReason() != Reason.REGION_TOO_SMALL
            || accepted.size() < MIN_SITE_COUNT,
        "%s is refused as too small with %d accepted sites",
        key,
        accepted.size());
  }

  private void checkVersions(List<ByteString> previous, List<ByteString> current) {
    scheduler.checkRule(
        Rule.MONOTONIC_VERSIONS,
        current.size() >= previous.size() && current.subList(0, previous.size()).equals(previous),
        "one of %d saved versions is lost or replaced",
        previous.size());
    for (int number = Math.max(1, previous.size()); number < current.size(); number++) {
      Version version = parseMessage(Version.parser(), current.get(number));
      byte[] previousHash =
          Hashing.sha256().hashBytes(current.get(number - 1).toByteArray()).asBytes();
      scheduler.checkRule(
          Rule.MONOTONIC_VERSIONS,
          version.getNumber() == number
              && version.getRound() > lastSavedRound
              && version.getPreviousHash().equals(ByteString.copyFrom(previousHash)),
          "version %d does not follow its predecessor",
          number);
      lastSavedRound = version.getRound();
      checkArtifacts(version, artifactsByVersion.get(current.get(number)));
      scheduler.incrementCounter("version saved");
    }
  }

  private void checkArtifacts(Version version, Artifacts artifacts) {
    List<Draw> listed = checkList(checkManifest(artifacts.manifest()), version.getRound());
    scheduler.checkRule(
        Rule.P2_EXACT_SUM,
        Arrays.equals(
            sumVectors(listed, Draw::release),
            Arrays.stream(artifacts.aggregate()).asLongStream().toArray()),
        "version %d is not the sum of its %d listed releases",
        version.getNumber(),
        listed.size());
    if (listed.stream()
        .map(draw -> draw.header().getSiteId())
        .toList()
        .containsAll(federation.fullBudgetSiteIds)) {
      lastCompleteRound = version.getRound();
    }
    for (ManifestRegion region : artifacts.manifest().getRegionsList()) {
      RegionRound key = new RegionRound(region.getRegionId(), version.getRound());
      scheduler.checkRule(
          Rule.P6_RECEIPT,
          movedRounds.contains(key)
              ? Set.copyOf(region.getHeadersList()).equals(summaryLists.get(key))
              : region.getHeadersList().equals(getAcceptedHeaders(regionalRounds.get(key))),
          "version %d does not list exactly the sites that %s accepted",
          version.getNumber(),
          region.getRegionId());
    }
  }

  private List<Signed> checkManifest(Manifest manifest) {
    Spec spec = parseMessage(Spec.parser(), manifest.getSpec());
    List<Signed> headers = new ArrayList<>();
    for (ManifestRegion region : manifest.getRegionsList()) {
      checkSiteCount(region.getHeadersCount(), MIN_SITE_COUNT, "an unmasked region");
      headers.addAll(region.getHeadersList());
    }
    for (Draw draw : checkList(headers, spec.getRound())) {
      // The floor under which the site calibrated its noise, whatever the manifest claims.
      int floor = Math.max(MIN_SITE_COUNT, Math.ceilDiv(2 * draw.spec().getCheckedIn(), 3));
      checkSiteCount(headers.size(), floor, "an unmasked manifest");
    }
    return headers;
  }

  private List<Draw> checkList(List<Signed> headers, long round) {
    List<Draw> listed = headers.stream().map(draws::get).toList();
    Set<String> siteIds = new HashSet<>();
    for (Draw draw : listed) {
      scheduler.checkRule(
          Rule.P7_OWN_ROUND, draw.spec().getRound() == round, "%s enters round %d", draw, round);
      scheduler.checkRule(
          Rule.P2_LISTED_ONCE, siteIds.add(draw.header().getSiteId()), "%s is listed twice", draw);
    }
    return listed;
  }

  private void checkSiteCount(int siteCount, int minimum, String subject) {
    scheduler.checkRule(
        Rule.P3_MINIMUM_SUM,
        siteCount >= minimum,
        "%s has %d sites; the minimum is %d",
        subject,
        siteCount,
        minimum);
  }

  private static List<Signed> getAcceptedHeaders(Round round) {
    return round.getChildrenList().stream()
        .filter(Child::getAccepted)
        .flatMap(child -> child.getOffer().getHeadersList().stream())
        .toList();
  }

  private static long[] sumVectors(List<Draw> listed, Function<Draw, int[]> selector) {
    long[] sum = new long[listed.getFirst().release().length];
    for (Draw draw : listed) {
      int[] vector = selector.apply(draw);
      Arrays.setAll(sum, index -> sum[index] + vector[index]);
    }
    return sum;
  }

  private static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a node produced bytes that cannot be parsed", e);
    }
  }
}
