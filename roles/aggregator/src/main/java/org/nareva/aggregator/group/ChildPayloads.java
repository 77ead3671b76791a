package org.nareva.aggregator.group;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.nareva.aggregator.state.Combinations;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.client.Blobs;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.replication.Payloads;
import org.nareva.replication.WorkMonitor;
import org.nareva.storage.BlobId;

/** Reads the stored payloads of a round's children, and repairs a damaged one. Thread-safe. */
public final class ChildPayloads {
  /** Reads a payload's file, and throws a {@link RefusedException} if its content is wrong. */
  @FunctionalInterface
  public interface PayloadReader<T> {
    T read(Path file) throws IOException;
  }

  private final Payloads payloads;
  private final WorkMonitor work;

  ChildPayloads(Payloads payloads, WorkMonitor work) {
    this.payloads = payloads;
    this.work = work;
  }

  /** Without {@code rehash}, the caller must check the content; see {@link Payloads#getFile}. */
  private <T> T readPayload(Child child, boolean rehash, PayloadReader<T> reader)
      throws IOException {
    BlobId id = Blobs.toId(Rounds.getStoredFile(child));
    Path file = rehash ? payloads.getVerified(id) : payloads.getFile(id);
    try (var _ = work.startOperation(id.size())) {
      return reader.read(file);
    }
  }

  /** If {@code reader} fails, runs it again on a file that has just matched the payload's hash. */
  public <T> T readOrRepairPayload(Child child, PayloadReader<T> reader) throws IOException {
    try {
      return readPayload(child, /* rehash= */ false, reader);
    } catch (RefusedException | IOException _) {
      return readPayload(child, /* rehash= */ true, reader);
    }
  }

  /** Returns the shares of an accepted child, checked against their signed hashes. */
  public ShareBundle readShares(Child child, RoundSpec spec) throws IOException {
    List<Header> headers = SiteHeader.parseAll(child.getOffer().getHeadersList());
    return readOrRepairPayload(
        child,
        file -> {
          ShareBundle shares =
              child.hasCombination()
                  ? PayloadFormat.readShares(
                      file, child.getSharesOffset(), Combinations.getSharesSize(child, spec))
                  : PayloadFormat.readShares(file, spec, headers.size());
          PayloadFormat.verifyShares(shares, spec, headers);
          return shares;
        });
  }
}
