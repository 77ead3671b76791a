package org.nareva.config;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;

/** An unusable configuration, roster or key file. The message is one line for the operator. */
public final class ConfigException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message);
  }

  public ConfigException(String message, Throwable cause) {
    super(message, cause);
  }

  @FormatMethod
  public static void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new ConfigException(String.format(Locale.ROOT, format, arguments));
    }
  }
}
