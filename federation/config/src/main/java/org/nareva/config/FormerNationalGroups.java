package org.nareva.config;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.nareva.protocol.v1.FormerNationalGroup;
import org.nareva.protocol.v1.RosterDocument;
import org.nareva.protocol.v1.Signed;

/** The national keys of a roster's ancestors, which the root signs with that roster. */
public final class FormerNationalGroups {
  private FormerNationalGroups() {}

  /**
   * Returns whether a majority of one former group signed under {@code domain}. A key that {@code
   * roster} has revoked does not count.
   *
   * @param minRosterVersion excludes the groups that this roster version had already replaced
   * @param signatures by replica id
   */
  public static boolean hasMajority(
      Roster roster, long minRosterVersion, String domain, Map<String, Signed> signatures) {
    return listGroups(roster).stream()
        .filter(group -> group.getLastRosterVersion() >= minRosterVersion)
        .map(FormerNationalGroup::getSigningKeysMap)
        .anyMatch(keys -> countSigners(roster, keys, domain, signatures) > keys.size() / 2);
  }

  /** Returns the hashes of the records for which the root's signature replaces a majority's. */
  public static List<ByteString> listAdoptableHashes(Roster roster) {
    return parseDocument(roster).getAdoptableRecordHashesList();
  }

  private static long countSigners(
      Roster roster, Map<String, ByteString> keys, String domain, Map<String, Signed> signatures) {
    return keys.entrySet().stream()
        .filter(
            entry -> {
              Signed signed = signatures.get(entry.getKey());
              return signed != null
                  && !roster.isRevoked(entry.getValue())
                  && Signatures.verify(entry.getValue(), domain, signed);
            })
        .count();
  }

  /** Returns the former groups of the roster that follows {@code previous}. */
  static List<FormerNationalGroup> listAfterChange(Roster previous, List<Member> nextMembers) {
    List<FormerNationalGroup> groups = new ArrayList<>(listGroups(previous));
    Map<String, ByteString> keys = indexNationalKeys(previous.getMembers());
    if (!keys.equals(indexNationalKeys(nextMembers))) {
      groups.add(
          FormerNationalGroup.newBuilder()
              .setLastRosterVersion(previous.getVersion())
              .putAllSigningKeys(keys)
              .build());
    }
    return groups;
  }

  /** The keys are sorted, so that one draft always has one hash. */
  private static Map<String, ByteString> indexNationalKeys(List<Member> members) {
    return new TreeMap<>(
        members.stream()
            .filter(member -> member.role() == Role.NATIONAL)
            .collect(toMap(Member::id, Member::signingKey, (first, _) -> first)));
  }

  private static List<FormerNationalGroup> listGroups(Roster roster) {
    return parseDocument(roster).getFormerNationalGroupsList();
  }

  /**
   * Only a reseed and the root read these fields, so a {@link Roster} does not keep them parsed.
   */
  private static RosterDocument parseDocument(Roster roster) {
    try {
      return RosterDocument.parseFrom(Signed.parseFrom(roster.toBytes()).getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("verified roster " + roster.getVersion() + " is invalid", e);
    }
  }
}
