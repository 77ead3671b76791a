package org.nareva.aggregator.copies;

import static org.nareva.aggregator.rpc.MethodBinder.sendReply;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.CopyTransitions;
import org.nareva.aggregator.state.FileRetention;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RegionalRecords;
import org.nareva.aggregator.v1.CopyCommand;
import org.nareva.aggregator.v1.CopyState;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.Role;
import org.nareva.documents.VersionSignatures;
import org.nareva.protocol.v1.Bitmap;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainPage;
import org.nareva.protocol.v1.ChainPageRequest;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.ChainUpdateReply;
import org.nareva.protocol.v1.Controls;
import org.nareva.protocol.v1.CopiesGrpc;
import org.nareva.protocol.v1.CopyRange;
import org.nareva.protocol.v1.CopyVersionReply;
import org.nareva.protocol.v1.CopyVersionRequest;
import org.nareva.protocol.v1.FileQuery;
import org.nareva.protocol.v1.RepairProgress;
import org.nareva.protocol.v1.RepairRequest;
import org.nareva.transport.Callers;

/** The gRPC service through which the national tier stores and reads a region's copies. */
public final class CopyService extends CopiesGrpc.CopiesImplBase {
  private final LocalReplica replica;
  private final VersionFileCopier copier;
  private final CopyRepairs repairs;

  public CopyService(LocalReplica replica, VersionFileCopier copier) {
    this.replica = replica;
    this.copier = copier;
    repairs = new CopyRepairs(copier);
  }

  @Override
  public void copyVersion(CopyVersionRequest request, StreamObserver<CopyVersionReply> response) {
    requireNationalAtLeader();
    RegionalRecords.requireNoConflict(replica.getState(), request.getRecord());
    sendReply(
        response,
        () -> {
          copier.copyVersion(request.getRecord());
          return CopyVersionReply.getDefaultInstance();
        });
  }

  @Override
  public void prefetchFile(BlobRef file, StreamObserver<CopyVersionReply> response) {
    requireNationalAtLeader();
    sendReply(
        response,
        () -> {
          copier.startPrefetch(file);
          return CopyVersionReply.getDefaultInstance();
        });
  }

  @Override
  public void storeChain(ChainUpdate update, StreamObserver<ChainUpdateReply> response) {
    requireNationalAtLeader();
    sendReply(
        response,
        () -> {
          // The applied state is committed, so a repeated update needs no log entry.
          CopyState copies = replica.getState().getCopies();
          if (!CopyTransitions.storeChain(copies, update).equals(copies)) {
            VersionSignatures.verify(update.getHead(), replica.getRoster());
            replica.commit(Commands.createCopy(CopyCommand.newBuilder().setStoreChain(update)));
          }
          GroupState state = replica.getState();
          return ChainUpdateReply.newBuilder()
              .setStored(
                  RecordChains.containsRecord(
                      RegionalRecords.listFinalRecords(state), update.getHead().getRecord()))
              .setProgress(CopyTransitions.createProgress(state))
              .build();
        });
  }

  @Override
  public void storeControls(Controls controls, StreamObserver<CopyVersionReply> response) {
    requireNationalAtLeader();
    sendReply(
        response,
        () -> {
          replica.commit(Commands.createCopy(CopyCommand.newBuilder().setStoreControls(controls)));
          return CopyVersionReply.getDefaultInstance();
        });
  }

  @Override
  public void readChain(ChainPageRequest request, StreamObserver<ChainPage> response) {
    requireNationalAtLeader();
    sendReply(
        response,
        () -> {
          GroupState state = replica.readLinearizable();
          CopyState copies = state.getCopies();
          ChainPage.Builder page =
              ChainPage.newBuilder()
                  .setProgress(CopyTransitions.createProgress(state))
                  .setGeneration(copies.getGeneration())
                  .setControls(copies.getControls())
                  .addAllRecords(
                      RecordChains.getPage(Chains.listRecords(copies), request.getFirstNumber()));
          return (Chains.listRecords(copies).size() > 0
                  ? page.setHead(RegionalRecords.getHead(copies))
                  : page)
              .build();
        });
  }

  @Override
  public void findFiles(FileQuery query, StreamObserver<Bitmap> response) {
    requireNationalAtLeader();
    sendReply(
        response,
        () -> {
          var _ = replica.readLinearizable();
          return createBitmap(
              query.getFilesCount(),
              index -> replica.applied.files.isCopied(query.getFiles(index)));
        });
  }

  @Override
  public void findVersions(CopyRange range, StreamObserver<Bitmap> response) {
    requireNationalAtLeader();
    sendReply(
        response,
        () -> {
          GroupState state = replica.readLinearizable();
          List<ByteString> records = RegionalRecords.listFinalRecords(state);
          int firstNumber = Math.clamp(range.getFirstNumber(), 0, records.size());
          int endNumber = Math.clamp(range.getEndNumber(), firstNumber, records.size());
          return createBitmap(
              Math.min(endNumber - firstNumber, CopyAuditor.PAGE_SIZE),
              index ->
                  FileRetention.listAuditedFiles(records, firstNumber + index).stream()
                      .allMatch(replica.applied.files::isCopied));
        });
  }

  @Override
  public void repairCopy(RepairRequest request, StreamObserver<RepairProgress> response) {
    requireNationalAtLeader();
    RegionalRecords.requireNoConflict(replica.getState(), request.getRecord());
    sendReply(response, () -> repairs.repairCopy(request));
  }

  private static Bitmap createBitmap(int length, IntPredicate isSet) {
    var bits = new BitSet();
    IntStream.range(0, length).filter(isSet).forEach(bits::set);
    return Bitmap.newBuilder().setBits(ByteString.copyFrom(bits.toByteArray())).build();
  }

  private void requireNationalAtLeader() {
    Callers.require(caller -> caller.role() == Role.NATIONAL);
    replica.requireLeader();
  }
}
