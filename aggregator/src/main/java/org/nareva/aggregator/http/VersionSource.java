package org.nareva.aggregator.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.util.OptionalLong;
import org.nareva.protocol.v1.BlobRef;

/** Where a replica reads saved versions. Failures are typed {@code RefusedException}s. */
public interface VersionSource {
  /** Returns a serialized {@code Version}. Without a number it is the latest, linearizably. */
  ByteString getVersion(OptionalLong number) throws InterruptedException;

  /** Copies one file of a saved version to {@code output}. */
  void copyArtifact(BlobRef artifact, OutputStream output) throws IOException, InterruptedException;
}
