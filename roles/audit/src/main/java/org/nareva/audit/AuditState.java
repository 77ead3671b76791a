package org.nareva.audit;

import static org.nareva.audit.ViolationException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.nareva.audit.VerifiedVersion.Kind;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.config.Roster;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Version;

/**
 * The verified prefix of a history, and the checks that need more than a version's predecessor.
 * Performs no I/O. Not thread-safe.
 */
public final class AuditState {
  /**
   * One verified version. Hashes are hexadecimal.
   *
   * @param round of the newest trained version up to this one, or 0
   * @param rosterVersion of that round, or 0
   * @param isSupplied whether an operator supplied the weights
   * @param copyOf the earlier version whose model this one republishes
   */
  public record VersionEntry(
      String hash,
      String weightsHash,
      String optimizerStateHash,
      long round,
      long rosterVersion,
      boolean isSupplied,
      @Nullable Integer copyOf) {
    private VersionEntry merge(VersionEntry other) {
      return new VersionEntry(
          hash,
          weightsHash,
          optimizerStateHash,
          Math.max(round, other.round),
          Math.max(rosterVersion, other.rosterVersion),
          isSupplied || other.isSupplied,
          copyOf == null ? other.copyOf : copyOf);
    }
  }

  /**
   * One site's contributions.
   *
   * @param totalSpent in its newest listed header, in units of 1e-12 rho
   * @param versions the versions that list it; callers must not modify the set
   */
  public record SiteEntry(long totalSpent, BitSet versions) {
    private SiteEntry merge(SiteEntry other) {
      var listedVersions = new BitSet();
      listedVersions.or(versions);
      listedVersions.or(other.versions);
      return new SiteEntry(Math.max(totalSpent, other.totalSpent), listedVersions);
    }
  }

  /** A version that records a national restore, and the versions whose files that restore lost. */
  public record Restore(int version, int copyOf, List<Long> lostVersions) {}

  private final List<VersionEntry> versions;
  private final SortedMap<String, SiteEntry> sites;
  private final AuditedTasks tasks;
  private final List<Restore> restores;
  private final NavigableSet<Long> lostVersions;

  /** The newest roster whose national keys any audit has counted. */
  private long signingRosterVersion;

  /** The file of that roster. Empty if a release before 0.4.0 wrote the state. */
  private ByteString signingRoster;

  AuditState(
      List<VersionEntry> versions,
      Map<String, List<Integer>> numbersByTask,
      Map<String, SiteEntry> sites,
      List<Restore> restores,
      Collection<Long> lostVersions,
      long signingRosterVersion,
      ByteString signingRoster) {
    this.signingRoster = signingRoster;
    this.restores = new ArrayList<>(restores);
    this.lostVersions = new TreeSet<>(lostVersions);
    this.signingRosterVersion = signingRosterVersion;
    this.versions = new ArrayList<>(versions);
    tasks = new AuditedTasks(versions.size(), numbersByTask);
    this.sites = new TreeMap<>(sites);
  }

  static AuditState createEmpty() {
    return new AuditState(List.of(), Map.of(), Map.of(), List.of(), List.of(), 0, ByteString.EMPTY);
  }

  /** Returns the verified versions. An entry's index is its version number. */
  public List<VersionEntry> getVersions() {
    return Collections.unmodifiableList(versions);
  }

  /** Returns every site that a verified version lists, by id. */
  public SortedMap<String, SiteEntry> getSites() {
    return Collections.unmodifiableSortedMap(sites);
  }

  public AuditedTasks getTasks() {
    return tasks;
  }

  public List<Restore> getRestores() {
    return Collections.unmodifiableList(restores);
  }

  /** Returns the versions that a restore lost, and whose files no audit has seen since. */
  public NavigableSet<Long> getLostVersions() {
    return Collections.unmodifiableNavigableSet(lostVersions);
  }

  long getSigningRosterVersion() {
    return signingRosterVersion;
  }

  ByteString getSigningRoster() {
    return signingRoster;
  }

  /**
   * Returns whether {@code roster} differs from the stored one. An older one may have revoked keys,
   * but is no violation: an honest replica can lag.
   */
  boolean raiseSigningRoster(Roster roster) {
    long rosterVersion = roster.getVersion();
    long previous = signingRosterVersion;
    if (rosterVersion < previous) {
      throw new IllegalArgumentException(
          "the read API signs with the keys of roster %d, but an earlier audit used roster %d; pass that one with --roster"
              .formatted(rosterVersion, previous));
    }
    signingRosterVersion = rosterVersion;
    ByteString previousFile = signingRoster;
    signingRoster = roster.toBytes();
    return !signingRoster.equals(previousFile);
  }

