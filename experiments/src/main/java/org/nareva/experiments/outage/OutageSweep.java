package org.nareva.experiments.outage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;

/** Prints the CSV file that experiments/plot_outages.gp plots. */
public final class OutageSweep {
  private static final int SEED_COUNT = 400;

  private OutageSweep() {}

  public static void main(String[] args) throws IOException {
    Roster roster = createRoster();
    System.out.println("site_timeout,outage_s,mean_seal_s,lost_percent");
    printRows(roster, null);
    for (int timeoutSeconds : List.of(2, 3, 5, 10, 20, 30, 60)) {
      printRows(roster, Duration.ofSeconds(timeoutSeconds));
    }
  }

  private static void printRows(Roster roster, @Nullable Duration siteTimeout) {
    Schedule defaults = Schedule.DEFAULT;
    var schedule =
        new Schedule(
            defaults.period(), defaults.deadline(), defaults.grace(), null, siteTimeout, 0, false);
    for (int outageSeconds : List.of(1, 2, 3, 5, 10, 20, 30, 60)) {
      double totalSeconds = 0;
      int lostCount = 0;
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        OutageRound.Result result =
            OutageRound.simulateRound(roster, schedule, outageSeconds, seed);
        totalSeconds += result.sealSeconds();
        lostCount += result.isReleaseLost() ? 1 : 0;
      }
      System.out.printf(
          Locale.ROOT,
          "%s,%d,%.2f,%.1f%n",
          siteTimeout == null ? "derived" : siteTimeout.toSeconds() + "s",
          outageSeconds,
          totalSeconds / SEED_COUNT,
          100.0 * lostCount / SEED_COUNT);
    }
  }

  private static Roster createRoster() throws IOException {
    Path directory = Files.createTempDirectory("nareva-outages");
    try {
      Settings settings = Settings.create(16, Settings.DEFAULT_BUDGET, 8, Schedule.DEFAULT);
      return Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), directory)
          .loadOperator()
          .getRoster();
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
