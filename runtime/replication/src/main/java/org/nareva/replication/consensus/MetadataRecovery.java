package org.nareva.replication.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.nareva.storage.DurableFiles;

/**
 * Repairs the files that Ratis empties on a full disk and then cannot start from. Its {@code
 * AtomicFileOutputStream} renames the temporary file over the old one even if the write failed.
 */
final class MetadataRecovery {
  private MetadataRecovery() {}

  /**
   * Reads every file under {@code path}. Ratis ignores a failed read of its snapshots, its voters
   * or a file's attributes, and would start and write as if those were absent.
   */
  static void requireReadable(Path path) throws IOException {
    boolean isDirectory;
    try {
      isDirectory = Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
      if (!isDirectory) {
        try (InputStream input = Files.newInputStream(path)) {
          input.transferTo(OutputStream.nullOutputStream());
        }
      }
    } catch (IOException e) {
      throw new IOException("cannot read " + path + ": " + e, e);
    }
    for (String name : isDirectory ? DurableFiles.listNames(path) : List.<String>of()) {
      requireReadable(path.resolve(name));
    }
  }

  /** Runs before Ratis opens {@code raftDirectory}. */
  static void repairEmptyFiles(Path raftDirectory, String selfId) throws IOException {
    for (Path group : LogRecovery.listFiles(raftDirectory, "*")) {
      if (!Files.isDirectory(group.resolve("current"))) {
        continue;
      }
      // Ratis would refuse to start if the listed replicas have changed since it wrote this file.
      Files.deleteIfExists(group.resolve("current/raft-meta.bootstrap"));
      // The voters then come from the log's last configuration entry, or else are the listed ones.
      Path voters = group.resolve("current/raft-meta.conf");
      if (isEmptyFile(voters)) {
        Files.delete(voters);
      }
      Path termAndVote = group.resolve("current/raft-meta");
      if (isEmptyFile(termAndVote)) {
        writeTermAndVote(termAndVote, findLastTerm(group), selfId);
      }
    }
  }

  /**
   * Returns to the term of the last entry, with the vote of that term used up. A later term or vote
   * is forgotten, which is a rollback that the fence covers. The log is kept, so nothing is lost
   * even if the disks of all replicas were full together.
   */
  private static void writeTermAndVote(Path file, long term, String selfId) throws IOException {
    Properties properties = new Properties();
    properties.setProperty("term", Long.toString(term));
    properties.setProperty("votedFor", selfId);
    StringWriter text = new StringWriter();
    properties.store(text, null);
    DurableFiles.write(file, text.toString().getBytes(UTF_8));
  }

  private static long findLastTerm(Path group) throws IOException {
    AtomicLong term = new AtomicLong();
    for (LogSegmentPath segment : LogRecovery.listSegments(group)) {
      SegmentContent.readFile(segment)
          .entries()
          .forEach(entry -> term.accumulateAndGet(entry.getTerm(), Math::max));
    }
    for (Path file : listSnapshotFiles(group)) {
      Matcher name =
          SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.getFileName().toString());
      if (name.matches()) {
        term.accumulateAndGet(Long.parseLong(name.group(1)), Math::max);
      }
    }
    return term.get();
  }

  /** An interrupted installation leaves the snapshots in a renamed directory. */
  static List<Path> listSnapshotFiles(Path group) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path directory : LogRecovery.listFiles(group, "sm*")) {
      files.addAll(LogRecovery.listFiles(directory, "*"));
    }
    return files;
  }

  private static boolean isEmptyFile(Path file) throws IOException {
    return Files.isRegularFile(file) && Files.size(file) == 0;
  }
}
