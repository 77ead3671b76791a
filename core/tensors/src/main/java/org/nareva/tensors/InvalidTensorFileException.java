package org.nareva.tensors;

import java.io.IOException;
import java.nio.file.Path;

/** A file is not valid safetensors, or lacks a required tensor. Retrying does not help. */
public final class InvalidTensorFileException extends IOException {
  private static final long serialVersionUID = 1;

  public InvalidTensorFileException(String detail) {
    super("invalid safetensors file: " + detail);
  }

  public InvalidTensorFileException(Path file, InvalidTensorFileException cause) {
    super(file + ": " + cause.getMessage(), cause);
  }
}
