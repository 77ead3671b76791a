package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.Set;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.WastedRounds;
import org.nareva.protocol.v1.BlobRef;

/**
 * Work that a leader's policy requires now. Actions are values: one runs while the policy keeps
 * returning an equal action, is retried if it fails, and is cancelled once it is no longer
 * returned. Every action is safe to repeat, also by another leader.
 */
public sealed interface Action {
  /** Commits a command. */
  record Propose(Command command) implements Action {}

  /** Adds each accepted payload to the leader's running sum. */
  record Accumulate(long round) implements Action {}

  /** Work of the regional tier alone. */
  sealed interface Regional extends Action {}

  /** Work of the national tier alone. */
  sealed interface National extends Action {}

  /** Downloads the national round's model, then commits {@link RegionalPolicy#createOpening}. */
  record FetchModelAndOpen(long round, BlobRef model) implements Regional {}

  /** Commits a grant again, to show that the disks have worked since {@code lastCommitNanos}. */
  record RenewGrant(Command command, long lastCommitNanos) implements Regional {}

  /** Keeps sending the accepted sites' key shares ahead of the summary. Changes no state. */
  record ForwardShares(long round) implements Regional {}

  /** Uploads the sealed round's summary, then commits the outcome. */
  record DeliverSummary(long round) implements Regional {}

  /** Asks the region's other hosts for the payload of a required site that is not connected. */
  record RequestHandover(long round, String siteId) implements Regional {}

  /** Repeats a trial upload of the size of the last wasted summary, until one passes. */
  record UploadTrial(WastedRounds wasted) implements Regional {}

  /** Keeps copying the files of the versions that are assigned to the region. */
  record CopyVersionFiles() implements Regional {}

  /** Asks the national tier for these sites' headers, and commits a loss if it lacks one too. */
  record CheckReceipts(long round, Set<String> siteIds) implements Regional {}

  /** Claims an epoch and recovers, then keeps the key holders' checkpoint current. */
  record Certify(long term) implements National {}

  /** Collects a majority's endorsements of a record, and has a region copy its files. */
  record PrepareVersion(ByteString record, long rosterVersion) implements National {}

  /** Keeps looking for key holders that are empty, or have granted a later epoch. */
  record CheckHolders() implements National {}

  /** Keeps sending the served records to one region. */
  record UpdateRegion(String regionId) implements National {}

  /** Keeps completing the regional copies of new versions. */
  record CopyNewVersions() implements National {}

  /** Keeps checking and repairing the regional copies of older versions. */
  record ScanArchive() implements National {}

  /** Saves version 0. */
  record Initialize() implements National {}

  /** Keeps asking the key holders for their keys for the round. */
  record CollectKeys(long round) implements National {}

  /** Keeps asking the key holders whether they still have the keys of the round's spec. */
  record ConfirmKeys(long round) implements National {}

  /** Has the manifest approved, unmasks the total, and saves the version or refuses the round. */
  record Publish(long round) implements National {}
}
