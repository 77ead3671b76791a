package org.nareva.aggregator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import org.junit.jupiter.api.Test;
import org.nareva.storage.BlobId;

class VerifyingSinkTest {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final VerifyingSink sink =
      new VerifyingSink(BlobId.compute(new byte[] {1, 2, 3}), Channels.newChannel(output)::write);

  @Test
  void relaysIntactContent() throws IOException {
    sink.accept(ByteBuffer.wrap(new byte[] {1, 2}));
    sink.accept(ByteBuffer.wrap(new byte[] {3}));

    assertThat(output.toByteArray()).containsExactly(1, 2, 3);
  }

  @Test
  void withholdsLastChunkOfCorruptContent() throws IOException {
    sink.accept(ByteBuffer.wrap(new byte[] {1, 0}));

    assertThatIOException().isThrownBy(() -> sink.accept(ByteBuffer.wrap(new byte[] {3})));
    assertThat(output.size()).isEqualTo(2);
  }
}
