package org.nareva.site;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.masking.Modulus;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Query;
import org.nareva.privacy.Release;
import org.nareva.protocol.MaskTerms;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Roster;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Draws a site's next {@link ReleaseSecrets} while it is idle, for the terms of its last spec. A
 * wrong prediction costs only time. docs/design/masking.md has the privacy argument. Used by one
 * thread at a time.
 */
final class Precomputation {
  private static final Logger LOGGER = LoggerFactory.getLogger(Precomputation.class);

  private final NodeConfig config;
  private final WorkspacePool workspaces;

  /** Empty if the process has no memory left for this site's secrets. */
  private final Optional<ReleaseSecrets.Generator> generator;

  private @Nullable RoundSpec lastSpec;
  private @Nullable Thread thread;
  private long startedRound;

  Precomputation(NodeConfig config, SiteProcess process) {
    this.config = config;
    workspaces = process.getWorkspaces();
    generator = process.allocateGenerator();
  }

  /** Starts to draw for {@code round} in the background, unless it already has. */
  void startDrawing(long round) {
    Roster roster = config.getRoster();
    long maxRounds = roster.getSettings().schedule().maxRounds();
    if (generator.isEmpty() || round == startedRound || (maxRounds > 0 && round > maxRounds)) {
      return;
    }
    stopDrawing();
    startedRound = round;
    RoundSpec template = lastSpec;
    thread =
        Thread.startVirtualThread(
            () -> {
              try (var _ = workspaces.acquire(roster.getSettings().dimension())) {
                PlatformTask.run(() -> prepareSecrets(roster, template, round));
              } catch (InterruptedException | IOException | RuntimeException failure) {
                LOGGER.debug(
                    "the secrets of round {} are drawn on demand: {}", round, failure.toString());
              }
            });
  }

  /** Cancels a draw that is waiting for a core, or waits for one that has a core. */
  void stopDrawing() {
    if (thread != null) {
      thread.interrupt();
      Uninterruptibles.joinUninterruptibly(thread);
    }
  }

  /** Returns the secrets for {@code spec}, and draws whichever are not ready. */
  ReleaseSecrets takeSecrets(RoundSpec spec, Workspace workspace) {
    stopDrawing();
    lastSpec = spec;
    return generator.orElseGet(workspace::getGenerator).takeSecrets(spec);
  }

  private void prepareSecrets(Roster roster, @Nullable RoundSpec template, long round) {
    int checkedIn = roster.getSites().size();
    List<Integer> points = IntStream.rangeClosed(1, roster.getKeyHolders().size()).boxed().toList();
    if (template != null && template.getMessage().getRosterHash().equals(roster.getHash())) {
      checkedIn = template.getMessage().getCheckedIn();
      points = template.getMaskTerms().holderPoints();
    }
    int dimension = roster.getSettings().dimension();
    List<Query> queries = roster.getSettings().unit().listQueries();
    Query query = round == 1 ? queries.getFirst() : queries.getLast();
    Calibration calibration = RoundSpec.computeCalibration(roster, query, dimension, checkedIn);
    var terms =
        new MaskTerms(
            roster.getHash(),
            round,
            Modulus.of(calibration.modulus()),
            Release.getLength(dimension),
            points);
    generator.orElseThrow().prepareSecrets(terms, calibration.sigma());
  }
}