  /**
   * Adds the next version, or throws {@link ViolationException} and changes nothing.
   *
   * @param cap on each site's total, in units of 1e-12 rho
   * @param firstNumber the first version whose files the current audit has read
   */
  void appendVersion(VerifiedVersion next, long cap, int firstNumber) {
    int number = versions.size();
    long round = number == 0 ? 0 : versions.getLast().round();
    long rosterVersion = number == 0 ? 0 : versions.getLast().rosterVersion();
    Version record = next.record();
    tasks.verifyPosition(record);
    if (next.kind() == Kind.TRAINED) {
      verifyRoundOrder(next, round);
      verifySpend(next.headers(), cap);
      round = record.getRound();
    }
    if (next.kind() == Kind.TRAINED || next.hasOperatorSignature()) {
      verifyRosterOrder(next, rosterVersion);
      rosterVersion = next.roster().getVersion();
    }
    String weightsHash = Hashes.toHex(record.getWeights().getHash());
    String stateHash = Hashes.toHex(record.getOptimizerState().getHash());
    if (record.getOrigin() == Version.Origin.RESTORED) {
      int copyOf = verifyCopy(record.getRepublishedVersion(), weightsHash, stateHash);
      restores.add(new Restore(number, copyOf, record.getLostVersionsList()));
      record.getLostVersionsList().stream()
          .filter(lost -> lost >= 0 && lost < firstNumber)
          .forEach(lostVersions::add);
    }
    if (next.kind() == Kind.LOST) {
      lostVersions.add((long) number);
    }
    versions.add(
        new VersionEntry(
            Hashes.toHex(next.hash()),
            weightsHash,
            stateHash,
            round,
            rosterVersion,
            next.kind() == Kind.SUPPLIED,
            next.kind() == Kind.REPUBLISHED
                ? verifyCopy(record.getRepublishedVersion(), weightsHash, stateHash)
                : null));
    tasks.addRecord(record.getTask().getId());
    for (Header header : next.headers()) {
      SiteEntry previous = sites.get(header.getSiteId());
      BitSet listedVersions = previous == null ? new BitSet() : previous.versions();
      listedVersions.set(number);
      sites.put(header.getSiteId(), new SiteEntry(header.getTotalSpent(), listedVersions));
    }
  }

  /**
   * Adds the findings of {@code repeated}, a later audit of the same versions. Either audit may
   * have verified files that the other lacked.
   */
  void mergeAudit(AuditState repeated) {
    for (int number = 0; number < versions.size(); number++) {
      versions.set(number, versions.get(number).merge(repeated.versions.get(number)));
    }
    repeated.sites.forEach((id, entry) -> sites.merge(id, entry, SiteEntry::merge));
    lostVersions.clear();
    lostVersions.addAll(repeated.lostVersions);
  }

  private void verifyRoundOrder(VerifiedVersion next, long previousRound) {
    require(
        next.record().getRound() > previousRound,
        versions.size(),
        Rule.RECORD,
        "its round %d does not follow round %d",
        next.record().getRound(),
        previousRound);
  }

  private void verifyRosterOrder(VerifiedVersion next, long previousRosterVersion) {
    require(
        next.roster().getVersion() >= previousRosterVersion,
        versions.size(),
        Rule.ROSTER,
        "it uses roster version %d, which version %d had replaced",
        next.roster().getVersion(),
        previousRosterVersion);
  }

  /** A total may rise by more than the cost, since a site also pays for unlisted releases. */
  private void verifySpend(List<Header> headers, long cap) {
    for (Header header : headers) {
      SiteEntry previous = sites.get(header.getSiteId());
      long previousTotal = previous == null ? 0 : previous.totalSpent();
      require(
          header.getTotalSpent() - header.getCost() >= previousTotal,
          versions.size(),
          Rule.SPEND,
          "total_spent %d of %s is below its earlier total %d plus the cost %d",
          header.getTotalSpent(),
          header.getSiteId(),
          previousTotal,
          header.getCost());
      require(
          header.getTotalSpent() <= cap,
          versions.size(),
          Rule.SPEND,
          "total_spent %d of %s exceeds the cap %d",
          header.getTotalSpent(),
          header.getSiteId(),
          cap);
    }
  }

  private int verifyCopy(long originalNumber, String weightsHash, String stateHash) {
    require(
        originalNumber >= 0
            && originalNumber < versions.size()
            && versions.get((int) originalNumber).weightsHash().equals(weightsHash)
            && versions.get((int) originalNumber).optimizerStateHash().equals(stateHash),
        versions.size(),
        Rule.MODEL,
        "its model is not that of the earlier version %d, which it republishes",
        originalNumber);
    return (int) originalNumber;
  }
}
