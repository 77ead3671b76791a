package org.nareva.replication.consensus;

import java.io.IOException;

/** What consensus knows of the payload store. */
public interface PayloadHooks {
  /** Returns whether this replica may vote although it is not ready yet. */
  boolean allowsEarlyVote();

  /** Returns whether a peer can process payloads much faster. It ranks the candidates. */
  boolean isSlowReplica();

  /** Returns the number of payloads in use that this disk lacks. It ranks the candidates. */
  int countMissing();

  /** Fetches every payload that a command uses, or that the leader is about to commit. */
  void fetchAllPayloads() throws IOException;
}
