package org.nareva.replication;

/** The calls between replicas. A call's code on the wire never changes. */
enum PeerMethod {
  REQUEST_VOTE(1),
  APPEND_ENTRIES(2),
  INSTALL_SNAPSHOT(3),
  GET_LOG_POSITION(4),
  COMMIT_START_ENTRY(5),
  GET_READ_INDEX(6),
  GET_PAYLOAD_STATUS(7),
  PUSH_PAYLOAD(8),
  READ_PAYLOAD(9),
  GET_FAILOVER_STATUS(10);

  final byte code;

  PeerMethod(int code) {
    this.code = (byte) code;
  }
}
