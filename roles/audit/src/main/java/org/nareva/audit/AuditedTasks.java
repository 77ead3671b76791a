package org.nareva.audit;

import static org.nareva.audit.ViolationException.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.config.Task;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Version;

/**
 * The task of each verified record, and the checks of a record's position in its task. Not
 * thread-safe.
 */
public final class AuditedTasks {
  private final Map<String, List<Integer>> numbersById = new LinkedHashMap<>();
  private final List<String> ids = new ArrayList<>();

  /** {@code numbersById} has the records of each task but the first, among {@code recordCount}. */
  AuditedTasks(int recordCount, Map<String, List<Integer>> numbersById) {
    String[] owners = new String[recordCount];
    Arrays.fill(owners, Task.FIRST_ID);
    numbersById.forEach(
        (id, numbers) ->
            numbers.forEach(number -> owners[Objects.checkIndex(number, recordCount)] = id));
    Arrays.stream(owners).forEach(this::addRecord);
  }

  /**
   * Returns the numbers of each task's records, oldest task first. A record's index is its version.
   */
  public Map<String, List<Integer>> getNumbers() {
    return Collections.unmodifiableMap(numbersById);
  }

  public String getTaskId(int number) {
    return ids.get(number);
  }

  /** Returns the number that the task of record {@code number} gives it. */
  public int getTaskVersion(int number) {
    return Collections.binarySearch(listNumbers(ids.get(number)), number);
  }

  void verifyPosition(Version record) {
    List<Integer> numbers = listNumbers(record.getTask().getId());
    if (record.getNumber() == 0) {
      require(!record.hasTask(), 0, Rule.RECORD, "the first record must be of the first task");
      return;
    }
    try {
      require(
          TaskIndex.derivePosition(record, numbers)
              .equals(Optional.of(record.getTask()).filter(_ -> record.hasTask())),
          record.getNumber(),
          Rule.RECORD,
          "its position in its task does not follow from the earlier records");
    } catch (RefusedException e) {
      throw new ViolationException(record.getNumber(), Rule.RECORD, String.valueOf(e.getMessage()));
    }
    require(
        record.getOrigin() != Version.Origin.RESTORED
            || Versions.skipsOnlyLostVersions(record, numbers),
        record.getNumber(),
        Rule.RECORD,
        "it continues from version %d, but does not list every later version as lost",
        record.getRepublishedVersion());
  }

  void addRecord(String taskId) {
    numbersById.computeIfAbsent(taskId, _ -> new ArrayList<>()).add(ids.size());
    ids.add(taskId);
  }

  private List<Integer> listNumbers(String taskId) {
    return numbersById.getOrDefault(taskId, List.of());
  }
}
