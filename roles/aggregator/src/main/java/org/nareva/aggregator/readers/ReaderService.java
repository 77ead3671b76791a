package org.nareva.aggregator.readers;

import io.grpc.stub.StreamObserver;
import java.io.UncheckedIOException;
import org.nareva.client.ReaderStore;
import org.nareva.config.Member;
import org.nareva.config.ReaderList;
import org.nareva.config.Role;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ReaderSet;
import org.nareva.protocol.v1.ReadersGrpc;
import org.nareva.protocol.v1.Reason;
import org.nareva.transport.Callers;

/** A replica's side of the exchange of reader lists. */
public final class ReaderService extends ReadersGrpc.ReadersImplBase {
  private final ReaderStore store;

  public ReaderService(ReaderStore store) {
    this.store = store;
  }

  @Override
  public void exchangeReaders(ReaderSet request, StreamObserver<ReaderSet> response) {
    Member caller =
        Callers.require(member -> member.role() == Role.OPERATOR || member.role().isAggregator());
    ReaderList list;
    try {
      list = store.mergeEntries(request.getEntriesList(), caller);
    } catch (UncheckedIOException e) {
      throw new RefusedException(
          Reason.STORAGE_FAILURE, "cannot store the readers: " + e.getCause());
    }
    response.onNext(
        list.getDigest().equals(request.getDigest())
            ? ReaderSet.newBuilder().setDigest(list.getDigest()).build()
            : list.toMessage());
    response.onCompleted();
  }
}
