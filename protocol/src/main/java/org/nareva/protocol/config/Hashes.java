package org.nareva.protocol.config;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.HexFormat;

final class Hashes {
  private Hashes() {}

  static ByteString compute(byte[] content) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(content).asBytes());
  }

  static ByteString compute(ByteString content) {
    return compute(content.toByteArray());
  }

  static String toHex(ByteString bytes) {
    return HexFormat.of().formatHex(bytes.toByteArray());
  }
}
