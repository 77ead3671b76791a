package org.nareva.bench.cluster;

import org.nareva.bench.control.NodeEvent;

/** Receives what child processes report, on one thread for each host. Must not block. */
public interface ClusterListener {
  /** The node may be blocked at {@code event} until {@code release} runs. */
  void handleEvent(NodeEvent event, Runnable release);

  /** The run cannot continue, for instance because a process exited by itself. */
  void handleFailure(String cause);
}
