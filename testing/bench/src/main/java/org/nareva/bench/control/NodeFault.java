package org.nareva.bench.control;

import java.util.List;
import org.nareva.bench.workload.Fault;

/**
 * A fault that a host keeps in force on one node.
 *
 * @param peerIds the other ends of a partition
 * @param port the only port that a partition cuts, or empty for both
 * @param amount as in {@link Fault.Options}
 */
public record NodeFault(
    Fault.Action action, String nodeId, List<String> peerIds, String port, double amount) {}
