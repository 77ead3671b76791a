package org.nareva.client;

import io.grpc.stub.StreamObserver;
import java.io.UncheckedIOException;
import org.nareva.config.Member;
import org.nareva.config.ReaderList;
import org.nareva.config.Role;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ReaderSet;
import org.nareva.protocol.v1.ReadersGrpc;
import org.nareva.protocol.v1.Reason;
import org.nareva.transport.Callers;

/** A server's side of the exchange of reader lists. */
public final class ReaderService extends ReadersGrpc.ReadersImplBase {
  private final ReaderStore store;

  public ReaderService(ReaderStore store) {
    this.store = store;
  }

  @Override
  public void exchangeReaders(ReaderSet request, StreamObserver<ReaderSet> response) {
    Member caller =
        Callers.require(member -> member.role() == Role.OPERATOR || member.role().isAggregator());
    if (caller.role() == Role.REGION) {
      store.requestConfirmation(); // The caller may be the last region that this replica needs.
    }
    // Read first, so that the reply's list is at least the confirmed one.
    boolean isCurrent = store.isCurrent();
    ReaderList list;
    try {
      list = store.mergeEntries(request.getEntriesList(), caller);
      if (store.isHolder()
          && caller.role() == Role.NATIONAL
          && request.getIsCurrent()
          && list.getDigest().equals(request.getDigest())) {
        store.markCurrent();
      }
    } catch (UncheckedIOException e) {
      throw new RefusedException(
          Reason.STORAGE_FAILURE, "cannot store the readers: " + e.getCause());
    }
    ReaderSet.Builder reply =
        list.getDigest().equals(request.getDigest())
            ? ReaderSet.newBuilder().setDigest(list.getDigest())
            : list.toMessage().toBuilder();
    response.onNext(reply.setIsCurrent(isCurrent).build());
    response.onCompleted();
  }
}
