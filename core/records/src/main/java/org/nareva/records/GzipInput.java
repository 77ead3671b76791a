package org.nareva.records;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * The content of all members of a gzip file. The JDK's decoder would take an incomplete header
 * after a member for the end of the file.
 */
public final class GzipInput extends ProxyInputStream {
  private final Path path;

  public GzipInput(Path path, InputStream compressed) throws IOException {
    super(openDecoder(path, compressed));
    this.path = path;
  }

  @Override
  protected void handleIOException(IOException cause) throws IOException {
    throw createError(path, cause);
  }

  private static InputStream openDecoder(Path path, InputStream compressed) throws IOException {
    try {
      return GzipCompressorInputStream.builder()
          .setInputStream(compressed)
          .setDecompressConcatenated(true)
          .get();
    } catch (IOException e) {
      throw createError(path, e);
    }
  }

  private static InvalidRecordsException createError(Path path, IOException cause) {
    return new InvalidRecordsException(
        path,
        "the gzip file is incomplete or damaged: "
            + (cause instanceof EOFException ? "it ends within a member" : cause.getMessage()));
  }
}
