package org.nareva.documents;

import static org.nareva.documents.Documents.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Vectors;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

/** A site's signed statement of one release. */
public final class SiteHeader {
  private static final String DOMAIN = "nareva.header.v1";

  private SiteHeader() {}

  public static Signed sign(Identity site, Header header) {
    return site.sign(DOMAIN, header);
  }

  /** Parses a header and verifies nothing else. For documents that were verified earlier. */
  public static Header parse(Signed signed) {
    return Documents.parseBody(Header.parser(), signed, "header");
  }

  /** Returns what the site has spent on the task of {@code header}, including its cost. */
  public static long getTaskSpent(Header header) {
    return header.getTaskSpent() == 0 ? header.getTotalSpent() : header.getTaskSpent();
  }

  /** Like {@link #parse}, for each of {@code documents} in order. */
  public static List<Header> parseAll(List<Signed> documents) {
    return documents.stream().map(SiteHeader::parse).toList();
  }

  /** Verifies that a site of the roster signed this header for this federation, in any round. */
  public static Header verifySignature(Signed signed, Roster roster) {
    Header header = parse(signed);
    Documents.requireSignature(getSite(header, roster), DOMAIN, signed);
    checkFederationAndSpend(header, roster);
    return header;
  }

  /** Like {@link #verifySignature}, for a header that may precede a renewal of its site's keys. */
  public static Header verifyEarlierSignature(Signed signed, Roster roster) {
    Header header = parse(signed);
    require(
        getSite(header, roster).verifyWithAnyKey(DOMAIN, signed),
        Reason.INVALID_SIGNATURE,
        "no key of %s signed this header",
        header.getSiteId());
    checkFederationAndSpend(header, roster);
    return header;
  }

  /** A site that was removed and enrolled again has no earlier keys in the roster. */
  public static boolean hasKnownSignature(Signed header, Roster roster) {
    try {
      verifyEarlierSignature(header, roster);
      return true;
    } catch (RefusedException _) {
      return false;
    }
  }

  /**
   * Returns whether the key of {@code site} made the signature, whether or not a roster lists it.
   */
  public static boolean isSignedBy(Signed signed, Identity site) {
    return site.verify(DOMAIN, signed);
  }

  /** Verifies the signature, and that the header is for exactly this spec at its exact cost. */
  public static Header verify(Signed signed, RoundSpec spec, Roster roster) {
    Header header = verifySignature(signed, roster);
    checkAgainstSpec(header, spec);
    return header;
  }

  /** Verifies the headers of 8 or more distinct sites, all of the region, and keeps their order. */
  public static List<Header> verifyRegion(
      String regionId, List<Signed> documents, RoundSpec spec, Roster roster) {
    return verifyRegion(regionId, documents, spec, roster, _ -> false);
  }

  /** Like the above, but skips the signatures that the caller has already verified. */
  public static List<Header> verifyRegion(
      String regionId,
      List<Signed> documents,
      RoundSpec spec,
      Roster roster,
      Predicate<Signed> isVerified) {
    List<Header> headers = parseRegion(regionId, documents, spec, roster, new HashSet<>());
    verifySignatures(documents, headers, roster, isVerified);
    return headers;
  }

  /**
   * Verifies the headers of distinct sites, of any regions, and keeps their order.
   *
   * @param isVerified selects documents whose signature the caller has already verified
   */
  public static List<Header> verifyAll(
      List<Signed> documents, RoundSpec spec, Roster roster, Predicate<Signed> isVerified) {
    List<Header> headers = parseDistinct(documents, spec, roster, new HashSet<>());
    verifySignatures(documents, headers, roster, isVerified);
    return headers;
  }

  /** Returns the fingerprint that the sum of the masked vectors of verified headers must have. */
  public static int[] sumFingerprints(List<Header> headers, RoundSpec spec) {
    int[] sum = new int[Fingerprint.LENGTH];
    for (Header header : headers) {
      Vectors.add(spec.getModulus(), sum, 0, getFingerprint(header), 0, sum.length);
    }
    return sum;
  }

  /** Refuses a sealed share unless the site signed its hash for the holder at that spec index. */
  public static void verifyShare(Header header, int holderIndex, ByteString sealedShare) {
    require(
        Hashes.compute(sealedShare).equals(header.getShareHashes(holderIndex)),
        Reason.INVALID_SHARES,
        "sealed share %d of %s does not match its signed hash",
        holderIndex,
        header.getSiteId());
  }

  /** Refuses a header whose site is not in the region. */
  public static void requireRegion(String regionId, List<Header> headers, Roster roster) {
    for (Header header : headers) {
      if (!getSite(header, roster).group().equals(regionId)) {
        throw new RefusedException(
            Reason.INVALID_HEADER,
            header.getSiteId() + " is not in region " + Documents.quote(regionId));
      }
    }
  }

