package org.nareva.bench.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/**
 * One observation. Hashes are lower-case hex SHA-256. {@code docs/design/history.md} has the
 * format.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface HistoryEvent {
  /** The fields of a site's signed header. */
  record HeaderInfo(
      String hash,
      String site,
      long round,
      String specHash,
      String payloadHash,
      long cost,
      long totalSpent) {}

  record SpecInfo(
      String hash,
      long round,
      int dimension,
      int floor,
      int sigma,
      int quantizationStep,
      int modulus,
      int uploadBits,
      boolean patientUnit) {}

  /** An event that a site's observer reports. */
  sealed interface SiteObservation extends HistoryEvent {
    String site();

    long round();
  }

  /** The replica ids of each region and of the group "national". */
  record Topology(Map<String, List<String>> replicasByGroup) implements HistoryEvent {}

  /** The groups that may adopt each region, in the roster's order. */
  record StandbysListed(Map<String, List<String>> standbysByRegion) implements HistoryEvent {}

  /**
   * The runner lets the first round open.
   *
   * @param willingSites for each round, the number of each region's sites that can pay and stay
   */
  record TrainingStarted(
      long periodMillis,
      long deadlineMillis,
      long graceMillis,
      int minSites,
      double floorFraction,
      List<Map<String, Integer>> willingSites)
      implements HistoryEvent {}

  record SpecIssued(long round) implements HistoryEvent {}

  /** {@code version} is 0 if the round was refused. */
  record RoundEnded(long round, long version) implements HistoryEvent {}

  /** The runner no longer waits for a round. */
  record TrainingStopped() implements HistoryEvent {}

  /** {@code round} is the newest opened round. Recorded before the fault takes effect. */
  record FaultStarted(long round, String action, List<String> nodes) implements HistoryEvent {}

  /** {@code round} is the newest opened round. */
  record FaultEnded(long round, String action, List<String> nodes) implements HistoryEvent {}

  /**
   * An injected fault has cut the API ports of {@code nodes} from {@code peers}, or is about to
   * heal them. With no {@code peers}, the nodes are dead, paused or cut from everybody.
   */
  record LinksChanged(List<String> nodes, List<String> peers, boolean cut)
      implements HistoryEvent {}

  /** A {@code corrupt} fault has damaged the file of {@code node} with this name. */
  record FileCorrupted(String node, String fileName) implements HistoryEvent {}

  /** The runner learned of a receipt, which orders that receipt relative to the faults. */
  record ReceiptReported(String site, long round) implements HistoryEvent {}

  /** {@code epsilon} and {@code delta} are the cap in the site's own policy. */
  record SiteStarted(String site, String region, double epsilon, double delta)
      implements HistoryEvent {}

  /** A site received a spec that no other site in its process had received. */
  record SpecReceived(SpecInfo spec) implements HistoryEvent {}

  /** The site's training failed or overran. */
  record TrainingFailed(String site, long round) implements HistoryEvent {}

  /** The site has its receipt, and drops out of the rest of the round. */
  record SiteSilenced(String site, long round) implements HistoryEvent {}

  /** {@code prefix} holds the first values of the release. */
  record ReleaseDrawn(String site, long round, long fingerprint, List<Integer> prefix)
      implements SiteObservation {}

  /** The site reported that it committed {@code header} to its ledger. */
  record HeaderRecorded(String site, long round, HeaderInfo header) implements SiteObservation {}

  /**
   * What preceded a {@link HeaderRecorded} in the site's process.
   *
   * @param paidAtMillis the ledger's time of the payment, which precedes the commit
   * @param grantAgeMillis the age of the round's last grant at the payment, with its transit, or -1
   *     if there was no grant
   * @param followsTrial whether a trial upload has passed since the previous payment
   */
  record PaymentObserved(
      String site, long round, long paidAtMillis, long grantAgeMillis, boolean followsTrial)
      implements SiteObservation {}

  /** A Reserve call left. {@code inLedger}: the ledger file held the header at that moment. */
  record OfferSent(String site, long round, HeaderInfo header, boolean inLedger)
      implements SiteObservation {}

  /** The region answered a Reserve call with a reservation. */
  record OfferReserved(String site, long round, String headerHash) implements SiteObservation {}

  /**
   * The first chunk of an Upload call left for a replica of {@code group}. {@code headerHash} is
   * empty if none was reserved.
   */
  record UploadStarted(
      String site, long round, String group, String headerHash, long offset, boolean inLedger)
      implements SiteObservation {}

  /** An Upload call ended without a receipt, having sent the bytes up to {@code endOffset}. */
  record UploadInterrupted(String site, long round, long endOffset) implements SiteObservation {}

  /** {@code round} is the round that the receipt names. */
  record ReceiptReceived(String site, long round, String payloadHash) implements SiteObservation {}

  /** An aggregator received Base64 {@code bytes} at {@code offset} of {@code child}'s payload. */
  record PayloadSampled(String node, String child, long round, long offset, String bytes)
      implements HistoryEvent {}

  /** A national replica received a region's offer. */
  record SummaryOffered(String node, String region, long round, List<HeaderInfo> headers)
      implements HistoryEvent {}

  /** A national replica allowed the upload of a summary of {@code sites}. */
  record SummaryReserved(String node, long round, List<String> sites) implements HistoryEvent {}

  /** A national replica sent a region a receipt. */
  record SummaryAccepted(String node, String region, long round) implements HistoryEvent {}

  /** A key holder was asked to approve a manifest. */
  record ApprovalRequested(
      String node, long round, String manifestHash, int floor, Map<String, Integer> sitesByRegion)
      implements HistoryEvent {}

  /** A key holder sent its share of the key sum. */
  record ShareSumSent(String node, String manifestHash, int approvalCount)
      implements HistoryEvent {}

  /**
   * A key holder granted an epoch, or voted for a checkpoint whose last record is {@code version}.
   * {@code startSequence} is the process's last sequence number when the request arrived.
   */
  record HolderVoted(
      String node, Step step, long startSequence, long epoch, long version, String recordHash)
      implements HistoryEvent {
    public enum Step {
      GRANT,
      SIGN,
      STORE
    }
  }

  /** A regional replica confirmed that its group stores the replay files of a record. */
  record FilesCopied(String node, String recordHash) implements HistoryEvent {}

  /**
   * A read of the latest version succeeded. {@code startSequence} is the process's last sequence
   * number when the request started.
   */
  record LatestRead(
      String reader, String node, long startSequence, long version, long round, String hash)
      implements HistoryEvent {}

  /** A version's documents and artifacts, read by number. {@code fingerprint}: the aggregate's. */
  record VersionAudited(
      long version,
      long round,
      String hash,
      String previousHash,
      int siteCount,
      String manifestHash,
      SpecInfo spec,
      Map<String, List<HeaderInfo>> headersByRegion,
      long fingerprint)
      implements HistoryEvent {}

  /** The read API served {@code version} with bytes that contradict its record. */
  record ArtifactMismatched(String node, long version, String artifact) implements HistoryEvent {}

  /** No national replica served {@code version} in full by the end of the run. */
  record VersionUnreadable(long version, String cause) implements HistoryEvent {}

  /**
   * {@code holders} are the national replicas with an intact copy of every artifact. The disks of
   * {@code unscanned} were unreachable.
   */
  record DisksScanned(
      long version, long round, boolean atEnd, List<String> holders, List<String> unscanned)
      implements HistoryEvent {}

  /** The hashes of the files that the scans of {@code version} look for. */
  record VersionFilesListed(long version, List<String> hashes) implements HistoryEvent {}

  /** At the end no replica has all of this version's artifacts intact, but a majority has each. */
  record CopiesScattered(long version) implements HistoryEvent {}

  /** The last entries of these nodes in these rounds may have been lost with their machine. */
  record HistoryLost(long firstRound, long lastRound, List<String> nodes) implements HistoryEvent {}

  /** The marker was found outside the sites, at {@code location}. */
  record MarkerFound(String location) implements HistoryEvent {}

  /** An observer could not do its job, so the history is incomplete. */
  record ObserverFailed(String observer, String cause) implements HistoryEvent {}
}
