package org.nareva.migration.format4;

import com.google.protobuf.ByteString;
import java.util.List;
import org.nareva.migration.format4.v1.Version;
import org.nareva.protocol.Hashes;

/** Operations on lists of consecutive serialized {@code Version} records, oldest first. */
final class RecordChains {

  private RecordChains() {}

  /**
   * Returns whether {@code records} continue {@code prefix}, which starts at version 0.
   *
   * @throws org.nareva.protocol.RefusedCommandException MALFORMED if a record cannot be parsed
   */
  static boolean isContinuation(List<ByteString> prefix, List<ByteString> records) {
    long number = prefix.size();
    ByteString previousHash =
        prefix.isEmpty() ? ByteString.EMPTY : Hashes.compute(prefix.getLast());
    for (ByteString record : records) {
      Version version = Rounds.parseVersion(record);
      if (version.getNumber() != number++ || !version.getPreviousHash().equals(previousHash)) {
        return false;
      }
      previousHash = Hashes.compute(record);
    }
    return true;
  }

  /** Returns whether {@code records} continue some prefix of {@code chain}. */
  static boolean isAttached(List<ByteString> chain, List<ByteString> records) {
    long firstNumber = Rounds.parseVersion(records.getFirst()).getNumber();
    return firstNumber <= chain.size()
        && isContinuation(chain.subList(0, (int) firstNumber), records);
  }

  /** Returns whether {@code chain}, which starts at version 0, has {@code record}. */
  static boolean containsRecord(List<ByteString> chain, ByteString record) {
    long number = Rounds.parseVersion(record).getNumber();
    return number < chain.size() && chain.get((int) number).equals(record);
  }
}