  /** Applies every check of {@link #verifyRegion} except the signatures. */
  static List<Header> parseRegion(
      String regionId,
      List<Signed> documents,
      RoundSpec spec,
      Roster roster,
      Set<String> listedIds) {
    List<Header> headers = parseDistinct(documents, spec, roster, listedIds);
    requireRegion(regionId, headers, roster);
    require(
        headers.size() >= Roster.MIN_REGION_SITES,
        Reason.REGION_TOO_SMALL,
        "region %s lists %d sites; at least %d are required",
        Documents.quote(regionId),
        headers.size(),
        Roster.MIN_REGION_SITES);
    return headers;
  }

  /** Verifies signatures in parallel and reports the first invalid one in list order. */
  static void verifySignatures(
      List<Signed> documents, List<Header> headers, Roster roster, Predicate<Signed> isVerified) {
    int[] pendingIndexes =
        IntStream.range(0, documents.size())
            .filter(index -> !isVerified.test(documents.get(index)))
            .toArray();
    Optional<String> invalidSiteId =
        IntStream.of(pendingIndexes)
            .parallel()
            .filter(
                index -> !getSite(headers.get(index), roster).verify(DOMAIN, documents.get(index)))
            .mapToObj(index -> headers.get(index).getSiteId())
            .findFirst();
    if (invalidSiteId.isPresent()) {
      throw new RefusedException(
          Reason.INVALID_SIGNATURE,
          "the header signature of " + invalidSiteId.get() + " is invalid");
    }
  }

  /** Adds each site to {@code listedIds}, and refuses one that is already there. */
  private static List<Header> parseDistinct(
      List<Signed> documents, RoundSpec spec, Roster roster, Set<String> listedIds) {
    List<Header> headers = new ArrayList<>();
    for (Signed document : documents) {
      Header header = parse(document);
      String siteId = getSite(header, roster).id();
      require(listedIds.add(siteId), Reason.DUPLICATE_SITE, "%s is listed twice", siteId);
      checkFederationAndSpend(header, roster);
      checkAgainstSpec(header, spec);
      headers.add(header);
    }
    return List.copyOf(headers);
  }

  private static Member getSite(Header header, Roster roster) {
    return Documents.getMember(roster, header.getSiteId(), Role.SITE, Reason.INVALID_HEADER);
  }

  private static int[] getFingerprint(Header header) {
    return header.getFingerprintList().stream().mapToInt(Integer::intValue).toArray();
  }

  private static void checkFederationAndSpend(Header header, Roster roster) {
    requireField(
        header.getFederation().equals(roster.getFederation()),
        header,
        "federation differs from the roster's");
    requireField(
        header.getCost() > 0 && header.getTotalSpent() >= header.getCost(),
        header,
        "cost must be positive and at most total_spent");
  }

  private static void checkAgainstSpec(Header header, RoundSpec spec) {
    require(
        header.getRound() == spec.getRound(),
        Reason.INVALID_HEADER,
        "header of %s: round is %d; the spec's is %d",
        header.getSiteId(),
        header.getRound(),
        spec.getRound());
    requireField(
        header.getSpecHash().equals(spec.getHash()), header, "spec_hash names another spec");
    require(
        header.getCost() == spec.getCost(),
        Reason.INVALID_HEADER,
        "header of %s: cost is %d; the spec requires %d",
        header.getSiteId(),
        header.getCost(),
        spec.getCost());
    Roster roster = spec.getRoster();
    long taskSpent = getTaskSpent(header);
    requireField(
        header.getTaskId().equals(roster.getTaskId())
            && taskSpent >= header.getCost()
            && taskSpent <= header.getTotalSpent()
            && (roster.findTask().isEmpty()
                || taskSpent <= roster.getSettings().budget().getTaskCap()),
        header,
        "task_id is not the spec's, or task_spent is outside the task's share");
    long payloadSize = header.getPayload().getSize();
    requireField(
        header.getPayload().getHash().size() == Hashes.LENGTH
            && payloadSize > spec.getVectorSize(PayloadKind.SITE)
            && payloadSize <= spec.getMaxPayloadSize(1),
        header,
        "payload has an invalid hash length or size");
    requireField(
        header.getShareHashesCount() == spec.getHolderKeys().size()
            && header.getShareHashesList().stream().allMatch(hash -> hash.size() == Hashes.LENGTH),
        header,
        "share_hashes must hold one hash for each round key");
    requireField(
        spec.isResidueVector(getFingerprint(header), Fingerprint.LENGTH),
        header,
        "fingerprint has a wrong length or a value outside the modulus");
  }

  private static void requireField(boolean condition, Header header, String problem) {
    require(condition, Reason.INVALID_HEADER, "header of %s: %s", header.getSiteId(), problem);
  }
}
