package org.nareva.aggregator.versions;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.nareva.client.Blobs;
import org.nareva.documents.PackedAggregate;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.Unmasking;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Header;
import org.nareva.replication.Payloads;
import org.nareva.storage.BlobId;
import org.nareva.tensors.IntSource;

/** A round's packed aggregate in the payload store. {@code values} decodes that {@code file}. */
public record StoredAggregate(BlobRef file, IntSource values) {
  /** Makes the store discard its temporary file. */
  private static final class NormExceededException extends IOException {
    private static final long serialVersionUID = 1;
  }

  /**
   * Unmasks, packs, hashes and writes {@code maskedTotal} in one pass. Stores nothing, and returns
   * empty, if the result fails the norm check.
   *
   * @see Unmasking#removeMask
   */
  static Optional<StoredAggregate> unmaskTotal(
      Payloads payloads, IntSource maskedTotal, int[] keySum, RoundSpec spec, List<Header> headers)
      throws IOException {
    var index = new AtomicReference<PackedAggregate.Index>();
    BlobId id;
    try {
      id =
          payloads.put(
              output -> {
                Unmasking.AggregateReader packer =
                    values -> index.set(PackedAggregate.write(output, spec, values));
                if (!Unmasking.removeMask(maskedTotal, keySum, spec, headers, packer)) {
                  throw new NormExceededException();
                }
              });
    } catch (NormExceededException _) {
      return Optional.empty();
    }
    IntSource values = Objects.requireNonNull(index.get()).openValues(payloads.getFile(id));
    return Optional.of(new StoredAggregate(Blobs.toRef(id), values));
  }
}
