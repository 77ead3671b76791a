package org.nareva.migration.format4;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.nareva.migration.format4.v1.BlobRef;
import org.nareva.migration.format4.v1.ChainUpdate;
import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.WitnessCommand;
import org.nareva.migration.format4.v1.WitnessState;

/** A region's copy of the version chain: its transitions, and its replies to the national tier. */
final class WitnessTransitions {
  private WitnessTransitions() {}

  static GroupState apply(GroupState state, WitnessCommand command) {
    WitnessState witness = state.getWitness();
    WitnessState.Builder next = witness.toBuilder();
    switch (command.getKindCase()) {
      case CLAIM_GENERATION ->
          next.setClaimedGeneration(
              Math.max(witness.getClaimedGeneration(), command.getClaimGeneration()));
      case STORE_CHAIN -> next = storeChain(witness, command.getStoreChain()).toBuilder();
      case ADD_FILE -> {
        if (!witness.getFilesList().contains(command.getAddFile())) {
          next.addFiles(command.getAddFile());
        }
      }
      case REMOVE_FILES -> {
        List<BlobRef> files = new ArrayList<>(witness.getFilesList());
        files.removeAll(command.getRemoveFiles().getFilesList());
        next.clearFiles().addAllFiles(files);
      }
      case KIND_NOT_SET -> throw new IllegalStateException("witness command has an unknown kind");
    }
    return state.toBuilder().setWitness(next).build();
  }

  /**
   * Returns {@code witness} after {@code update}. An update changes nothing if it is of an earlier
   * generation or roster, does not attach to the stored chain, or would discard a witnessed record.
   *
   * <p>The first update of a generation discards the records after its head, which were never
   * served. The stored chain is therefore always a prefix of its generation's chain.
   */
  static WitnessState storeChain(WitnessState witness, ChainUpdate update) {
    List<ByteString> stored = witness.getRecordsList();
    List<ByteString> records = new ArrayList<>(update.getEarlierRecordsList());
    records.add(update.getHead().getVersion().getRecord());
    long rosterVersion = update.getHead().getVersion().getRosterVersion();
    long storedRosterVersion = witness.getHead().getVersion().getRosterVersion();
    if (update.getGeneration() < witness.getGeneration()
        || rosterVersion < storedRosterVersion
        || !RecordChains.isAttached(stored, records)) {
      return witness;
    }
    int firstNumber = (int) Rounds.parseVersion(records.getFirst()).getNumber();
    records.addAll(0, stored.subList(0, firstNumber));
    boolean isNewGeneration = update.getGeneration() > witness.getGeneration();
    int immutableCount = isNewGeneration ? (int) witness.getWitnessedCount() : stored.size();
    if (immutableCount > 0
        && !RecordChains.containsRecord(records, stored.get(immutableCount - 1))) {
      return witness;
    }
    WitnessState.Builder next =
        witness.toBuilder()
            .setClaimedGeneration(Math.max(witness.getClaimedGeneration(), update.getGeneration()))
            .setGeneration(update.getGeneration())
            .clearRecords()
            .addAllRecords(records)
            .setWitnessedCount(
                Math.clamp(
                    update.getWitnessedCount(), witness.getWitnessedCount(), records.size()));
    if (isNewGeneration || records.size() > stored.size() || rosterVersion > storedRosterVersion) {
      next.setHead(update.getHead());
      RegionalRecords.addSignatures(next, update.getHead().getVersion());
    }
    if (isNewGeneration
        || update.getControls().getRevision() > witness.getControls().getRevision()) {
      next.setControls(update.getControls());
    }
    return next.build();
  }
}
