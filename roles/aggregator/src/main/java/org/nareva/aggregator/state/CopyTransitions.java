package org.nareva.aggregator.state;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.nareva.aggregator.v1.CopyCommand;
import org.nareva.aggregator.v1.CopyState;
import org.nareva.aggregator.v1.FileChange;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.CopyProgress;
import org.nareva.protocol.v1.Phase;

/** A region's copy of the served records, and its list of copied files. */
public final class CopyTransitions {
  private CopyTransitions() {}

  static GroupState apply(GroupState state, CopyCommand command) {
    CopyState copies = state.getCopies();
    CopyState.Builder next = copies.toBuilder();
    switch (command.getKindCase()) {
      case STORE_CHAIN -> next = storeChain(copies, command.getStoreChain()).toBuilder();
      case ADD_FILE -> next.addRecentFileChanges(createChange(command.getAddFile(), false));
      case REMOVE_FILES -> {
        for (BlobRef file : command.getRemoveFiles().getFilesList()) {
          next.addRecentFileChanges(createChange(file, true));
        }
      }
      case STORE_CONTROLS ->
          next.setControls(
              Comparators.max(
                  copies.getControls(),
                  command.getStoreControls(),
                  CheckpointPolicy.CONTROL_ORDER));
      case KIND_NOT_SET -> throw new IllegalStateException("copy command has an unknown kind");
    }
    return state.toBuilder().setCopies(next).build();
  }

  private static ByteString createChange(BlobRef file, boolean isRemoval) {
    return FileChange.newBuilder()
        .setHash(file.getHash())
        .setSize(file.getSize())
        .setIsRemoval(isRemoval)
        .build()
        .toByteString();
  }

  public static FileChange parseChange(ByteString change) {
    return Rounds.parseCommitted(FileChange.parser(), change);
  }

  public static BlobRef getFile(FileChange change) {
    return BlobRef.newBuilder().setHash(change.getHash()).setSize(change.getSize()).build();
  }

  /** An update changes nothing unless it attaches to the stored chain and keeps its served part. */
  public static CopyState storeChain(CopyState copies, ChainUpdate update) {
    PagedList stored = Chains.listRecords(copies);
    List<ByteString> records = new ArrayList<>(update.getEarlierRecordsList());
    records.add(update.getHead().getRecord());
    if (!RecordChains.isAttached(stored, records)) {
      return copies;
    }
    PagedList chain =
        stored.replaceSuffix((int) Versions.parse(records.getFirst()).getNumber(), records);
    int servedCount = (int) copies.getServedCount();
    if (servedCount > 0 && !RecordChains.containsRecord(chain, stored.get(servedCount - 1))) {
      return copies;
    }
    CopyState.Builder next =
        Chains.setRecords(copies, chain)
            .clearGeneration()
            .setHasCertifiedRecord(true)
            .setServedCount(chain.size());
    if (chain.size() > servedCount
        || update.getHead().getRosterVersion()
            > RegionalRecords.getHead(copies).getRosterVersion()) {
      RegionalRecords.addSignatures(next, update.getHead());
    }
    return next.build();
  }

  public static CopyProgress createProgress(GroupState state) {
    Round round = state.getRound();
    return CopyProgress.newBuilder()
        .setServedCount(state.getCopies().getServedCount())
        .setHasCertifiedRecord(state.getCopies().getHasCertifiedRecord())
        .setControlEpoch(state.getCopies().getControls().getEpoch())
        .setControlRevision(state.getCopies().getControls().getRevision())
        .setRound(round.getNumber())
        .setSpecHash(round.getSpec().isEmpty() ? ByteString.EMPTY : Hashes.compute(round.getSpec()))
        .setDeliveredSummary(round.getPhase() == Phase.PHASE_ENDED && !round.hasRefusal())
        .build();
  }
}
