package org.nareva.aggregator;

import com.google.common.io.ByteStreams;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.UploadChunk;

/**
 * Parses a call's chunks with one copy, into one array: a chunk's data is valid only until the next
 * chunk is parsed. gRPC's marshaller allocates and copies each chunk twice.
 */
final class UploadChunkMarshaller implements MethodDescriptor.Marshaller<UploadChunk> {
  /** A later chunk of the same length is larger by at most this. */
  private static final int MAX_OFFSET_FIELD_SIZE = 11;

  private static final MethodDescriptor.Marshaller<UploadChunk> COPYING =
      AggregatorGrpc.getUploadMethod().getRequestMarshaller();

  /** gRPC parses a call's messages in that call's context, which it cancels at the end. */
  private final Map<Context, byte[]> buffersByCall = new ConcurrentHashMap<>();

  /** Returns {@code service} with this marshaller for its uploads. */
  static BindableService install(AggregatorGrpc.AggregatorImplBase service) {
    var upload = AggregatorGrpc.getUploadMethod();
    var definition = ServerServiceDefinition.builder(AggregatorGrpc.SERVICE_NAME);
    for (ServerMethodDefinition<?, ?> method : service.bindService().getMethods()) {
      if (!method.getMethodDescriptor().getFullMethodName().equals(upload.getFullMethodName())) {
        definition.addMethod(method);
      }
    }
    definition.addMethod(
        upload.toBuilder(new UploadChunkMarshaller(), upload.getResponseMarshaller()).build(),
        ServerCalls.asyncClientStreamingCall(service::upload));
    return definition::build;
  }

  @Override
  public InputStream stream(UploadChunk chunk) {
    return COPYING.stream(chunk);
  }

  @Override
  public UploadChunk parse(InputStream stream) {
    if (!(stream instanceof KnownLength)) {
      return COPYING.parse(stream);
    }
    try {
      int size = stream.available();
      byte[] buffer = getBuffer(size);
      ByteStreams.readFully(stream, buffer, 0, size);
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(buffer, 0, size).newCodedInput();
      input.enableAliasing(true);
      return UploadChunk.parseFrom(input);
    } catch (IOException e) {
      throw Status.INTERNAL.withDescription("invalid chunk").withCause(e).asRuntimeException();
    }
  }

  private byte[] getBuffer(int size) {
    Context call = Context.current();
    byte[] buffer = buffersByCall.get(call);
    if (buffer == null || buffer.length < size) {
      buffer = new byte[size + MAX_OFFSET_FIELD_SIZE];
      if (buffersByCall.put(call, buffer) == null) {
        call.addListener(_ -> buffersByCall.remove(call), Runnable::run);
      }
    }
    return buffer;
  }
}
