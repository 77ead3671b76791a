package org.nareva.documents;

import com.google.common.collect.ContiguousSet;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.TaskPosition;
import org.nareva.protocol.v1.TaskTerms;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.VersionOrBuilder;

/**
 * The tasks of one chain of records. Each task's versions, parents and approval follow from that
 * chain, so whatever certifies or recovers it does so for every task. Immutable.
 */
public final class TaskIndex {
  /** One task. Its definition stays in its first record, which may be off the heap. */
  public static final class Entry {
    private final String id;
    private final List<Integer> numbers;
    private final int trainedCount;
    private final boolean isOneRound;
    private final TaskCache cache;

    Entry(String id, List<Integer> numbers, boolean isOneRound) {
      this(id, numbers, 0, isOneRound, new TaskCache());
    }

    private Entry(
        String id, List<Integer> numbers, int trainedCount, boolean isOneRound, TaskCache cache) {
      this.id = id;
      this.numbers = numbers;
      this.trainedCount = trainedCount;
      this.isOneRound = isOneRound;
      this.cache = cache;
    }

    Entry withVersions(List<Integer> numbers, int trainedCount) {
      return new Entry(id, numbers, trainedCount, isOneRound, cache);
    }

    public String id() {
      return id;
    }

    /** Returns the number of each version's record, indexed by the task's own number. */
    public List<Integer> numbers() {
      return numbers;
    }

    /** Returns the versions that rounds produced, or 0 for the first task. */
    public int trainedCount() {
      return trainedCount;
    }

    public boolean isOneRound() {
      return isOneRound;
    }

    public int getLatestNumber() {
      return numbers.getLast();
    }
  }

  private final List<ByteString> records;
  private final Map<String, Entry> entriesById;

  private TaskIndex(List<ByteString> records, Map<String, Entry> entriesById) {
    this.records = records;
    this.entriesById = entriesById;
  }

  /** {@code records} start at record 0. With only one task, this reads only the last of them. */
  public static TaskIndex of(List<ByteString> records) {
    if (records.isEmpty()) {
      return new TaskIndex(records, Map.of());
    }
    if (!Versions.parse(records.getLast()).hasTask()) {
      List<Integer> numbers = ContiguousSet.closedOpen(0, records.size()).asList();
      return new TaskIndex(
          records,
          Map.of(Task.FIRST_ID, new Entry(Task.FIRST_ID, numbers, /* isOneRound= */ false)));
    }
    return new TaskIndex(records, ChainSummary.of(records).entriesById);
  }

  public boolean hasSeveralTasks() {
    return entriesById.size() > 1;
  }

  /** Returns the tasks, oldest first. */
  public List<Entry> listTasks() {
    return List.copyOf(entriesById.values());
  }

  public Optional<Entry> findTask(String id) {
    return Optional.ofNullable(entriesById.get(id));
  }

  /** Refuses with {@code NOT_FOUND} if the chain has no such task. */
  public Entry getTask(String id) {
    return findTask(id)
        .orElseThrow(
            () ->
                new RefusedException(
                    Reason.NOT_FOUND,
                    "task " + Documents.quote(Task.formatName(id)) + " does not exist"));
  }

  /** Reads the task's first record. The first task has an empty definition. */
  public Signed readDefinition(String id) {
    return id.equals(Task.FIRST_ID)
        ? Signed.getDefaultInstance()
        : Versions.parse(records.get(getTask(id).numbers().getFirst())).getTask().getDefinition();
  }

  /** Parses the definition only at the first call for a task. */
  public TaskTerms getTerms(Entry task, Roster roster) {
    return task.id.equals(Task.FIRST_ID)
        ? TaskDefinitions.createTerms(roster.selectTask(Signed.getDefaultInstance()))
        : task.cache.getTerms(roster, () -> readDefinition(task.id));
  }

  /** Returns whether the task can have no round. Validates it once for each roster. */
  public boolean hasConflict(Entry task, Roster roster) {
    return task.cache.hasConflict(roster, () -> readDefinition(task.id));
  }

  public Version getLatestVersion(String id) {
    return Versions.parse(records.get(getTask(id).getLatestNumber()));
  }

  /** Returns the task's newest record that approves a version. */
  public Optional<Version> findApproval(String id) {
    return Optional.ofNullable(ChainSummary.of(records).approvalNumbersById.get(getTask(id).id()))
        .map(number -> Versions.parse(records.get(number)));
  }

  /** Returns the newest record of any task that approves a version. */
  public Optional<ByteString> findLastApproval() {
    return ChainSummary.of(records).approvalNumbersById.values().stream()
        .max(Integer::compare)
        .map(records::get);
  }

  /** Returns the first record with {@code requestId}. */
  public Optional<ByteString> findRequest(ByteString requestId) {
    return ChainSummary.of(records)
        .findRequestNumbers(requestId)
        .mapToObj(records::get)
        .filter(record -> Versions.parse(record).getRequestId().equals(requestId))
        .findFirst();
  }

  /**
   * Makes {@code version} the next record of the chain, in the task that its {@code task.id} names.
   *
   * @throws RefusedException as {@link #derivePosition} does
   */
  public Version.Builder appendVersion(Version.Builder version) {
    List<Integer> numbers =
        findTask(version.getTask().getId()).map(Entry::numbers).orElse(List.of());
    version.setNumber(records.size()).setPreviousHash(Hashes.compute(records.getLast()));
    return derivePosition(version, numbers).map(version::setTask).orElseGet(version::clearTask);
  }

  /** Returns whether {@code version} has the numbers and the hash of the chain's next record. */
  public boolean isExtendedBy(Version version) {
    try {
      return appendVersion(version.toBuilder()).build().equals(version);
    } catch (RefusedException _) {
      return false;
    }
  }

  /**
   * Returns the {@code task} field that {@code version} must have.
   *
   * @param numbers those of the earlier records of its task
   * @throws RefusedException unless exactly a task's first record has a definition, and the record
   *     republishes and approves only versions of its own task
   */
  public static Optional<TaskPosition> derivePosition(
      VersionOrBuilder version, List<Integer> numbers) {
    String id = version.getTask().getId();
    if (id.equals(Task.FIRST_ID) && numbers.size() == version.getNumber()) {
      return Optional.empty();
    }
    Documents.require(
        numbers.isEmpty() == version.getTask().hasDefinition(),
        Reason.MALFORMED,
        numbers.isEmpty() ? "task %s does not exist" : "task %s already exists",
        Documents.quote(id));
    TaskPosition.Builder position =
        TaskPosition.newBuilder()
            .setId(id)
            .setVersion(numbers.size())
            .setParentNumber(numbers.isEmpty() ? -1 : numbers.getLast());
    if (numbers.isEmpty()) {
      position.setDefinition(version.getTask().getDefinition());
    }
    if (version.getOrigin() == Version.Origin.REPUBLISHED
        || version.getOrigin() == Version.Origin.RESTORED) {
      position.setRepublishedVersion(getTaskVersion(numbers, version.getRepublishedVersion()));
    }
    if (version.getApprovedVersion() != 0) {
      position.setApprovedVersion(getTaskVersion(numbers, version.getApprovedVersion()));
      Documents.require(
          position.getApprovedVersion() > 0, Reason.MALFORMED, "version 0 cannot be approved");
    }
    return Optional.of(position.build());
  }

  private static int getTaskVersion(List<Integer> numbers, long number) {
    int index = Collections.binarySearch(numbers, Ints.saturatedCast(number));
    Documents.require(index >= 0, Reason.MALFORMED, "record %d is not of this task", number);
    return index;
  }
}
