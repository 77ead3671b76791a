package org.nareva.keyholder;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Identity;
import org.nareva.config.Roster;
import org.nareva.documents.ManifestApprovals;
import org.nareva.documents.RoundKeys;
import org.nareva.documents.RoundManifest;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.ShareSealing;
import org.nareva.documents.SiteHeader;
import org.nareva.masking.Ring;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.ShareDeliveryReply;
import org.nareva.protocol.v1.ShareSum;
import org.nareva.protocol.v1.Signed;

/**
 * The lifetime of one round key. Not thread-safe, except for the getters of its status.
 *
 * <p>It accepts one spec and one header for each site, so its memory is bounded by the roster.
 * Approval replaces the key and the shares by their sum: an unlisted share can never be opened.
 */
final class HolderRound {
  private final Identity identity;
  private final Roster roster;
  private final long round;
  private final Signed keyDocument;

  /** The verified header of each delivered site, by site id. Kept for idempotent retries. */
  private final Map<String, DeliveredHeader> deliveredHeaders = new HashMap<>();

  /** The opened shares, by site id. Empty after approval. */
  private final Map<String, int[]> shares = new HashMap<>();

  /** Null after approval. */
  private ShareSealing.@Nullable KeyPair keyPair;

  /** Null before the first accepted delivery; never changes afterwards. */
  private volatile @Nullable RoundSpec boundSpec;

  /** Null before approval; never changes afterwards. */
  private volatile @Nullable Decision decision;

  private volatile boolean unmasked;

  private record DeliveredHeader(Signed document, boolean openable) {}

  private record Decision(
      RoundSpec spec,
      ByteString manifest,
      ByteString manifestHash,
      Signed approval,
      ShareSum sum) {}

  HolderRound(Identity identity, Roster roster, long round, RandomGenerator random) {
    this.identity = identity;
    this.roster = roster;
    this.round = round;
    this.keyPair = ShareSealing.generateKeyPair(random);
    this.keyDocument = RoundKeys.sign(identity, roster, round, keyPair.getPublicKey());
  }

  long getRound() {
    return round;
  }

  Signed getKeyDocument() {
    return keyDocument;
  }

  boolean isApproved() {
    return decision != null;
  }

  boolean isUnmasked() {
    return unmasked;
  }

  ShareDeliveryReply deliverShares(ShareDelivery delivery) {
    RoundSpec spec =
        boundSpec != null && boundSpec.getBytes().equals(delivery.getSpec())
            ? boundSpec
            : RoundSpec.verify(delivery.getSpec(), roster);
    int holderIndex = getHolderIndex(spec);
    if (delivery.getHeadersCount() == 0
        || delivery.getHeadersCount() != delivery.getSealedSharesCount()) {
      throw new RefusedException(
          Reason.MALFORMED,
          "the delivery has %d headers and %d sealed shares; expected equal, positive counts"
              .formatted(delivery.getHeadersCount(), delivery.getSealedSharesCount()));
    }
    List<Header> headers =
        SiteHeader.verifyAll(delivery.getHeadersList(), spec, roster, this::isDelivered);
    for (int index = 0; index < headers.size(); index++) {
      Header header = headers.get(index);
      SiteHeader.verifyShare(header, holderIndex, delivery.getSealedShares(index));
      DeliveredHeader earlier = deliveredHeaders.get(header.getSiteId());
      if (earlier != null
          && !earlier.document().getBody().equals(delivery.getHeaders(index).getBody())) {
        throw new RefusedException(
            Reason.CONFLICTING_HEADER,
            "another header of " + header.getSiteId() + " was delivered in round " + round);
      }
    }
    openNewShares(spec, delivery, headers);
    boundSpec = spec;

    ShareDeliveryReply.Builder reply = ShareDeliveryReply.newBuilder();
    for (Header header : headers) {
      DeliveredHeader delivered = deliveredHeaders.get(header.getSiteId());
      if (delivered != null && !delivered.openable()) {
        reply.addUnopenableSites(header.getSiteId());
      }
    }
    return reply.build();
  }

  ByteString expandManifest(Manifest abbreviated, ByteString fullHash) {
    // Each is used once, which bounds the result.
    Map<String, DeliveredHeader> unusedHeaders = new HashMap<>(deliveredHeaders);
    Manifest.Builder manifest = Manifest.newBuilder().setSpec(abbreviated.getSpec());
    for (ManifestRegion region : abbreviated.getRegionsList()) {
      ManifestRegion.Builder expanded =
          manifest.addRegionsBuilder().setRegionId(region.getRegionId());
      for (Header header : SiteHeader.parseAll(region.getHeadersList())) {
        DeliveredHeader delivered = unusedHeaders.remove(header.getSiteId());
        if (delivered != null) {
          expanded.addHeaders(delivered.document());
        }
      }
    }
    ByteString bytes = manifest.build().toByteString();
    if (!Hashes.compute(bytes).equals(fullHash)) {
      throw new RefusedException(
          Reason.MISSING_SHARES, "the delivered headers do not give the manifest's full_hash");
    }
    return bytes;
  }

