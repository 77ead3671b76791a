package org.nareva.site.training;

import java.io.IOException;

/** A run failed before the trainer's command started. No record was read, so it costs nothing. */
public final class TrainerSetupException extends IOException {
  private static final long serialVersionUID = 1;

  public TrainerSetupException(IOException cause) {
    super("cannot start the trainer: " + cause, cause);
  }
}
