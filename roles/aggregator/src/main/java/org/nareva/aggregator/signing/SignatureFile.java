package org.nareva.aggregator.signing;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.SignedVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Caches a majority's signatures of each served record, so that a replica serves it without its
 * peers. Each number has a slot with a checksum, and each signer's index in the roster and its
 * signature. The checksum also covers the record and the national keys. Thread-safe.
 */
public final class SignatureFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(SignatureFile.class);
  private static final int SIGNATURE_SIZE = 64;

  private final Path file;

  public SignatureFile(Path dataDirectory) {
    file = dataDirectory.resolve("cache/signatures");
  }

  /** Returns none unless the slot is intact, and is of {@code record} and the current keys. */
  List<ReplicaSignature> readSignatures(ByteString record, Roster roster) {
    byte[] slot = new byte[getSlotSize(roster)];
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(Versions.parse(record).getNumber() * slot.length);
      input.readFully(slot);
    } catch (IOException _) {
      return List.of(); // The replicas sign the record again.
    }
    ByteBuffer content = ByteBuffer.wrap(slot);
    List<ReplicaSignature> signatures = new ArrayList<>();
    if (content.getInt() == computeChecksum(slot, record, roster)) {
      while (content.hasRemaining()) {
        signatures.add(
            ReplicaSignature.newBuilder()
                .setReplicaId(listReplicaIds(roster).get(content.get()))
                .setSignature(ByteString.copyFrom(content, SIGNATURE_SIZE))
                .build());
      }
    }
    return signatures;
  }

  /** {@code signed} has valid signatures of a majority of {@code roster}. */
  public void writeSignatures(SignedVersion signed, Roster roster) {
    ByteBuffer slot = ByteBuffer.allocate(getSlotSize(roster)).position(Integer.BYTES);
    for (int index = 0; slot.hasRemaining(); index++) {
      ReplicaSignature signature = signed.getSignatures(index);
      slot.put((byte) listReplicaIds(roster).indexOf(signature.getReplicaId()));
      signature.getSignature().copyTo(slot);
    }
    slot.putInt(0, computeChecksum(slot.array(), signed.getRecord(), roster));
    try {
      Files.createDirectories(file.resolveSibling(""));
      try (var output = new RandomAccessFile(file.toFile(), "rw")) {
        output.seek(Versions.parse(signed.getRecord()).getNumber() * slot.capacity());
        output.write(slot.array());
      }
    } catch (IOException e) {
      LOGGER.debug("cannot write {}: {}", file, e.toString());
    }
  }

  private static int getSlotSize(Roster roster) {
    return Integer.BYTES + VersionSignatures.getQuorumSize(roster) * (1 + SIGNATURE_SIZE);
  }

  private static List<String> listReplicaIds(Roster roster) {
    return Lists.transform(roster.getReplicas(Roster.NATIONAL_GROUP), Member::id);
  }

  private static int computeChecksum(byte[] slot, ByteString record, Roster roster) {
    var checksum = new CRC32C();
    checksum.update(slot, Integer.BYTES, slot.length - Integer.BYTES);
    checksum.update(record.asReadOnlyByteBuffer());
    for (Member replica : roster.getReplicas(Roster.NATIONAL_GROUP)) {
      checksum.update(replica.signingKey().asReadOnlyByteBuffer());
    }
    return (int) checksum.getValue();
  }
}
