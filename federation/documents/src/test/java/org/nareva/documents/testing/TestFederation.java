package org.nareva.documents.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Identity;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundKeys;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.ShareSealing;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.Unmasking;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.masking.Vectors;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Release;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SiteShares;
import org.nareva.tensors.IntSource;

/** A provisioned federation, and the documents that its honest members would create. */
public final class TestFederation {
  public static final ByteString MODEL_HASH = Hashes.compute(new byte[] {1});

  private final FederationDirectory directory;
  private final Map<String, NodeConfig> nodes = new ConcurrentHashMap<>();

  /** One site's release, rounding errors included, with the secrets that a real site discards. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Contribution(
      Signed document, SiteShares shares, int[] release, int[] key, int[] masked, byte[] payload) {
    public Header getHeader() {
      return SiteHeader.parse(document);
    }
  }

  public TestFederation(Path path, int dimension, int minSites, List<Integer> regionSizes) {
    this(
        path,
        Settings.create(dimension, new Budget(8, 1e-6, 5), minSites, Schedule.DEFAULT),
        regionSizes);
  }

  public TestFederation(Path path, Settings settings, List<Integer> regionSizes) {
    directory = Provisioner.create(FederationFile.createLocal(settings, regionSizes, 1, 1), path);
  }

  public NodeConfig getNode(String id) {
    return nodes.computeIfAbsent(id, directory::loadNode);
  }

  public Identity getIdentity(String id) {
    return getNode(id).getIdentity();
  }

  public Identity getHolder(int index) {
    return getIdentity("keyholder-" + index);
  }

  public Roster getRoster() {
    return getNode("national-0").getRoster();
  }

  public static Keystream createRandom(String label) {
    return Keystream.fromSeed(new byte[32], label);
  }

  public static ShareSealing.KeyPair createKeyPair(int holderIndex, long round) {
    return ShareSealing.generateKeyPair(createRandom("holder " + holderIndex + " " + round));
  }

  public Signed createRoundKey(int holderIndex, long round) {
    ByteString publicKey = createKeyPair(holderIndex, round).getPublicKey();
    return RoundKeys.sign(getHolder(holderIndex), getRoster(), round, publicKey);
  }

  public List<Signed> createRoundKeys(long round) {
    return IntStream.range(0, 7).mapToObj(index -> createRoundKey(index, round)).toList();
  }

  /** Creates the spec of a round in which every site checked in. */
  public RoundSpec createSpec(long round, ByteString modelHash, List<Signed> roundKeys) {
    Roster roster = getRoster();
    return RoundSpec.verify(
        RoundSpec.create(roster, round, modelHash, roster.getSites().size(), roundKeys), roster);
  }

  /** Creates a contribution for each site, in roster order. */
  public List<Contribution> createContributions(RoundSpec spec) {
    return getRoster().getSites().parallelStream()
        .map(site -> createContribution(spec, site.id(), 0))
        .toList();
  }

  public Contribution createContribution(RoundSpec spec, String siteId, int seed) {
    Keystream random = createRandom(siteId + " " + seed + " " + Hashes.toHex(spec.getHash()));
    float[] update = new float[spec.getCalibration().dimension()];
    update[random.nextInt(update.length)] = 1;
    int[] release = Release.create(update, 1, 1, spec.getCalibration(), random);
    Mask mask = spec.createMask();
    var sharedKey = ShareSealing.createSharedKey(spec, siteId, random);
    int[] key = sharedKey.key();
    int[] masked = release.clone();
    mask.apply(masked, key);
    spec.createPacking(PayloadKind.SITE)
        .roundAndPack(
            masked, masked.length, release, ByteBuffer.allocate(Integer.BYTES * masked.length));
    List<ByteString> sealedShares = sharedKey.sealedShares();
    SiteShares shares =
        SiteShares.newBuilder().setSiteId(siteId).addAllSealedShares(sealedShares).build();
    byte[] payload = createPayload(spec, masked, List.of(shares));
    Header header =
        Header.newBuilder()
            .setFederation(getRoster().getFederation())
            .setSpecHash(spec.getHash())
            .setSiteId(siteId)
            .setRound(spec.getRound())
            .setPayload(
                BlobRef.newBuilder().setHash(Hashes.compute(payload)).setSize(payload.length))
            .addAllShareHashes(sealedShares.stream().map(Hashes::compute).toList())
            .setCost(spec.getCost())
            .setTotalSpent(spec.getCost())
            .addAllFingerprint(
                IntStream.of(spec.createFingerprint().compute(masked)).boxed().toList())
            .build();
    return new Contribution(signHeader(header), shares, release, key, masked, payload);
  }

  /** Signs as the site that the header names. */
  public Signed signHeader(Header header) {
    return SiteHeader.sign(getIdentity(header.getSiteId()), header);
  }

  public static byte[] createPayload(RoundSpec spec, int[] residues, List<SiteShares> shares) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PayloadFormat.write(
          output,
          spec,
          PayloadKind.fromSiteCount(shares.size()),
          residues,
          ShareBundle.newBuilder().addAllSites(shares).build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** Groups headers by the region that their site id starts with, and validates nothing. */
  public static ByteString createManifest(ByteString spec, List<Signed> documents) {
    Map<String, ManifestRegion.Builder> regions = new LinkedHashMap<>();
    for (Signed document : documents) {
      String regionId = SiteHeader.parse(document).getSiteId().replaceFirst("-site-.*", "");
      regions
          .computeIfAbsent(regionId, id -> ManifestRegion.newBuilder().setRegionId(id))
          .addHeaders(document);
    }
    Manifest.Builder manifest = Manifest.newBuilder().setSpec(spec);
    regions.values().forEach(manifest::addRegions);
    return manifest.build().toByteString();
  }

  public static List<Signed> getDocuments(List<Contribution> contributions) {
    return contributions.stream().map(Contribution::document).toList();
  }

  public static List<Header> getHeaders(List<Contribution> contributions) {
    return contributions.stream().map(Contribution::getHeader).toList();
  }

  public static int[] sumMasked(RoundSpec spec, List<Contribution> contributions) {
    int[] sum = new int[spec.getPaddedLength()];
    contributions.forEach(c -> Vectors.add(spec.getModulus(), sum, 0, c.masked(), 0, sum.length));
    return sum;
  }

  public static int[] sumReleases(List<Contribution> contributions) {
    return IntStream.range(0, contributions.getFirst().release().length)
        .map(index -> contributions.stream().mapToInt(c -> c.release()[index]).sum())
        .toArray();
  }

  /** Returns the first key sum that unmasks {@code maskedTotal}, and fills {@code aggregate}. */
  public static Optional<int[]> unmaskTotal(
      int[] maskedTotal,
      Map<Integer, int[]> shareSums,
      RoundSpec spec,
      List<Header> headers,
      int[] aggregate)
      throws IOException {
    Unmasking.AggregateReader reader = values -> values.read(0, aggregate, 0, aggregate.length);
    for (int[] keySum : Unmasking.interpolateKeySums(shareSums, spec)) {
      if (Unmasking.removeMask(IntSource.wrap(maskedTotal), keySum, spec, headers, reader)) {
        return Optional.of(keySum);
      }
    }
    return Optional.empty();
  }

  public static void assertRefused(Reason expected, ThrowingCallable call) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(call)
        .satisfies(e -> assertThat(e.getReason()).as(e.getMessage()).isEqualTo(expected));
  }
}
