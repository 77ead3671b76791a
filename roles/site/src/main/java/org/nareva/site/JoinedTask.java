package org.nareva.site;

import com.google.common.collect.Comparators;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.nareva.config.NodeConfig;
import org.nareva.config.Task;
import org.nareva.config.TaskRule;
import org.nareva.model.Trainer;
import org.nareva.site.records.SnapshotWatcher;
import org.nareva.site.records.TaskDirectories;
import org.nareva.site.training.TimeBuckets;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.Training;
import org.nareva.storage.ExponentialBackoff;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task after the first at a site. Its thread derives its snapshot and runs the trainer's trial,
 * as a start of the site does for the first task, and then watches those records.
 */
final class JoinedTask implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(JoinedTask.class);
  private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(2);

  private final SiteContext first;
  private final SiteProcess process;
  private final Task task;
  private final TaskRule rule;
  private final Thread thread;
  private final CountDownLatch firstAttempt = new CountDownLatch(1);
  private volatile @Nullable SiteContext prepared;

  private JoinedTask(SiteContext first, SiteProcess process, Task task, TaskRule rule) {
    this.first = first;
    this.process = process;
    this.task = task;
    this.rule = rule;
    thread =
        Thread.ofPlatform()
            .daemon()
            .name(first.config().getSelf().id() + "-" + task.getId())
            .unstarted(this::runTask);
  }

  static JoinedTask start(SiteContext first, SiteProcess process, Task task, TaskRule rule) {
    var joined = new JoinedTask(first, process, task, rule);
    joined.thread.start();
    return joined;
  }

  Task getTask() {
    return task;
  }

  TaskRule getRule() {
    return rule;
  }

  /** Returns whether the policy still has the rule under which the site joined. */
  boolean hasRule() {
    return first.policyMonitor().findTaskRule(task).equals(Optional.of(rule));
  }

  SiteContext getContext() {
    SiteContext context = prepared;
    return context == null ? first.withoutTask(Readiness.TASK_UNAVAILABLE) : context;
  }

  SiteContext awaitContext() throws InterruptedException {
    firstAttempt.await();
    return getContext();
  }

  @Override
  public void close() {
    SiteNode.stopThread(thread);
    SiteContext context = prepared;
    if (context != null) {
      context.retrial().findRunningThread().ifPresent(SiteNode::stopThread);
      context.training().close();
      closeTrainer(context.training().getTrainer());
    }
  }

  private void runTask() {
    var backoff = new ExponentialBackoff(FIRST_RETRY_DELAY, TrainerTrial.MAX_RETRY_DELAY);
    try {
      while (!hasRule() || !tryPreparation()) {
        firstAttempt.countDown();
        backoff.sleep();
      }
    } catch (InterruptedException _) {
      return; // The site has left the task, or is stopping.
    } finally {
      firstAttempt.countDown();
    }
    getContext().snapshotWatcher().ifPresent(watcher -> watcher.watchRecords(this::hasRule));
  }

  /**
   * The region sees when this ends, so with real records that is the end of a {@link TimeBuckets
   * bucket}.
   */
  private boolean tryPreparation() throws InterruptedException {
    long startNanos = System.nanoTime();
    String siteId = first.config().getSelf().id();
    NodeConfig config = first.config().selectTask(task, rule);
    SiteContext context = null;
    try {
      context = createContext(config);
      LOGGER.info("{} has joined task {}", siteId, task.getId());
    } catch (IOException | RuntimeException failure) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      LOGGER.error(
          "{} declines task {} at no cost: {}", siteId, task.getId(), failure.getMessage());
    }
    try {
      if (TrainerTrial.hasRealRecords(config) && !first.training().sharesCores()) {
        Duration duration = context == null ? Duration.ZERO : context.training().getDuration();
        TimeBuckets.sleepUntilBucketEnd(
            startNanos, Comparators.max(TrainerTrial.MIN_START_UP_TIME, duration));
      }
    } finally {
      prepared = context;
    }
    return context != null;
  }

  private SiteContext createContext(NodeConfig config) throws IOException, InterruptedException {
    TaskDirectories.storeDefinition(config, task);

    var models = new ModelCache(config.getTaskDirectory());
    Trainer trainer;
    process.getReloadPermit().acquire();
    try {
      trainer = SiteNode.createTrainer(config);
    } finally {
      process.getReloadPermit().release();
    }
    try {
      var training =
          new Training(config, TrainerTrial.run(config, trainer, first.training().sharesCores()));
      return first.withTask(
          config,
          models,
          training,
          SnapshotWatcher.create(config, training, process.getReloadPermit()),
          process);
    } catch (IOException | RuntimeException failure) {
      closeTrainer(trainer);
      throw failure;
    }
  }

  private static void closeTrainer(Trainer trainer) {
    try {
      if (trainer instanceof Closeable records) {
        records.close();
      }
    } catch (IOException failure) {
      LOGGER.warn("cannot close a task's records: {}", failure.toString());
    }
  }
}
