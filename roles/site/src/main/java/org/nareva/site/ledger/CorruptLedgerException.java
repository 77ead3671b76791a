package org.nareva.site.ledger;

import java.io.IOException;
import java.nio.file.Path;

/** A ledger file failed verification, so the spend that it shows could be too small. */
final class CorruptLedgerException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptLedgerException(Path file, String problem) {
    super(
        "%s is corrupt: %s. Move only that file out of the data directory and start the site, which recovers its spend"
            .formatted(file, problem));
  }
}
