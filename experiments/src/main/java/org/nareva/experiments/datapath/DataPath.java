package org.nareva.experiments.datapath;

/** Where the three replicas of a region receive and copy payloads. */
enum DataPath {
  /** The product: the leader receives every upload, and one follower gets a copy. */
  LEADER(1),
  /** As {@link #LEADER}, and the third replica fetches each payload once it is accepted. */
  THREE_COPIES(1),
  /**
   * Each replica leads its own Raft group for a third of the sites. The partial sums are not
   * merged, which favours this path.
   */
  SPREAD(3);

  static final int REPLICA_COUNT = 3;

  /** Replica {@code i} leads group {@code i}. */
  final int groupCount;

  DataPath(int groupCount) {
    this.groupCount = groupCount;
  }
}
