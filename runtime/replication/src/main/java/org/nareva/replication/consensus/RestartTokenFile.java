package org.nareva.replication.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.stream.Stream;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/** A replica's copy of its {@link RestartTokens token}, with a hash of the stopped Raft files. */
record RestartTokenFile(Path raftDirectory) {
  void writeToken(long token) throws IOException {
    DurableFiles.write(getFile(), encodeToken(token));
  }

  /** Deletes the file. Returns its token, unless a Raft file has changed since the stop. */
  long takeToken() throws IOException {
    if (Files.notExists(getFile())) {
      return RestartTokens.NO_TOKEN;
    }
    byte[] content = Files.readAllBytes(getFile());
    Files.delete(getFile());
    long token = ByteBuffer.wrap(Arrays.copyOf(content, Long.BYTES)).getLong();
    return Arrays.equals(content, encodeToken(token)) ? token : RestartTokens.NO_TOKEN;
  }

  private byte[] encodeToken(long token) throws IOException {
    MessageDigest digest = BlobId.createDigest();
    try (Stream<Path> paths = Files.walk(raftDirectory, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : paths.filter(RestartTokenFile::isDataFile).sorted().toList()) {
        String line = BlobId.compute(file).hash() + " " + raftDirectory.relativize(file) + "\n";
        digest.update(line.getBytes(UTF_8));
      }
    }
    byte[] hash = digest.digest();
    return ByteBuffer.allocate(Long.BYTES + hash.length).putLong(token).put(hash).array();
  }

  /** Ratis deletes its lock file when the JVM exits, after the token is written. */
  private static boolean isDataFile(Path path) {
    return Files.isRegularFile(path) && !path.endsWith("in_use.lock");
  }

  private Path getFile() {
    return raftDirectory.resolveSibling("restart-token");
  }
}
