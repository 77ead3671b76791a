package org.nareva.keyholder;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Identity;
import org.nareva.config.NodeConfig.Membership;
import org.nareva.config.Roster;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.SoftwareVersion;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.ShareDeliveryReply;
import org.nareva.protocol.v1.ShareSum;
import org.nareva.protocol.v1.Signed;

/**
 * The key holder's state machine, without I/O or a clock. Thread-safe. Every method is idempotent
 * within a round, and one that throws {@link RefusedException} changes nothing.
 *
 * <p>Safety: a spec names one key for each holder, a key approves at most one manifest, and a share
 * sum requires 5 approvals. Two sets of 5 out of 7 have 3 holders in common, so with at most 2
 * dishonest holders only one manifest of a spec can be unmasked. The state must never be persisted:
 * a restored key could approve a second manifest. A restart is a new instance.
 */
public final class KeyHolderState {
  private final Supplier<Membership> membership;
  private final RandomGenerator random;
  private volatile @Nullable HolderRound current;

  /**
   * Creates a holder without a key.
   *
   * @param random a cryptographically secure generator whose output no other instance repeats, and
   *     whose state does not reveal its earlier output
   */
  public KeyHolderState(Identity identity, Roster roster, RandomGenerator random) {
    this(
        () -> new Membership(roster, roster.findMember(identity.getId()).orElseThrow(), identity),
        random);
  }

  /**
   * Each key judges its round by the roster and identity that were current when it was generated.
   */
  KeyHolderState(Supplier<Membership> membership, RandomGenerator random) {
    this.membership = membership;
    this.random = random;
  }

  /** Returns the round's signed key. The first request for a round erases any earlier round. */
  public synchronized Signed getRoundKey(long round) {
    if (round <= 0) {
      throw new RefusedException(Reason.MALFORMED, "round is " + round + "; it must be positive");
    }
    if (current != null && round < current.getRound()) {
      throw new RefusedException(
          Reason.ROUND_CLOSED, "round " + round + " is before round " + current.getRound());
    }
    if (current == null
        || round > current.getRound()
        || current.predatesRoster(membership.get().roster())) {
      if (current != null) {
        current.eraseKeyAndShares();
      }
      Membership latest = membership.get();
      current = new HolderRound(latest.identity(), latest.roster(), round, random);
    }
    return current.getKeyDocument();
  }

  /** Verifies and opens shares. The first accepted delivery fixes the spec that the key serves. */
  public synchronized ShareDeliveryReply deliverShares(ShareDelivery delivery) {
    return getCurrent().deliverShares(delivery);
  }

  /** Returns the serialized manifest that {@code abbreviated} stands for. */
  synchronized ByteString expandManifest(Manifest abbreviated, ByteString fullHash) {
    return getCurrent().expandManifest(abbreviated, fullHash);
  }

  /** Returns the Approval document. Every listed site's share must have been delivered. */
  public synchronized Signed approve(ByteString manifest) {
    return getCurrent().approve(manifest);
  }

  /** Returns the serialized manifest that this holder has approved, if it has that hash. */
  synchronized ByteString getApprovedManifest(ByteString manifestHash) {
    return getCurrent().getApprovedManifest(manifestHash);
  }

  /** Returns the sum of the shares of the manifest that this holder and 4 others approved. */
  public synchronized ShareSum unmask(ByteString manifestHash, Approvals approvals) {
    return getCurrent().unmask(manifestHash, approvals);
  }

  /** Does not wait for a delivery of shares, since every grant depends on a recent answer. */
  public KeyHolderStatus getStatus() {
    HolderRound round = current;
    KeyHolderStatus.Builder status =
        KeyHolderStatus.newBuilder()
            .setSoftwareVersion(SoftwareVersion.CURRENT)
            .setNodeId(membership.get().self().id())
            .setRosterVersion(membership.get().roster().getVersion());
    if (round != null) {
      status
          .setRound(round.getRound())
          .setHasSpec(round.hasSpec())
          .setKeyHash(Hashes.compute(round.getKeyDocument().getBody()))
          .setApproved(round.isApproved())
          .setUnmasked(round.isUnmasked());
    }
    return status.build();
  }

  private HolderRound getCurrent() {
    if (current == null) {
      throw new RefusedException(
          Reason.UNKNOWN_ROUND_KEY,
          membership.get().self().id() + " has issued no round key since it started");
    }
    return current;
  }
}
