package org.nareva.replication;

import java.io.IOException;

/** The bytes written do not match the payload's hash or size. They have been deleted. */
public final class CorruptPayloadException extends IOException {
  private static final long serialVersionUID = 1L;

  public CorruptPayloadException(String message) {
    super(message);
  }
}
