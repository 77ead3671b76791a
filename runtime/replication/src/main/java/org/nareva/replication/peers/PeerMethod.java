package org.nareva.replication.peers;

/** The calls between replicas. Each protocol version has its own range of codes on the wire. */
public enum PeerMethod {
  REQUEST_VOTE(1),
  APPEND_ENTRIES(2),
  INSTALL_SNAPSHOT(3),
  GET_LOG_POSITION(4),
  COMMIT_START_ENTRY(5),
  GET_READ_INDEX(6),
  GET_PAYLOAD_STATUS(7),
  PUSH_PAYLOAD(8),
  READ_PAYLOAD(9),
  GET_FAILOVER_STATUS(10),
  LIST_PUSHES(11),
  FETCH_ALL_PAYLOADS(12),
  AWAIT_PAYLOAD_LENGTH(13),
  START_ELECTION(18),
  CHECK_HEALTH(19),
  DISCARD_PROBE(20);

  static final int PROTOCOL_VERSION = 6;
  private static final int CODES_PER_VERSION = 32;

  final byte code;

  PeerMethod(int index) {
    code = (byte) ((PROTOCOL_VERSION - 1) * CODES_PER_VERSION + index);
  }

  static int getProtocolVersion(byte code) {
    return Byte.toUnsignedInt(code) / CODES_PER_VERSION + 1;
  }
}
