package org.nareva.bench.control;

/**
 * What a child process tells the runner.
 *
 * @param releaseId 0, or the id of the {@link Command} for which the reporting thread now waits
 * @param group the node's group: its region, or "national"
 * @param value see {@link Kind}; otherwise 0
 * @param detail see {@link Kind}; otherwise empty
 */
public record NodeEvent(
    long releaseId, Kind kind, String node, String group, long round, long value, String detail) {
  public enum Kind {
    /** Every node in the process has started. The node is the process's name. */
    STARTED,
    /** The host reports that this process exited by itself. The detail is the cause. */
    EXITED,
    /** The value is the term. */
    LEADERSHIP_GAINED,
    LEADERSHIP_LOST,
    /** The leader applied a command. */
    COMMITTED,
    OPENED,
    SPEC_COMMITTED,
    /** The detail is the child whose upload is partly stored. */
    UPLOADING,
    /** The value is the number of children accepted. */
    ACCEPTED,
    /** The value is the number of children listed. */
    SEALED,
    /** The national tier assigned a region to another group, as {@code detail} describes. */
    MOVED,
    UNMASKING,
    /** The value is the version. */
    SAVED,
    /** The detail is the cause. */
    REFUSED,
    /** A site has learned of the round. */
    JOINED,
    DOWNLOADED,
    RECORDED,
    DELIVERED,
    /** A site's read of {@code latest}, or of weights. The value is its time in nanoseconds. */
    LATEST_READ,
    WEIGHTS_READ,
    WEIGHTS_WRONG,
    READ_FAILED,
    LATE_UPLOAD_PENDING,
    LATE_UPLOAD_FINISHED
  }

  public NodeEvent withReleaseId(long id) {
    return new NodeEvent(id, kind, node, group, round, value, detail);
  }
}
