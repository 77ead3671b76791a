package org.nareva.simulation;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SiteShares;

/** An uploaded file, in memory: a masked vector and the sealed shares of its sites. */
@SuppressWarnings("ArrayRecordComponent")
record Payload(BlobRef reference, int[] vector, List<SiteShares> shares) {
  static Payload create(RoundSpec spec, int[] vector, List<SiteShares> shares) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PayloadFormat.write(
          output,
          spec,
          PayloadKind.fromSiteCount(shares.size()),
          vector,
          ShareBundle.newBuilder().addAllSites(shares).build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    BlobRef.Builder reference =
        BlobRef.newBuilder().setHash(Hashes.compute(output.toByteArray())).setSize(output.size());
    return new Payload(reference.build(), vector, shares);
  }

  /** Returns the delivery for the holder at {@code keyIndex} of the spec. */
  static ShareDelivery createDelivery(
      RoundSpec spec, int keyIndex, List<Signed> headers, List<SiteShares> shares) {
    return ShareDelivery.newBuilder()
        .setSpec(spec.getBytes())
        .addAllHeaders(headers)
        .addAllSealedShares(shares.stream().map(site -> site.getSealedShares(keyIndex)).toList())
        .build();
  }
}
