package org.nareva.cli.audit;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.nareva.audit.AuditState;
import org.nareva.audit.AuditState.SiteEntry;
import org.nareva.audit.AuditState.VersionEntry;
import org.nareva.audit.Auditor;
import org.nareva.cli.common.Output;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.privacy.Accountant;

/** The result of a successful audit, in the form that {@code audit --json} prints. */
public record AuditSummary(
    String result,
    String federation,
    int latestVersion,
    String latestHash,
    int newVersionCount,
    int siteCount,
    double highestEpsilonSpent,
    double delta,
    List<OperatorVersion> operatorVersions,
    List<AuditState.Restore> restores,
    @Nullable Site site,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TaskRecords> tasks) {
  /**
   * {@code records} has the number of each version's record, by which the other fields name
   * versions.
   */
  record TaskRecords(String id, List<Integer> records) {}

  /** A version whose model an operator chose: a supplied file, or a copy of an earlier version. */
  record OperatorVersion(int version, String weightsSha256, @Nullable Integer copyOf) {}

  record Site(String id, List<Integer> versions, boolean inLatestVersion, double epsilonSpent) {}

  static AuditSummary create(Roster roster, Auditor.Result result, @Nullable String siteId) {
    AuditState state = result.state();
    List<VersionEntry> versions = state.getVersions();
    double delta = roster.getSettings().budget().delta();
    List<OperatorVersion> operatorVersions = new ArrayList<>();
    for (int number = 0; number < versions.size(); number++) {
      VersionEntry entry = versions.get(number);
      if (entry.isSupplied() || entry.copyOf() != null) {
        operatorVersions.add(new OperatorVersion(number, entry.weightsHash(), entry.copyOf()));
      }
    }
    long highestTotal =
        state.getSites().values().stream().mapToLong(SiteEntry::totalSpent).max().orElse(0);
    return new AuditSummary(
        "verified",
        roster.getFederation(),
        versions.size() - 1,
        versions.getLast().hash(),
        result.newVersionCount(),
        state.getSites().size(),
        Accountant.computeEpsilonForUnits(highestTotal, delta),
        delta,
        operatorVersions,
        state.getRestores().stream().map(restore -> omitReturnedVersions(restore, state)).toList(),
        siteId == null ? null : createSite(state, siteId, delta),
        listTasks(state));
  }

  private static List<TaskRecords> listTasks(AuditState state) {
    Map<String, List<Integer>> numbers = state.getTasks().getNumbers();
    return numbers.entrySet().stream()
        .filter(_ -> numbers.size() > 1)
        .map(task -> new TaskRecords(Task.formatName(task.getKey()), task.getValue()))
        .toList();
  }

  private static AuditState.Restore omitReturnedVersions(
      AuditState.Restore restore, AuditState state) {
    return new AuditState.Restore(
        restore.version(),
        restore.copyOf(),
        restore.lostVersions().stream().filter(state.getLostVersions()::contains).toList());
  }

  private static Site createSite(AuditState state, String id, double delta) {
    SiteEntry entry = state.getSites().getOrDefault(id, new SiteEntry(0, new BitSet()));
    return new Site(
        id,
        entry.versions().stream().boxed().toList(),
        entry.versions().get(state.getVersions().size() - 1),
        Accountant.computeEpsilonForUnits(entry.totalSpent(), delta));
  }

  void printText(PrintWriter out) {
    out.println(
        Output.toSingleLine(
            "%s: versions 0 to %d are verified, %d of them in this audit."
                .formatted(federation, latestVersion, newVersionCount)));
    if (!tasks.isEmpty()) {
      out.println("This report numbers the records of all tasks together.");
    }
    for (TaskRecords task : tasks) {
      out.printf(
          "Task %s: its versions 0 to %d are records %s.%n",
          task.id(), task.records().size() - 1, formatRanges(task.records()));
    }
    out.printf("The hash of version %d is %s.%n", latestVersion, latestHash);
    out.printf(
        "%d sites have contributed. The highest spend is epsilon %s at delta %s.%n",
        siteCount, Output.formatEpsilon(highestEpsilonSpent), Output.formatNumber(delta));
    for (OperatorVersion version : operatorVersions) {
      out.printf(
          "Version %d %s.%n",
          version.version(),
          version.copyOf() == null
              ? "is a supplied model, with SHA-256 " + version.weightsSha256()
              : "republishes version " + version.copyOf());
    }
    for (AuditState.Restore restore : restores) {
      out.printf(
          "Version %d records a national restore, and continues from version %d.",
          restore.version(), restore.copyOf());
      if (!restore.lostVersions().isEmpty()) {
        out.printf(
            " The files of versions %s were lost, so a new audit can verify only their signed records.",
            formatRanges(restore.lostVersions().stream().map(Long::intValue).toList()));
      }
      out.println();
    }
    boolean hasLostVersions =
        restores.stream().anyMatch(restore -> !restore.lostVersions().isEmpty());
    if (site != null && hasLostVersions) {
      out.printf(
          "%s may be included in the lost versions, and may have spent budget on them.%n",
          site.id());
    }
    if (site != null && site.versions().isEmpty()) {
      out.printf(
          "%s is not included in any %sversion.%n", site.id(), hasLostVersions ? "other " : "");
    } else if (site != null) {
      out.printf(
          "%s is included in %s %s, and had then spent epsilon %s.%n",
          site.id(),
          site.versions().size() == 1 ? "version" : "versions",
          formatRanges(site.versions()),
          Output.formatEpsilon(site.epsilonSpent()));
    }
  }

  /** Formats ascending numbers as, for example, "1-3, 5". */
  public static String formatRanges(List<Integer> numbers) {
    StringJoiner ranges = new StringJoiner(", ");
    int startIndex = 0;
    for (int index = 0; index < numbers.size(); index++) {
      int number = numbers.get(index);
      if (index == numbers.size() - 1 || numbers.get(index + 1) != number + 1) {
        ranges.add((index == startIndex ? "" : numbers.get(startIndex) + "-") + number);
        startIndex = index + 1;
      }
    }
    return ranges.toString();
  }
}
