package org.nareva.cli.doctor;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nareva.cli.ledger.LedgerSnapshot;
import org.nareva.config.CertificateExpiry;
import org.nareva.config.ConfigException;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.model.Trainer;
import org.nareva.records.Snapshot;
import org.nareva.site.SiteNode;
import org.nareva.site.ledger.BudgetStatus;
import org.nareva.site.records.SnapshotStore;
import org.nareva.site.records.SnapshotTrainer;
import org.nareva.site.records.SnapshotWatcher;
import org.nareva.site.training.TrainerTrial;
import org.nareva.storage.DurableFiles;

/** The doctor's checks of one machine. They are safe beside a running node, and cost no budget. */
public final class LocalChecks {
  private static final Duration FSYNC_WARNING_THRESHOLD = Duration.ofMillis(500);
  private static final int PROBE_SIZE = 1 << 20;
  private static final long MIB = 1 << 20;

  private LocalChecks() {}

  public static void runChecks(NodeConfig config, Instant now, Consumer<Diagnosis> report) {
    Member self = config.getSelf();
    Roster roster = config.getRoster();
    report.accept(
        Diagnosis.pass(
            "configuration",
            "%s is a %s in roster %d of %s"
                .formatted(self.id(), self.role(), roster.getVersion(), roster.getFederation())));
    report.accept(checkKeys(config));

    checkHttpsCertificate(config, now).ifPresent(report);
    report.accept(checkDisk(config));
    if (self.role() == Role.SITE) {
      report.accept(checkPolicy(config));
      report.accept(checkLedger(config, now));
      checkTrainer(config).forEach(report);
    } else if (self.role() == Role.NATIONAL) {
      report.accept(checkInitialModel(config));
    }
  }

