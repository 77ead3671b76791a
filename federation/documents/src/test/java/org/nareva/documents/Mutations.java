package org.nareva.documents;

import com.google.protobuf.ByteString;
import java.util.Random;

/** Byte-level mutations for seeded fuzz tests. The result always differs from the input. */
final class Mutations {
  private static final byte[] HUGE_VARINT = {-1, -1, -1, -1, 7};

  private Mutations() {}

  static byte[] mutate(byte[] input, Random random) {
    return mutate(input, 0, input.length, random);
  }

  /** Applies one mutation at an index in {@code [start, end)}. */
  static byte[] mutate(byte[] input, int start, int end, Random random) {
    int index = random.nextInt(start, end);
    ByteString bytes = ByteString.copyFrom(input);
    byte[] noise = new byte[random.nextInt(1, 16)];
    random.nextBytes(noise);
    ByteString suffix =
        switch (random.nextInt(5)) {
          case 0 -> ByteString.EMPTY;
          case 1 -> bytes.substring(index + 1);
          case 2 -> ByteString.copyFrom(noise).concat(bytes.substring(index));
          case 3 -> ByteString.copyFrom(HUGE_VARINT).concat(bytes.substring(index + 1));
          default ->
              ByteString.copyFrom(new byte[] {(byte) (input[index] ^ (1 << random.nextInt(8)))})
                  .concat(bytes.substring(index + 1));
        };
    return bytes.substring(0, index).concat(suffix).toByteArray();
  }
}
