package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

final class TestChains {
  private TestChains() {}

  /** Returns a hash chain in which version n is of round n, and has one file of its own. */
  static List<ByteString> createChain(int recordCount, long fileSize) {
    List<ByteString> records = new ArrayList<>();
    for (int number = 0; number < recordCount; number++) {
      ByteString hash = Hashes.compute(ByteString.copyFromUtf8("model " + number));
      records.add(
          Version.newBuilder()
              .setNumber(number)
              .setRound(number)
              .setPreviousHash(number == 0 ? ByteString.EMPTY : Hashes.compute(records.getLast()))
              .setWeights(BlobRef.newBuilder().setHash(hash).setSize(fileSize))
              .build()
              .toByteString());
    }
    return records;
  }
}
