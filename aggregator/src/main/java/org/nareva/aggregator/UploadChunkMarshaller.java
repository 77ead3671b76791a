package org.nareva.aggregator;

import com.google.common.io.ByteStreams;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.BindableService;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.io.InputStream;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.UploadChunk;

/**
 * Parses an upload's chunks with one allocation and one copy. gRPC's marshaller needs two of each,
 * because its thread-local buffer is new on every virtual thread.
 */
final class UploadChunkMarshaller implements MethodDescriptor.Marshaller<UploadChunk> {
  private static final MethodDescriptor.Marshaller<UploadChunk> COPYING =
      AggregatorGrpc.getUploadMethod().getRequestMarshaller();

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
      byte[] message = new byte[stream.available()];
      ByteStreams.readFully(stream, message);
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(message).newCodedInput();
      input.enableAliasing(true);
      return UploadChunk.parseFrom(input);
    } catch (IOException e) {
      throw Status.INTERNAL.withDescription("invalid chunk").withCause(e).asRuntimeException();
    }
  }
}
