package org.nareva.replication;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.ratis.thirdparty.io.grpc.Drainable;
import org.apache.ratis.thirdparty.io.grpc.KnownLength;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;

/** The unary calls between replicas. Requests and replies are byte arrays. */
enum PeerMethod {
  REQUEST_VOTE,
  APPEND_ENTRIES,
  INSTALL_SNAPSHOT,
  GET_LOG_POSITION,
  COMMIT_START_ENTRY,
  GET_READ_INDEX,
  GET_PAYLOAD_STATUS,
  PUSH_PAYLOAD,
  READ_PAYLOAD;

  static final String SERVICE_NAME = "nareva.replication.v1.Peer";

  MethodDescriptor<byte[], byte[]> getDescriptor() {
    return MethodDescriptor.newBuilder(BytesMarshaller.INSTANCE, BytesMarshaller.INSTANCE)
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, name()))
        .build();
  }

  /** Bulk calls have their own connection, so that heartbeats never queue behind them. */
  boolean isBulk() {
    return this == PUSH_PAYLOAD || this == READ_PAYLOAD || this == INSTALL_SNAPSHOT;
  }

  private enum BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    INSTANCE;

    @Override
    public InputStream stream(byte[] message) {
      return new MessageStream(message);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        if (!(stream instanceof KnownLength)) {
          return stream.readAllBytes();
        }
        byte[] message = new byte[stream.available()];
        new DataInputStream(stream).readFully(message);
        return message;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Lets gRPC copy a message into its frame in one step. */
  private static final class MessageStream extends ByteArrayInputStream
      implements Drainable, KnownLength {
    MessageStream(byte[] message) {
      super(message);
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      int length = count - pos;
      target.write(buf, pos, length);
      pos = count;
      return length;
    }
  }
}
