package org.nareva.protocol;

import java.io.IOException;
import java.io.OutputStream;

/** Writes a version's two model files. The national tier stores them; an auditor hashes them. */
@FunctionalInterface
public interface ModelWriter {
  void writeTo(OutputStream weights, OutputStream optimizerState) throws IOException;
}