  Signed approve(ByteString manifestBytes) {
    if (decision != null) {
      return getDecision(Hashes.compute(manifestBytes)).approval();
    }
    RoundManifest manifest = RoundManifest.verify(manifestBytes, roster, this::isDelivered);
    RoundSpec spec = manifest.getSpec();
    getHolderIndex(spec);
    // A scalar loop: this runs once a round, and the Vector API takes 0.3 s before it is compiled.
    long[] sum = new long[Ring.DEGREE];
    for (int index = 0; index < manifest.getHeaders().size(); index++) {
      String siteId = manifest.getHeaders().get(index).getSiteId();
      int[] share = getShare(siteId, manifest.getSignedHeaders().get(index));
      for (int position = 0; position < sum.length; position++) {
        sum[position] += share[position];
      }
    }
    Signed approval = ManifestApprovals.sign(identity, manifest.getHash());
    ShareSum.Builder shareSum = ShareSum.newBuilder();
    Arrays.stream(sum)
        .forEach(value -> shareSum.addValues((int) (value % spec.getModulus().getValue())));
    decision = new Decision(spec, manifestBytes, manifest.getHash(), approval, shareSum.build());
    eraseKeyAndShares();
    return approval;
  }

  ByteString getApprovedManifest(ByteString manifestHash) {
    return getDecision(manifestHash).manifest();
  }

  ShareSum unmask(ByteString manifestHash, Approvals approvals) {
    Decision approved = getDecision(manifestHash);
    ManifestApprovals.verify(approvals, manifestHash, approved.spec());
    unmasked = true;
    return approved.sum();
  }

  /** Zeroes the shares. The private key can only be left to the garbage collector. */
  void eraseKeyAndShares() {
    shares.values().forEach(share -> Arrays.fill(share, 0));
    shares.clear();
    keyPair = null;
  }

  private void openNewShares(RoundSpec spec, ShareDelivery delivery, List<Header> headers) {
    int[] newIndexes =
        IntStream.range(0, headers.size())
            .filter(index -> !deliveredHeaders.containsKey(headers.get(index).getSiteId()))
            .toArray();
    if (newIndexes.length == 0) {
      return;
    }
    ShareSealing.KeyPair key = keyPair;
    if (key == null) {
      throw new RefusedException(
          Reason.ROUND_CLOSED, "the key of round " + round + " was erased at approval");
    }
    var openedShares =
        IntStream.of(newIndexes)
            .parallel()
            .mapToObj(
                index ->
                    ShareSealing.open(
                        spec, headers.get(index).getSiteId(), key, delivery.getSealedShares(index)))
            .toList();
    for (int position = 0; position < newIndexes.length; position++) {
      int index = newIndexes[position];
      String siteId = headers.get(index).getSiteId();
      var share = openedShares.get(position);
      deliveredHeaders.put(
          siteId, new DeliveredHeader(delivery.getHeaders(index), share.isPresent()));
      share.ifPresent(values -> shares.put(siteId, values));
    }
  }

  boolean hasSpec() {
    return boundSpec != null;
  }

  /** Returns whether {@code latest} arrived between this key's creation and its round's opening. */
  boolean predatesRoster(Roster latest) {
    return !hasSpec() && roster.getVersion() < latest.getVersion();
  }

  /** Returns this key's index in the spec, or refuses a spec that the key does not serve. */
  private int getHolderIndex(RoundSpec spec) {
    // The signed document also fixes the holder and the round.
    int index = spec.getMessage().getRoundKeysList().indexOf(keyDocument);
    if (index < 0) {
      throw new RefusedException(
          Reason.UNKNOWN_ROUND_KEY,
          "the spec of round %d does not name the key that %s holds for round %d"
              .formatted(spec.getRound(), identity.getId(), round));
    }
    if (boundSpec != null && !boundSpec.getHash().equals(spec.getHash())) {
      throw new RefusedException(
          Reason.INVALID_SPEC, "the key of round " + round + " already serves another spec");
    }
    return index;
  }

  private boolean isDelivered(Signed document) {
    DeliveredHeader delivered = deliveredHeaders.get(SiteHeader.parse(document).getSiteId());
    return delivered != null && delivered.document().equals(document);
  }

  private int[] getShare(String siteId, Signed document) {
    DeliveredHeader delivered = deliveredHeaders.get(siteId);
    if (delivered == null || !delivered.document().getBody().equals(document.getBody())) {
      throw new RefusedException(
          Reason.MISSING_SHARES, "no share was delivered for the listed header of " + siteId);
    }
    int[] share = shares.get(siteId);
    if (share == null) {
      throw new RefusedException(
          Reason.INVALID_SHARES, "the share of " + siteId + " cannot be opened");
    }
    return share;
  }

  private Decision getDecision(ByteString manifestHash) {
    if (decision == null) {
      throw new RefusedException(
          Reason.NOT_FOUND, identity.getId() + " has approved no manifest in round " + round);
    }
    if (!decision.manifestHash().equals(manifestHash)) {
      throw new RefusedException(
          Reason.CONFLICTING_MANIFEST,
          "%s approved manifest %s in round %d"
              .formatted(identity.getId(), Hashes.toHex(decision.manifestHash()), round));
    }
    return decision;
  }
}
