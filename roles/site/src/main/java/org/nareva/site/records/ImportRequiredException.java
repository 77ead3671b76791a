package org.nareva.site.records;

import java.io.IOException;

/** The site has no records that it may use, until a person runs {@code records import}. */
public final class ImportRequiredException extends IOException {
  private static final long serialVersionUID = 1;

  ImportRequiredException(String cause) {
    super(cause + "; run 'nareva records import' with the current export");
  }
}
