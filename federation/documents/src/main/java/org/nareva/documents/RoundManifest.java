package org.nareva.documents;

import static org.nareva.documents.Documents.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.nareva.config.Roster;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.ManifestRegion;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

/**
 * A verified manifest: signed headers of distinct sites for one spec, 8 or more in each listed
 * region, and at least the floor in all. Immutable.
 */
public final class RoundManifest {
  private final ByteString hash;
  private final Manifest message;
  private final RoundSpec spec;
  private final List<Signed> signedHeaders;
  private final List<Header> headers;

  private RoundManifest(
      ByteString hash,
      Manifest message,
      RoundSpec spec,
      List<Signed> signedHeaders,
      List<Header> headers) {
    this.hash = hash;
    this.message = message;
    this.spec = spec;
    this.signedHeaders = List.copyOf(signedHeaders);
    this.headers = List.copyOf(headers);
  }

  public static RoundManifest verify(ByteString manifest, Roster roster) {
    return verify(manifest, roster, document -> false);
  }

  /**
   * Verifies a manifest.
   *
   * @param isVerified selects header documents whose signature the caller has already verified;
   *     every other check still applies to them
   */
  public static RoundManifest verify(
      ByteString manifest, Roster roster, Predicate<Signed> isVerified) {
    long maxSize =
        RoundSpec.MAX_SIZE
            + (long) roster.getSites().size()
                * (Documents.MAX_SIGNED_SIZE + RoundSpec.FIELD_OVERHEAD);
    Manifest message = Documents.parse(Manifest.parser(), manifest, maxSize, "manifest");
    RoundSpec spec = RoundSpec.verify(message.getSpec(), roster);

    Set<String> siteIds = new HashSet<>();
    Set<String> regionIds = new HashSet<>();
    List<Signed> documents = new ArrayList<>();
    List<Header> headers = new ArrayList<>();
    for (ManifestRegion region : message.getRegionsList()) {
      String regionId = region.getRegionId();
      headers.addAll(
          SiteHeader.parseRegion(regionId, region.getHeadersList(), spec, roster, siteIds));
      documents.addAll(region.getHeadersList());
      require(
          regionIds.add(regionId), Reason.DUPLICATE_SITE, "region %s is listed twice", regionId);
    }
    require(
        headers.size() >= spec.getCalibration().floor(),
        Reason.BELOW_FLOOR,
        "the manifest lists %d sites; the floor is %d",
        headers.size(),
        spec.getCalibration().floor());
    SiteHeader.verifySignatures(documents, headers, roster, isVerified);
    return new RoundManifest(Hashes.compute(manifest), message, spec, documents, headers);
  }

  /** Reduces each header to its site id, for a key holder that has the headers. */
  public static ByteString abbreviate(ByteString manifest) {
    Manifest.Builder abbreviated =
        Documents.parse(Manifest.parser(), manifest, manifest.size(), "manifest").toBuilder();
    for (ManifestRegion.Builder region : abbreviated.getRegionsBuilderList()) {
      for (int index = 0; index < region.getHeadersCount(); index++) {
        String siteId = SiteHeader.parse(region.getHeaders(index)).getSiteId();
        region.setHeaders(
            index,
            Signed.newBuilder()
                .setBody(Header.newBuilder().setSiteId(siteId).build().toByteString()));
      }
    }
    return abbreviated.build().toByteString();
  }

  public ByteString getHash() {
    return hash;
  }

  public Manifest getMessage() {
    return message;
  }

  public RoundSpec getSpec() {
    return spec;
  }

  /** Returns the headers of all regions, in manifest order. */
  public List<Header> getHeaders() {
    return headers;
  }

  /** Returns the documents of {@link #getHeaders}, in the same order. */
  public List<Signed> getSignedHeaders() {
    return signedHeaders;
  }
}
