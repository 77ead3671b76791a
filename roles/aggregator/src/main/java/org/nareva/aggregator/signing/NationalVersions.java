package org.nareva.aggregator.signing;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.http.VersionSource;
import org.nareva.aggregator.recovery.Witnesses;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.WitnessPolicy;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.VersionChain;

/** Answers reads of saved versions at a national replica. */
public final class NationalVersions implements VersionSource {
  private final LocalReplica replica;
  private final SignatureCollector signatures;
  private final Witnesses witnesses;

  public NationalVersions(
      LocalReplica replica, SignatureCollector signatures, Witnesses witnesses) {
    this.replica = replica;
    this.signatures = signatures;
    this.witnesses = witnesses;
  }

  @Override
  public SignedVersion getVersion(OptionalLong number) throws InterruptedException {
    boolean selectsApproval = number.equals(OptionalLong.of(Versions.LATEST_APPROVAL));
    return signatures.collectSignatures(selectsApproval ? readApproval() : readRecord(number));
  }

  private ByteString readApproval() throws InterruptedException {
    long latest = Versions.parse(readRecord(OptionalLong.empty())).getNumber();
    return RecordChains.findApproval(
            replica.getState().getVersionsList().subList(0, (int) latest + 1))
        .orElseThrow(() -> new RefusedException(Reason.NOT_FOUND, "no version is approved"));
  }

  @Override
  public VersionChain getChain(ChainRequest request) throws InterruptedException {
    var _ = readRecord(OptionalLong.of(request.getLast()));
    return RecordChains.createExcerpt(replica.getState().getVersionsList(), request);
  }

  private ByteString readRecord(OptionalLong number) throws InterruptedException {
    replica.requireReady();
    GroupState state = replica.getState();
    if (number.isEmpty() || !WitnessPolicy.isWitnessed(state, number.getAsLong())) {
      state = replica.readConfirmed();
    }
    long latest = WitnessPolicy.findLatestServed(state).orElse(-1);
    if (latest < 0 && (number.isEmpty() || state.getVersionsCount() == 0)) {
      throw new RefusedException(Reason.BUSY, WitnessPolicy.describeWait(state));
    }
    long requested = number.orElse(latest);
    if (requested < 0 || requested >= state.getVersionsCount()) {
      throw new RefusedException(
          Reason.NOT_FOUND, "version " + requested + " does not exist; the latest is " + latest);
    }
    return witnesses.awaitWitnessed(requested);
  }
}
