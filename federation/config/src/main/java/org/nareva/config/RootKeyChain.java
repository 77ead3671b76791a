package org.nareva.config;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.nareva.protocol.v1.RootKeyRotation;
import org.nareva.protocol.v1.RosterDocument;
import org.nareva.protocol.v1.Signed;

/**
 * The root keys of a federation up to one roster, oldest first. Each signed its successor, so a
 * verifier that pins any of them can trust the last.
 */
record RootKeyChain(
    List<ByteString> keys, List<RootKeyRotation> rotations, List<Signed> documents) {
  static final String DOMAIN = "nareva.root-key-rotation.v1";

  private static final String NOT_SIGNED_MESSAGE =
      "roster is damaged or is not signed by root_public_key; get a new copy";

  /** Bounds the work for a file that is not authenticated yet. */
  private static final int MAX_ROTATION_COUNT = 100;

  /** Verifies the rotations in {@code roster}, whose keys must include {@code pinnedKey}. */
  static RootKeyChain verify(Signed roster, ByteString pinnedKey) {
    try {
      return verifyRotations(
          RosterDocument.parseFrom(roster.getBody()).getRootKeyRotationsList(), pinnedKey);
    } catch (InvalidProtocolBufferException e) {
      throw new ConfigException(NOT_SIGNED_MESSAGE, e);
    }
  }

  private static RootKeyChain verifyRotations(List<Signed> documents, ByteString pinnedKey)
      throws InvalidProtocolBufferException {
    ConfigException.require(
        documents.size() <= MAX_ROTATION_COUNT,
        "roster has %d root key rotations; the limit is %d",
        documents.size(),
        MAX_ROTATION_COUNT);
    List<ByteString> keys = new ArrayList<>();
    List<RootKeyRotation> rotations = new ArrayList<>();
    for (Signed document : documents) {
      rotations.add(RootKeyRotation.parseFrom(document.getBody()));
    }
    keys.add(rotations.isEmpty() ? pinnedKey : rotations.getFirst().getPreviousPublicKey());
    for (int index = 0; index < documents.size(); index++) {
      requireSigned(Signatures.verify(keys.getLast(), DOMAIN, documents.get(index)));
      keys.add(rotations.get(index).getNextPublicKey());
    }
    requireSigned(keys.contains(pinnedKey));
    return new RootKeyChain(keys, rotations, documents);
  }

  static void requireSigned(boolean isSigned) {
    ConfigException.require(isSigned, NOT_SIGNED_MESSAGE);
  }

  /** Requires that {@code other}, of roster {@code version}, omits no rotation that precedes it. */
  void requireRotationsIn(RootKeyChain other, long version) {
    Optional<RootKeyRotation> omitted = findOmittedRotation(other, version);
    if (omitted.isPresent()) {
      throw new ConfigException(
          "roster %d is signed with a root key that roster %d replaced"
              .formatted(version, omitted.get().getFirstRosterVersion()));
    }
  }

  Optional<RootKeyRotation> findOmittedRotation(RootKeyChain other, long version) {
    return rotations.stream()
        .filter(rotation -> version >= rotation.getFirstRosterVersion())
        .filter(rotation -> other.rotations.indexOf(rotation) != rotations.indexOf(rotation))
        .findFirst();
  }
}
