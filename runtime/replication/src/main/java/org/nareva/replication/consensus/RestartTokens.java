package org.nareva.replication.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The tokens that stopping peers have left with this process, in memory only. Thread-safe.
 *
 * <p>A replica writes its token to its disk after its last acknowledgement, and every start of that
 * replica reaches this holder, which then discards the token. So a disk that presents it is
 * current. verification/restart.pml checks this.
 */
final class RestartTokens {
  static final long NO_TOKEN = 0;

  /** A peer's process, with the token that it leaves or presents. */
  record Caller(String id, long startId, long token) {
    byte[] encode() {
      byte[] name = id.getBytes(UTF_8);
      ByteBuffer buffer = ByteBuffer.allocate(2 * Long.BYTES + name.length);
      return buffer.putLong(startId).putLong(token).put(name).array();
    }

    static Caller decode(ByteBuffer request) {
      long startId = request.getLong();
      long token = request.getLong();
      return new Caller(UTF_8.decode(request).toString(), startId, token);
    }
  }

  private record LastProcess(long startId, boolean hadCurrentDisk, long token) {}

  private final Map<String, LastProcess> processesById = new HashMap<>();

  /** Returns whether {@code caller} started with the disk that its predecessor left. */
  synchronized boolean recordStart(Caller caller) {
    LastProcess last = processesById.get(caller.id);
    if (last == null || last.startId != caller.startId) {
      boolean isCurrent = last != null && last.token != NO_TOKEN && last.token == caller.token;
      last = new LastProcess(caller.startId, isCurrent, NO_TOKEN);
      processesById.put(caller.id, last);
    }
    return last.hadCurrentDisk;
  }

  /** Returns false if another process of that replica has started since {@code caller}. */
  synchronized boolean storeToken(Caller caller) {
    LastProcess last = processesById.get(caller.id);
    if (last != null && last.startId != caller.startId) {
      return false;
    }
    processesById.put(caller.id, new LastProcess(caller.startId, false, caller.token));
    return true;
  }
}
