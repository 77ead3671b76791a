package org.nareva.protocol;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The release that this process runs. */
public final class SoftwareVersion {
  /** The project's version in {@code pom.xml}. */
  public static final String CURRENT = readVersion();

  private SoftwareVersion() {}

  private static String readVersion() {
    try {
      var resource = Resources.getResource(SoftwareVersion.class, "version.txt");
      return Resources.toString(resource, StandardCharsets.UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
