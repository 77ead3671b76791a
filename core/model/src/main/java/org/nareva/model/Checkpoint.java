package org.nareva.model;

import org.nareva.tensors.FloatTensors;

/** A version's two model files. The national tier stores them; an auditor hashes them. */
public record Checkpoint(FloatTensors weights, FloatTensors optimizerState) {
  public Checkpoint withDescription(ModelDescription description) {
    return new Checkpoint(description.attachTo(weights), optimizerState);
  }
}
