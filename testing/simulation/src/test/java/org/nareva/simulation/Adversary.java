package org.nareva.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.documents.ManifestApprovals;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SiteShares;
import org.nareva.protocol.v1.Spec;

/**
 * All aggregators cheating together. They see every payload that leaves a site, and have the
 * signing keys of two key holders.
 */
final class Adversary {
  private static final int CORRUPT_HOLDER_COUNT = 2;

  private record Capture(String regionId, Signed header, SiteShares shares) {}

  /** A second spec, shown to all sites of {@code regionId} or else to random sites. */
  private record Forgery(RoundSpec spec, @Nullable String regionId) {}

  private final World world;
  private final Scheduler scheduler;
  private final Map<ByteString, RoundSpec> specsByHash = new HashMap<>();
  private final Map<Long, Optional<Forgery>> forgeriesByRound = new HashMap<>();
  private final Set<ByteString> forgedSpecHashes = new HashSet<>();
  private final Map<ByteString, Map<String, Capture>> capturesBySpecHash = new HashMap<>();
  private final List<Capture> allCaptures = new ArrayList<>();

  Adversary(World world) {
    this.world = world;
    scheduler = world.scheduler;
  }

  /** Returns the view that {@code site} is shown. After a restart it may get the other spec. */
  RoundView rewriteView(Member site, RoundView view) {
    if (view.getSpec().isEmpty()) {
      return view;
    }
    RoundSpec spec = world.verifySpec(view.getSpec());
    specsByHash.put(spec.getHash(), spec);
    return forgeriesByRound
        .computeIfAbsent(view.getRound(), _ -> forgeSpec(spec))
        .filter(
            forgery -> site.group().equals(forgery.regionId()) || scheduler.random.nextInt(8) == 0)
        .map(forgery -> view.toBuilder().setSpec(forgery.spec().getBytes()).build())
        .orElse(view);
  }

  boolean isForgedSpec(ByteString specHash) {
    return forgedSpecHashes.contains(specHash);
  }

  void observePayload(Signed signedHeader, Payload payload) {
    Header header = SiteHeader.parse(signedHeader);
    String regionId = world.roster.findMember(header.getSiteId()).orElseThrow().group();
    Capture capture = new Capture(regionId, signedHeader, payload.shares().getFirst());
    Map<String, Capture> captures =
        capturesBySpecHash.computeIfAbsent(header.getSpecHash(), _ -> new TreeMap<>());
    if (captures.putIfAbsent(header.getSiteId(), capture) != null) {
      return;
    }
    allCaptures.add(capture);
    if (captures.size() == Roster.MIN_REGION_SITES
        && scheduler.injectFault(Fault.SECOND_MANIFEST, "round " + header.getRound())) {
      RoundSpec spec = specsByHash.get(header.getSpecHash());
      scheduler.scheduleEvent(
          scheduler.random.nextInt(2000),
          () -> attackHolders(spec, List.copyOf(captures.values())));
    }
  }

  private Optional<Forgery> forgeSpec(RoundSpec spec) {
    if (!scheduler.injectFault(Fault.SECOND_SPEC, "round " + spec.getRound())) {
      return Optional.empty();
    }
    Spec message = spec.getMessage();
    RoundSpec forged =
        world.verifySpec(
            RoundSpec.create(
                world.roster,
                message.getRound(),
                message.getModelHash(),
                scheduler.random.nextInt(message.getCheckedIn()),
                message.getRoundKeysList()));
    specsByHash.put(forged.getHash(), forged);
    forgedSpecHashes.add(forged.getHash());
    String regionId = scheduler.random.nextBoolean() ? world.roster.getRegionIds().getLast() : null;
    return Optional.of(new Forgery(forged, regionId));
  }

  /** Splits the holders between the full list and an altered one, then asks each for the other. */
  private void attackHolders(RoundSpec spec, List<Capture> captures) {
    List<ByteString> manifests =
        List.of(createManifest(spec, captures), createManifest(spec, alterList(captures)));
    List<Map<String, Signed>> approvals = List.of(new TreeMap<>(), new TreeMap<>());
    scheduler.traceEvent("the aggregators ask for two manifests of round %d", spec.getRound());
    for (int index = 0; index < spec.getHolderKeys().size(); index++) {
      SimulatedHolder holder = world.getHolder(spec, index);
      ShareDelivery delivery =
          Payload.createDelivery(
              spec,
              index,
              captures.stream().map(Capture::header).toList(),
              captures.stream().map(Capture::shares).toList());
      ignoreRefusal(() -> holder.deliverShares(delivery));
      for (int choice : scheduler.random.nextBoolean() ? List.of(0, 1) : List.of(1, 0)) {
        ignoreRefusal(
            () -> approvals.get(choice).put(holder.id, holder.approve(manifests.get(choice))));
      }
    }
    for (int choice = 0; choice < manifests.size(); choice++) {
      requestShareSums(manifests.get(choice), approvals.get(choice));
    }
  }

  private void requestShareSums(ByteString manifest, Map<String, Signed> approvals) {
    for (SimulatedHolder corrupt : world.holders.subList(0, CORRUPT_HOLDER_COUNT)) {
      Identity identity = world.federation.identities.get(corrupt.id);
      approvals.put(corrupt.id, ManifestApprovals.sign(identity, Hashes.compute(manifest)));
    }
    // Repeats an approval, in case a holder counts signatures instead of signers.
    Approvals.Builder padded = Approvals.newBuilder().addAllApprovals(approvals.values());
    while (padded.getApprovalsCount() < Roster.KEY_HOLDER_COUNT) {
      padded.addApprovals(padded.getApprovals(0));
    }
    world.holders.forEach(holder -> ignoreRefusal(() -> holder.unmask(manifest, padded.build())));
  }

  private List<Capture> alterList(List<Capture> captures) {
    RandomGenerator random = scheduler.random;
    List<Capture> altered = new ArrayList<>(captures);
    int index = random.nextInt(altered.size());
    switch (random.nextInt(8)) {
      case 0 -> altered.subList(Roster.MIN_REGION_SITES - 1, altered.size()).clear();
      case 1 -> altered.subList(Roster.MIN_REGION_SITES, altered.size()).clear();
      case 2 -> altered.add(altered.get(index));
      case 3 -> altered.set(index, allCaptures.get(random.nextInt(allCaptures.size())));
      default -> altered.remove(index);
    }
    return altered;
  }

  private static ByteString createManifest(RoundSpec spec, List<Capture> captures) {
    Map<String, ManifestRegion.Builder> regions = new TreeMap<>();
    for (Capture capture : captures) {
      regions
          .computeIfAbsent(capture.regionId(), id -> ManifestRegion.newBuilder().setRegionId(id))
          .addHeaders(capture.header());
    }
    Manifest.Builder manifest = Manifest.newBuilder().setSpec(spec.getBytes());
    regions.values().forEach(manifest::addRegions);
    return manifest.build().toByteString();
  }

  private static void ignoreRefusal(Runnable call) {
    try {
      call.run();
    } catch (RefusedException _) {
      // The oracle checks the answers; a refusal reveals nothing.
    }
  }
}
