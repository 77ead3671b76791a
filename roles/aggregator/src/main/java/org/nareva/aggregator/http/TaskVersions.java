package org.nareva.aggregator.http;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.config.Task;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;

/**
 * Reads a task's versions by its own numbers, from a source of the records of all tasks. With only
 * one task, each read is one call of that source. Thread-safe.
 */
public record TaskVersions(VersionSource source) {
  /** As {@link VersionSource#getVersion}, within the task {@code taskId}. */
  public SignedVersion getVersion(String taskId, OptionalLong number) throws InterruptedException {
    long requested = number.orElse(-1);
    OptionalLong known = findNumber(taskId, requested);
    if (known.isPresent()) {
      return source.getVersion(known);
    }
    SignedVersion candidate =
        taskId.equals(Task.FIRST_ID)
            ? readRecordOrLatest(number)
            : source.getVersion(OptionalLong.empty());
    if (Versions.isTaskVersion(Versions.parse(candidate.getRecord()), taskId, number)) {
      return candidate;
    }
    TaskIndex index =
        readIndex(number.isEmpty() ? candidate : source.getVersion(OptionalLong.empty()));
    List<Integer> numbers = index.getTask(taskId).numbers();
    if (number.isEmpty()) {
      return source.getVersion(OptionalLong.of(numbers.getLast()));
    }
    if (requested == Versions.LATEST_APPROVAL) {
      Version approval =
          index
              .findApproval(taskId)
              .orElseThrow(() -> new RefusedException(Reason.NOT_FOUND, "no version is approved"));
      return source.getVersion(OptionalLong.of(approval.getNumber()));
    }
    if (requested < 0 || requested >= numbers.size()) {
      throw new RefusedException(
          Reason.NOT_FOUND,
          "version " + requested + " does not exist; the latest is " + (numbers.size() - 1));
    }
    return source.getVersion(OptionalLong.of(numbers.get((int) requested)));
  }

  /** With several tasks, the source's NOT_FOUND would name the chain's number, not the task's. */
  private SignedVersion readRecordOrLatest(OptionalLong number) throws InterruptedException {
    try {
      return source.getVersion(number);
    } catch (RefusedException e) {
      if (e.getReason() != Reason.NOT_FOUND
          || !TaskIndex.of(source.listFinalRecords()).hasSeveralTasks()) {
        throw e;
      }
      return source.getVersion(OptionalLong.empty());
    }
  }

  /**
   * Returns the number of the record of a task's {@code version}, if this replica has that record.
   */
  OptionalLong findNumber(String taskId, long version) {
    List<Integer> numbers =
        version < 0
            ? List.of()
            : TaskIndex.of(source.listFinalRecords())
                .findTask(taskId)
                .map(TaskIndex.Entry::numbers)
                .orElse(List.of());
    return version >= 0 && version < numbers.size()
        ? OptionalLong.of(numbers.get((int) version))
        : OptionalLong.empty();
  }

  /**
   * Returns the index of the chain that ends with {@code head}. A region may lack its last records.
   */
  TaskIndex readIndex(SignedVersion head) throws InterruptedException {
    List<ByteString> stored = source.listFinalRecords();
    long headNumber = Versions.parse(head.getRecord()).getNumber();
    if (headNumber < stored.size()) {
      return TaskIndex.of(stored.subList(0, (int) headNumber + 1));
    }
    List<ByteString> missing = new ArrayList<>(List.of(head.getRecord()));
    while (stored.size() + missing.size() <= headNumber) {
      var request =
          ChainRequest.newBuilder().setFirst(stored.size()).setLast(headNumber - missing.size());
      if (!missing.addAll(source.getChain(request.build()).getRecordsList())) {
        break;
      }
    }
    if (!RecordChains.isContinuation(stored, missing.reversed())) {
      throw new RefusedException(
          Reason.BUSY, "the latest record does not extend this replica's records");
    }
    return TaskIndex.of(RecordChains.concatenate(stored, missing.reversed()));
  }
}
