package org.nareva.site.training;

import java.io.IOException;

/** A trainer's input could not be written, so no record was read and the site may decline. */
public final class TrainerSetupException extends IOException {
  private static final long serialVersionUID = 1;

  public TrainerSetupException(IOException cause) {
    super("cannot write the trainer's input: " + cause, cause);
  }
}
