package org.nareva.keyholder.checkpoint;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.nareva.config.NodeConfig.Membership;
import org.nareva.config.Role;
import org.nareva.documents.HolderAnswers;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.HolderSpendsGrpc;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendAnswers;
import org.nareva.protocol.v1.SpendRequest;
import org.nareva.protocol.v1.SpendRequests;
import org.nareva.transport.Callers;

/** Writes the {@link HeaderSection}, and answers the sites' questions about it. Thread-safe. */
public final class ApprovedHeaders extends HolderSpendsGrpc.HolderSpendsImplBase {
  private record ParsedSection(ByteString value, Map<String, Signed> headersBySite) {}

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("header-writer").factory());
  private final HolderCheckpoint checkpoint;
  private final Supplier<Membership> membership;
  private ByteString storedManifest = ByteString.EMPTY;
  private volatile ParsedSection cache = new ParsedSection(ByteString.EMPTY, Map.of());

  public ApprovedHeaders(HolderCheckpoint checkpoint, Supplier<Membership> membership) {
    this.checkpoint = checkpoint;
    this.membership = membership;
  }

  /** Starts {@link #storeManifest}, so that its fsync overlaps the collection of the approvals. */
  public void startStoring(ByteString manifest) {
    writer.execute(
        () -> {
          try {
            storeManifest(manifest);
          } catch (RefusedException _) {
            // The call for the share sum repeats the write, and reports its failure.
          }
        });
  }

  /** Waits for a write in progress, which must not overlap those of the next start. */
  public void close() {
    var _ = MoreExecutors.shutdownAndAwaitTermination(writer, CLOSE_TIMEOUT);
  }

  /** Returns once the headers of a manifest that this holder has approved are durable. */
  public synchronized void storeManifest(ByteString manifest) {
    if (manifest.equals(storedManifest)) {
      return;
    }
    try {
      checkpoint.updateSection(
          HeaderSection.NAME,
          HeaderSection.encodeHeaders(
              Manifest.parseFrom(manifest).getRegionsList().stream()
                  .flatMap(region -> region.getHeadersList().stream())
                  .toList()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("an approved manifest cannot be parsed", e);
    }
    storedManifest = manifest;
  }

  @Override
  public void readSpends(SpendRequests requests, StreamObserver<SpendAnswers> response) {
    Callers.require(caller -> caller.role() == Role.NATIONAL);
    response.onNext(createAnswers(requests));
    response.onCompleted();
  }

  private SpendAnswers createAnswers(SpendRequests requests) {
    if (!checkpoint.isReady()) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "this key holder is empty, and has not caught up");
    }
    ByteString value = checkpoint.getSection(HeaderSection.NAME);
    ParsedSection section = cache;
    if (!section.value().equals(value)) {
      section = new ParsedSection(value, HeaderSection.parseHeaders(value));
      cache = section;
    }
    Membership self = membership.get();
    SpendAnswers.Builder answers = SpendAnswers.newBuilder();
    for (SpendRequest request : requests.getRequestsList()) {
      var header = Optional.ofNullable(section.headersBySite().get(request.getSiteId()));
      answers.addAnswers(HolderAnswers.sign(self.identity(), self.roster(), request, header));
    }
    return answers.build();
  }
}
