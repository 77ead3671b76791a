package org.nareva.model;

/** Computes one site's update. The caller clips it and adds noise. */
@FunctionalInterface
public interface Trainer {
  /**
   * Returns the trained weights minus {@code model}, in a new array of the same length. Does not
   * modify {@code model}, and throws if the thread is interrupted.
   */
  float[] computeUpdate(float[] model, long round) throws Exception;
}
