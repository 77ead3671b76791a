package org.nareva.aggregator.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.config.ConfigException;
import org.nareva.config.Roster;
import org.nareva.documents.VersionSignatures;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.Reason;

/** Verifies the signed head of a chain against the root-signed roster that it names. */
public final class ChainHeads {
  static final int MAX_ROSTER_SIZE = 4 << 20;

  private ChainHeads() {}

  /** Returns the roster of a valid head. It is downloaded from {@code source} if necessary. */
  static Roster verifyHead(LocalReplica replica, ChainHead head, GroupClient source)
      throws IOException, InterruptedException {
    return verifySignatures(head, fetchRoster(replica, head.getRoster(), source));
  }

  /** Returns the roster of a valid head. This replica's group must store the roster's file. */
  public static Roster verifyStoredHead(LocalReplica replica, ChainHead head) throws IOException {
    return verifySignatures(head, readRoster(replica, head.getRoster()));
  }

  /** Returns the verified roster in {@code file}, downloaded from {@code source} if necessary. */
  static Roster fetchRoster(LocalReplica replica, BlobRef file, GroupClient source)
      throws IOException, InterruptedException {
    if (file.getSize() > MAX_ROSTER_SIZE) {
      throw new RefusedException(Reason.MALFORMED, "a roster has " + file.getSize() + " bytes");
    }
    if (replica.applied.isPublished(Blobs.toId(file))) {
      return readRoster(replica, file);
    }
    ByteString.Output content = ByteString.newOutput();
    source.downloadForRound(file, Channels.newChannel(content)::write, Witnesses.CALL_TIMEOUT);
    if (!Hashes.compute(content.toByteString()).equals(file.getHash())) {
      throw new IOException("the downloaded roster does not have the expected hash");
    }
    return verifyRoster(replica, content.toByteString());
  }

  static Roster readRoster(LocalReplica replica, BlobRef file) throws IOException {
    byte[] content = Files.readAllBytes(replica.getPayloads().getVerified(Blobs.toId(file)));
    return verifyRoster(replica, ByteString.copyFrom(content));
  }

  private static Roster verifyRoster(LocalReplica replica, ByteString rosterFile) {
    Roster roster;
    try {
      roster = replica.config.verifyRoster(rosterFile);
    } catch (ConfigException e) {
      throw new RefusedException(Reason.INVALID_SIGNATURE, String.valueOf(e.getMessage()));
    }
    if (!roster.getFederation().equals(replica.getRoster().getFederation())) {
      throw new RefusedException(Reason.INVALID_SIGNATURE, "the roster is of another federation");
    }
    return roster;
  }

  private static Roster verifySignatures(ChainHead head, Roster roster) {
    if (roster.getVersion() != head.getVersion().getRosterVersion()) {
      throw new RefusedException(
          Reason.MALFORMED, "the head's roster_version is not " + roster.getVersion());
    }
    VersionSignatures.verify(head.getVersion(), roster);
    return roster;
  }
}
