package org.nareva.migration;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RegionalRecords;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.documents.Versions;
import org.nareva.migration.format4.v1.WitnessState;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.SignedVersion;

/** Keeps the signed heads from which the first national leader of format 5 seeds the holders. */
final class CheckpointUpgrade implements StateUpgrade.Step {
  @Override
  public void upgrade(
      Tier tier, org.nareva.migration.format4.v1.GroupState old, GroupState.Builder state) {
    if (tier == Tier.REGIONAL) {
      upgradeRegion(old.getWitness(), state);
      return;
    }
    // Replicas cannot validate a recovered record, since they lack its summaries.
    ChainHead head = convertHead(old.getRecovery().getRecoveredHead());
    ByteString record = head.getVersion().getRecord();
    long count = Versions.parse(record).getNumber() + 1;
    if (count > state.getRecovery().getServed().getCount()
        && RecordChains.containsRecord(Chains.listVersions(state), record)) {
      state.getRecoveryBuilder().getServedBuilder().setCount(count).setHead(head);
    }
  }

  /** Formats 2 and 3 may have stored the last record's signatures only in the head. */
  private static void upgradeRegion(WitnessState witness, GroupState.Builder state) {
    SignedVersion head = convertHead(witness.getHead()).getVersion();
    if (witness.getRecordsCount() > 0 && !RegionalRecords.getHead(state.getCopies()).equals(head)) {
      RegionalRecords.addSignatures(state.getCopiesBuilder(), head);
    }
  }

  private static ChainHead convertHead(org.nareva.migration.format4.v1.ChainHead head) {
    return Rounds.parseCommitted(
        DiscardUnknownFieldsParser.wrap(ChainHead.parser()), head.toByteString());
  }
}
