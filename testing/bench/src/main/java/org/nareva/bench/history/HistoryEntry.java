package org.nareva.bench.history;

/**
 * One line of a history.
 *
 * @param process unique to one start of one process; a node's successive processes sort in that
 *     order
 * @param sequence the entry's position in its process, from 1
 * @param timeMillis wall time on that process's machine; not comparable between machines
 */
public record HistoryEntry(String process, long sequence, long timeMillis, HistoryEvent event) {}
