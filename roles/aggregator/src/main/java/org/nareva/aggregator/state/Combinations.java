package org.nareva.aggregator.state;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.CombinedAcceptance;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Combination;
import org.nareva.protocol.v1.Reason;

/** The layout of a combination: the sum of several summaries' vectors, then the shares of each. */
public final class Combinations {
  private Combinations() {}

  /**
   * Returns the regions of {@code combination} as they will be once it is accepted. Refuses unless
   * they are distinct, include the uploader, and have reserved summaries that give it its size.
   */
  public static List<Child> listRegions(
      Round round, String uploaderId, Combination combination, RoundSpec spec) {
    List<String> regionIds = combination.getRegionIdsList();
    if (!regionIds.contains(uploaderId) || Set.copyOf(regionIds).size() < regionIds.size()) {
      throw new RefusedException(
          Reason.MALFORMED, "region_ids must be distinct, and include " + uploaderId);
    }
    List<Child> regions = new ArrayList<>();
    long offset = spec.getVectorSize(PayloadKind.SUMMARY);
    for (String regionId : regionIds) {
      Child region = Rounds.getChild(round, regionId);
      if (!region.hasOffer()) {
        throw new RefusedException(Reason.NOT_RESERVED, regionId + " has no reservation");
      }
      regions.add(
          region.toBuilder()
              .setCombination(createSummary(uploaderId, combination))
              .setSharesOffset(offset)
              .build());
      offset += getSharesSize(region, spec);
    }
    if (offset != combination.getPayload().getSize()) {
      throw new RefusedException(
          Reason.MALFORMED,
          "the combination has size %d; expected %d"
              .formatted(combination.getPayload().getSize(), offset));
    }
    return regions;
  }

  public static long getSharesSize(Child region, RoundSpec spec) {
    return region.getOffer().getPayload().getSize() - spec.getVectorSize(PayloadKind.SUMMARY);
  }

  public static Summary createSummary(String uploaderId, Combination combination) {
    return Summary.newBuilder()
        .setRegionId(uploaderId)
        .setPayload(combination.getPayload())
        .setSignature(combination.getSignature())
        .build();
  }

  /** Returns the command that accepts a result of {@link #listRegions}. */
  public static Command createAcceptance(long round, List<Child> regions) {
    Summary summary = regions.getFirst().getCombination();
    var acceptance = CombinedAcceptance.newBuilder().setSignature(summary.getSignature());
    for (Child region : regions) {
      acceptance
          .addPartsBuilder()
          .setRegionId(region.getId())
          .setSharesOffset(region.getSharesOffset());
    }
    return Commands.forChild(round, summary.getRegionId())
        .setAccept(summary.getPayload())
        .setCombination(acceptance)
        .build();
  }

  /** Returns the children that an {@code accept} command names. */
  public static List<String> listAcceptedIds(Command accept) {
    return accept.hasCombination()
        ? Lists.transform(
            accept.getCombination().getPartsList(), CombinedAcceptance.Part::getRegionId)
        : List.of(accept.getChildId());
  }
}
