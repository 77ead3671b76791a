package org.nareva.site.training;

import java.io.IOException;

/** A trainer's trial was too slow for a round. It may pass once the machine is less busy. */
public final class SlowTrialException extends IOException {
  private static final long serialVersionUID = 1;

  SlowTrialException(String message) {
    super(message);
  }
}