  private static Diagnosis checkKeys(NodeConfig config) {
    try {
      for (Path file : listKeyFiles(config.getFile().resolveSibling(""))) {
        if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
          return Diagnosis.fail(
              "keys", "every user can read a private key; run: chmod 600 " + file);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      return Diagnosis.warn(
          "keys", "cannot read the permissions (" + e + "); run as the node's user");
    }
    return Diagnosis.pass("keys", "match the roster, and are private");
  }

  /** Follows symbolic links, and omits directories that only another user can list. */
  private static List<Path> listKeyFiles(Path nodeDirectory) throws IOException {
    try (Stream<Path> entries = Files.list(nodeDirectory)) {
      return entries
          .map(Path::toFile)
          .flatMap(
              entry -> Stream.of(Objects.requireNonNullElse(entry.listFiles(), new File[] {entry})))
          .filter(file -> file.getName().endsWith(".key"))
          .map(File::toPath)
          .toList();
    }
  }

  private static Diagnosis checkExpiry(String subject, CertificateExpiry expiry, Instant now) {
    if (expiry.isExpired(now)) {
      return Diagnosis.fail(
          subject, "expired at " + expiry.time() + "; " + CertificateExpiry.ADVICE);
    }
    return expiry.needsRenewal(now)
        ? Diagnosis.warn(subject, "expires at " + expiry.time() + "; " + CertificateExpiry.ADVICE)
        : Diagnosis.pass(subject, "valid until " + expiry.time());
  }

  private static Optional<Diagnosis> checkHttpsCertificate(NodeConfig config, Instant now) {
    String subject = "HTTPS certificate";
    try {
      return config.findHttpsExpiry().map(expiry -> checkExpiry(subject, expiry, now));
    } catch (ConfigException e) {
      return Optional.of(Diagnosis.fail(subject, String.valueOf(e.getMessage())));
    }
  }

  private static Diagnosis checkDisk(NodeConfig config) {
    Path directory = config.getDataDirectory();
    // Nothing is created that the node's own user might be unable to write later.
    while (!Files.exists(directory) && directory.getNameCount() > 0) {
      directory = directory.resolve("..").normalize();
    }
    try {
      FileStore store = Files.getFileStore(directory);
      long requiredSize = computeRequiredSize(config);
      if (store.getUsableSpace() < requiredSize) {
        return Diagnosis.fail(
            "disk",
            "%s has %d MiB free, and a round needs %d MiB; free space or set data_directory"
                .formatted(directory, store.getUsableSpace() / MIB, requiredSize / MIB));
      }
      long startNanos = System.nanoTime();
      Files.delete(
          DurableFiles.writeTemporary(directory, output -> output.write(new byte[PROBE_SIZE])));
      DurableFiles.syncDirectory(directory);
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      String detail =
          "%s has %d MiB free; writing 1 MiB with fsync took %d ms"
              .formatted(directory, store.getUsableSpace() / MIB, elapsed.toMillis());
      if (Set.of("tmpfs", "ramfs").contains(store.type())) {
        return Diagnosis.warn(
            "disk", detail + ", but it is in memory; set data_directory to a disk");
      }
      return elapsed.compareTo(FSYNC_WARNING_THRESHOLD) > 0
          ? Diagnosis.warn("disk", detail + ", which delays rounds; use a faster or less busy disk")
          : Diagnosis.pass("disk", detail);
    } catch (IOException e) {
      return Diagnosis.fail(
          "disk",
          "cannot write and fsync in %s (%s); give the node's user that directory or set data_directory"
              .formatted(directory, e));
    }
  }

  /** An estimate from the vectors that one round stores, at 4 bytes a value. */
  private static long computeRequiredSize(NodeConfig config) {
    Roster roster = config.getRoster();
    Member self = config.getSelf();
    long vectorCount =
        switch (self.role()) {
          case SITE ->
              config.getTrainer().isPresent() && roster.getSettings().unit() == PrivacyUnit.PATIENT
                  ? 6
                  : 4;
          case REGION -> roster.getSites(self.group()).size() + 3L;
          case NATIONAL -> roster.getRegionIds().size() + 4L;
          case KEY_HOLDER, OPERATOR -> 0;
        };
    return 64 * MIB + vectorCount * Float.BYTES * roster.getSettings().dimension();
  }

  private static Diagnosis checkPolicy(NodeConfig config) {
    return config
        .getPolicy()
        .findConflict(config.getRoster().getSettings())
        .map(
            conflict ->
                Diagnosis.warn("policy", conflict + "; agree on the terms with the consortium"))
        .orElse(Diagnosis.pass("policy", "accepts the roster's terms"));
  }

  private static Diagnosis checkLedger(NodeConfig config, Instant now) {
    String subject = "ledger";
    try {
      LedgerSnapshot ledger = LedgerSnapshot.read(config);
      if (ledger.contents().computeState().getOpenDoubt() != null) {
        return Diagnosis.fail(
            subject,
            "the spend is in doubt, so the site declines every round; run 'nareva ledger'");
      }
      BudgetStatus budget =
          BudgetStatus.create(
              config.getPolicy(),
              config.getRoster().getSettings(),
              ledger.computeTotalSpent(),
              now);
      if (budget.remainingReleases() == 0) {
        return Diagnosis.warn(subject, budget.describeForecast(config.getPolicy()));
      }
      return ledger.contents().reconciledAt() == null
          ? Diagnosis.warn(
              subject,
              "spent %s, but that may be higher: the site has not yet compared it with its aggregators' record"
                  .formatted(ledger.describeSpend(budget)))
          : Diagnosis.pass(subject, "verified; spent " + ledger.describeSpend(budget));
    } catch (NoSuchFileException _) {
      return Diagnosis.pass(
          subject, "none yet; the site creates it, and recovers any earlier spend");
    } catch (IOException | IllegalArgumentException e) {
      return Diagnosis.fail(
          subject,
          e instanceof FileSystemException
              ? "cannot read it (" + e + "); run as the site's user"
              : String.valueOf(e.getMessage()));
    }
  }

  private static List<Diagnosis> checkTrainer(NodeConfig config) {
    boolean hasCommand = config.getTrainer().isPresent();
    String subject = hasCommand ? "trainer" : "records";
    try (var store = SnapshotStore.createPreview(config)) {
      Trainer trainer = SiteNode.createTrainer(config, store);
      Diagnosis margin =
          diagnoseMargin(TrainerTrial.measureTrial(config, trainer, /* sharesCores= */ false));
      Snapshot snapshot = SnapshotWatcher.findSnapshot(trainer).orElse(null);
      if (trainer instanceof SnapshotTrainer builtIn) {
        builtIn.close();
      }
      if (snapshot != null && !store.isCurrent(snapshot)) {
        return List.of(Diagnosis.fail("records", store.describeChangeInPlace()), margin);
      }
      if (trainer instanceof SnapshotTrainer builtIn) {
        return List.of(
            diagnoseRecords(builtIn.getSnapshot(), builtIn.listWarnings(), builtIn.hasOneOutcome()),
            margin);
      }
      if (snapshot != null && !snapshot.manifest().columns().isEmpty()) {
        return List.of(
            diagnoseRecords(snapshot, snapshot.manifest().warnings(), /* hasOneOutcome= */ false),
            Diagnosis.pass(subject, "the command passed its trial"),
            margin);
      }
      return List.of(
          hasCommand
              ? Diagnosis.pass(subject, "the command passed its trial")
              : Diagnosis.warn(
                  subject, "synthetic; set records.csv in node.toml to train on real ones"),
          margin);
    } catch (NoSuchFileException e) {
      return List.of(
          Diagnosis.fail(subject, e.getFile() + " does not exist; correct the path in node.toml"));
    } catch (IOException | RuntimeException e) {
      return List.of(Diagnosis.fail(subject, String.valueOf(e.getMessage())));
    }
  }

  private static Diagnosis diagnoseMargin(TrainerTrial.Result trial) {
    String detail =
        String.format(
            Locale.ROOT,
            "%d ms; the trial took %d ms and the cutoff is at %d ms, a margin of %.1f times; the spec and model must arrive within %d ms of an opening",
            trial.plan().duration().toMillis(),
            trial.trialTime().toMillis(),
            trial.trainerCutoff().toMillis(),
            (double) trial.trainerCutoff().toNanos() / trial.trialTime().toNanos(),
            trial.latestStart().toMillis());
    return trial.hasFullMargin()
        ? Diagnosis.pass("training duration", detail)
        : Diagnosis.warn(
            "training duration",
            detail + "; raise training_duration in policy.toml, or the federation's deadline");
  }

  private static Diagnosis diagnoseRecords(
      Snapshot snapshot, List<String> warnings, boolean hasOneOutcome) {
    String detail =
        warnings.stream()
            .map(message -> "; " + message)
            .collect(Collectors.joining("", snapshot.manifest().recordCount() + " valid rows", ""));
    if (snapshot.manifest().problem() != null) {
      return Diagnosis.fail("records", detail);
    }
    if (hasOneOutcome) {
      return Diagnosis.warn("records", detail + "; all have the same outcome, so check the label");
    }
    return !warnings.isEmpty()
        ? Diagnosis.warn("records", detail)
        : Diagnosis.pass("records", detail);
  }

  private static Diagnosis checkInitialModel(NodeConfig config) {
    try {
      return Diagnosis.pass(
          "initial model",
          config.readInitialModel().isPresent() ? "matches the roster" : "built in");
    } catch (ConfigException e) {
      return Diagnosis.fail("initial model", e.getMessage() + "; get it from the consortium");
    }
  }
}
