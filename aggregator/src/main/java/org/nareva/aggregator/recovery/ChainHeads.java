package org.nareva.aggregator.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.VersionSignatures;
import org.nareva.protocol.config.ConfigException;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.Reason;

/** Verifies the signed head of a chain against the root-signed roster that it names. */
public final class ChainHeads {
  private static final int MAX_ROSTER_SIZE = 4 << 20;

  private ChainHeads() {}

  /** Returns the roster of a valid head. It is downloaded from {@code source} if necessary. */
  static Roster verifyHead(LocalReplica replica, ChainHead head, GroupClient source)
      throws IOException, InterruptedException {
    BlobRef file = head.getRoster();
    if (file.getSize() > MAX_ROSTER_SIZE) {
      throw new RefusedException(Reason.MALFORMED, "a roster has " + file.getSize() + " bytes");
    }
    if (replica.applied.isPublished(Blobs.toId(file))) {
      return verifyStoredHead(replica, head);
    }
    ByteString.Output content = ByteString.newOutput();
    source.downloadForRound(file, Channels.newChannel(content)::write, Witnesses.CALL_TIMEOUT);
    if (!Hashes.compute(content.toByteString()).equals(file.getHash())) {
      throw new IOException("the downloaded roster does not have the expected hash");
    }
    return verifySignatures(replica, head, content.toByteString());
  }

  /** Returns the roster of a valid head. This replica's group must store the roster's file. */
  public static Roster verifyStoredHead(LocalReplica replica, ChainHead head) throws IOException {
    byte[] content =
        Files.readAllBytes(replica.getPayloads().getVerified(Blobs.toId(head.getRoster())));
    return verifySignatures(replica, head, ByteString.copyFrom(content));
  }

  private static Roster verifySignatures(
      LocalReplica replica, ChainHead head, ByteString rosterFile) {
    Roster roster;
    try {
      roster = replica.config.verifyRoster(rosterFile);
    } catch (ConfigException e) {
      throw new RefusedException(Reason.INVALID_SIGNATURE, String.valueOf(e.getMessage()));
    }
    if (!roster.getFederation().equals(replica.getRoster().getFederation())) {
      throw new RefusedException(Reason.INVALID_SIGNATURE, "the roster is of another federation");
    }
    if (roster.getVersion() != head.getVersion().getRosterVersion()) {
      throw new RefusedException(
          Reason.MALFORMED, "the head's roster_version is not " + roster.getVersion());
    }
    VersionSignatures.verify(head.getVersion(), roster);
    return roster;
  }
}
