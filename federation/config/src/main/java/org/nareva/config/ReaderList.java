package org.nareva.config;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.ReaderSet;
import org.nareva.protocol.v1.Signed;

/**
 * All additions and revocations of readers that one node knows. Immutable.
 *
 * <p>A merge is a union, and a revocation outweighs an addition. So replicas that have received the
 * same changes agree in any order, and an old copy of the list undoes no revocation.
 */
public final class ReaderList {
  /** Counts revoked readers too. */
  public static final int MAX_READER_COUNT = 10_000;

  public static final ReaderList EMPTY = new ReaderList(Map.of());

  /** Leaves room for the revocation of every reader, and for operators that add at once. */
  private static final int MAX_CHANGE_COUNT = 3 * MAX_READER_COUNT;

  private final Map<ByteString, ReaderChange> changesByBody;
  private final Map<ByteString, List<ReaderChange>> changesByTokenHash;
  private final List<ReaderChange> changes;
  private final ReaderSet message;

  private ReaderList(Map<ByteString, ReaderChange> changesByBody) {
    this.changesByBody = changesByBody;
    changes =
        changesByBody.values().stream()
            .sorted(
                Comparator.comparing(ReaderChange::getName)
                    .thenComparingLong(change -> change.entry().getTime())
                    .thenComparing(
                        change -> change.signed().getBody(),
                        ByteString.unsignedLexicographicalComparator()))
            .toList();
    changesByTokenHash =
        changes.stream().collect(Collectors.groupingBy(change -> change.entry().getTokenHash()));
    List<Signed> entries = changes.stream().map(ReaderChange::signed).toList();
    ByteString digest =
        Hashes.compute(
            ByteString.copyFrom(
                entries.stream().map(entry -> Hashes.compute(entry.getBody())).toList()));
    message = ReaderSet.newBuilder().setDigest(digest).addAllEntries(entries).build();
  }

  /** Parses a node's own file, whose entries were authorized when it stored them. */
  public static ReaderList parseStored(ReaderSet stored) {
    return EMPTY.addChanges(EMPTY.parseMissing(stored.getEntriesList()));
  }

  /**
   * Returns this list with the {@code entries} that an operator of {@code roster} has signed.
   *
   * @param isTrusted whether to take the entries of other signers too, so that a change outlasts
   *     its operator. If not, a token with such a revocation is omitted altogether.
   */
  public ReaderList mergeEntries(Collection<Signed> entries, Roster roster, boolean isTrusted) {
    List<ReaderChange> missing = parseMissing(entries);
    if (isTrusted) {
      return addChanges(missing);
    }
    Set<ByteString> omittedHashes =
        missing.stream()
            .filter(change -> change.entry().getIsRevocation() && !change.isAuthorizedBy(roster))
            .map(change -> change.entry().getTokenHash())
            .collect(Collectors.toSet());
    return addChanges(
        missing.stream()
            .filter(change -> change.isAuthorizedBy(roster))
            .filter(
                change ->
                    change.entry().getIsRevocation()
                        || !omittedHashes.contains(change.entry().getTokenHash()))
            .toList());
  }

  /** Returns whether {@code receiver} takes every entry from {@code sender}. */
  public static boolean trustsSender(Member receiver, Member sender) {
    return sender.role() == Role.OPERATOR
        || sender.role() == Role.NATIONAL
        || (sender.role() == Role.REGION
            && receiver.role() == Role.REGION
            && sender.group().equals(receiver.group()));
  }

  private List<ReaderChange> parseMissing(Collection<Signed> entries) {
    return entries.stream()
        .filter(entry -> !hasEntry(entry))
        .limit(MAX_CHANGE_COUNT)
        .flatMap(entry -> ReaderChange.parseSigned(entry).stream())
        .toList();
  }

  private ReaderList addChanges(List<ReaderChange> added) {
    if (added.isEmpty()) {
      return this;
    }
    Map<ByteString, ReaderChange> merged = new HashMap<>(changesByBody);
    for (ReaderChange change : added) {
      if (merged.size() < MAX_CHANGE_COUNT) {
        merged.put(change.signed().getBody(), change);
      }
    }
    return new ReaderList(merged);
  }

  public boolean hasEntry(Signed entry) {
    return changesByBody.containsKey(entry.getBody());
  }

  /** Returns whether the token was ever added or revoked. */
  public boolean hasToken(ByteString tokenHash) {
    return changesByTokenHash.containsKey(tokenHash);
  }

  public boolean isRevoked(ByteString tokenHash) {
    return listChanges(tokenHash).stream().anyMatch(change -> change.entry().getIsRevocation());
  }

  /** Returns the addition of that token, unless it or its operator has been revoked. */
  public Optional<ReaderChange> findReader(ByteString tokenHash, Roster roster) {
    return listChanges(tokenHash).stream()
        .filter(change -> !isRevoked(tokenHash) && change.isAuthorizedBy(roster))
        .findFirst();
  }

  /** Returns the additions in an order that is the same on every node, revoked ones included. */
  public List<ReaderChange> listAdditions() {
    return listChanges().stream().filter(change -> !change.entry().getIsRevocation()).toList();
  }

  public List<ReaderChange> listChanges() {
    return changes;
  }

  private List<ReaderChange> listChanges(ByteString tokenHash) {
    return changesByTokenHash.getOrDefault(tokenHash, List.of());
  }

  public ByteString getDigest() {
    return message.getDigest();
  }

  public ReaderSet toMessage() {
    return message;
  }
}
