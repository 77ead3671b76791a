package org.nareva.replication.consensus;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.util.function.CheckedFunction;
import org.nareva.storage.BlobId;

/** What consensus knows of the payload store. */
public interface PayloadHooks {
  /** Returns whether this replica may vote although it is not ready yet. */
  boolean allowsEarlyVote();

  /** Returns the number of payloads in use that this disk lacks. It ranks the candidates. */
  int countMissing();

  /** Is called after each applied entry, and must not block. */
  void handleApplied(List<BlobId> payloads);

  /** Passes the leading entries of {@code request} whose payloads are here to {@code append}. */
  AppendEntriesReplyProto admitEntries(
      AppendEntriesRequestProto request,
      CheckedFunction<AppendEntriesRequestProto, AppendEntriesReplyProto, IOException> append)
      throws IOException;
}
