package org.nareva.transport;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Optional;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Refusal;

/** Carries a {@link RefusedException} across a call, in the status and a trailer. */
public final class Refusals {
  private static final Metadata.Key<byte[]> TRAILER =
      Metadata.Key.of("nareva-refusal-bin", Metadata.BINARY_BYTE_MARSHALLER);

  /** Keeps the escaped description and the trailer within gRPC's 8 KiB limit on metadata. */
  private static final int MAX_DETAIL_LENGTH = 500;

  private Refusals() {}

  public static StatusRuntimeException toStatusException(RefusedException refusal) {
    Metadata trailers = new Metadata();
    return toStatus(refusal, trailers).asRuntimeException(trailers);
  }

  /** Adds the refusal to {@code trailers}, and returns the status to send with them. */
  static Status toStatus(RefusedException refusal, Metadata trailers) {
    String detail = Ascii.truncate(refusal.getRefusal().getDetail(), MAX_DETAIL_LENGTH, "...");
    trailers.put(TRAILER, refusal.getRefusal().toBuilder().setDetail(detail).build().toByteArray());
    Status status =
        switch (refusal.getReason()) {
          case UNAUTHORIZED -> Status.PERMISSION_DENIED;
          case MALFORMED -> Status.INVALID_ARGUMENT;
          case NOT_FOUND -> Status.NOT_FOUND;
          default -> refusal.isRetryable() ? Status.UNAVAILABLE : Status.FAILED_PRECONDITION;
        };
    return status.withDescription(refusal.getReason() + ": " + detail);
  }

  /** Returns the refusal that {@code failure} or one of its causes is or carries. */
  public static Optional<RefusedException> find(Throwable failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof RefusedException refusal) {
        return Optional.of(refusal);
      }
    }
    Metadata trailers = Status.trailersFromThrowable(failure);
    byte[] encoded = trailers == null ? null : trailers.get(TRAILER);
    if (encoded == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(new RefusedException(Refusal.parseFrom(encoded)));
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty();
    }
  }
}
