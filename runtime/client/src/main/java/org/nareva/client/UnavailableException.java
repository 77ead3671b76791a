package org.nareva.client;

import java.io.Serial;
import org.jspecify.annotations.Nullable;

/** No replica gave an answer within the timeout. The outcome of a write is unknown. */
public final class UnavailableException extends RuntimeException {
  @Serial private static final long serialVersionUID = 1L;

  public UnavailableException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
