package org.nareva.aggregator.transfers;

import com.google.common.io.ByteStreams;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.transport.ServerLimits;

/**
 * Parses an upload's chunk with one copy, into a pooled array: its data is valid only until the
 * listener's {@code onMessage} returns. gRPC's marshaller allocates and copies each chunk twice.
 *
 * <p>It must also be the server's first interceptor: {@link #interceptCall} releases the array. The
 * array of a forwarded chunk never returns to the pool.
 */
public final class UploadChunkMarshaller
    implements MethodDescriptor.Marshaller<UploadChunk>, ServerInterceptor {
  private static final int MAX_MESSAGE_SIZE = ServerLimits.MAX_UPLOAD_CHUNK_SIZE + 64;
  private static final MethodDescriptor.Marshaller<UploadChunk> COPYING =
      AggregatorGrpc.getUploadMethod().getRequestMarshaller();

  private final ArrayPool arrays = new ArrayPool(MAX_MESSAGE_SIZE);

  /** gRPC parses a message on the thread that then delivers it. */
  @SuppressWarnings("ThreadLocalUsage") // Each value is removed after its message.
  private final ThreadLocal<byte @Nullable []> currentArray = new ThreadLocal<>();

  /** Returns {@code upload} with this marshaller for its requests. */
  MethodDescriptor<UploadChunk, Receipt> attachTo(MethodDescriptor<UploadChunk, Receipt> upload) {
    return upload.toBuilder(this, upload.getResponseMarshaller()).build();
  }

  @Override
  public InputStream stream(UploadChunk chunk) {
    return COPYING.stream(chunk);
  }

  @Override
  public UploadChunk parse(InputStream stream) {
    try {
      int size = stream.available();
      if (!(stream instanceof KnownLength) || size > MAX_MESSAGE_SIZE) {
        return COPYING.parse(stream);
      }
      byte[] buffer = arrays.acquire();
      currentArray.set(buffer);
      ByteStreams.readFully(stream, buffer, 0, size);
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(buffer, 0, size).newCodedInput();
      input.enableAliasing(true);
      return UploadChunk.parseFrom(input);
    } catch (IOException e) {
      throw Status.INTERNAL.withDescription("invalid chunk").withCause(e).asRuntimeException();
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      public void onMessage(Q message) {
        byte[] array = currentArray.get();
        currentArray.remove();
        super.onMessage(message);
        if (array != null) {
          arrays.release(array);
        }
      }
    };
  }
}
