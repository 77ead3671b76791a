package org.nareva.cli.node;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.CompilerWorkaround;
import org.nareva.client.RosterWatcher;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.monitoring.CertificateWarnings;
import org.nareva.monitoring.EventLogs;
import org.nareva.monitoring.Monitor;
import org.nareva.monitoring.PrometheusMonitor;
import org.nareva.monitoring.QueuedLogOutput;
import org.nareva.storage.TaskFailures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Runs nodes until a signal ends the process, or until one of them fails. */
public abstract class NodeCommand implements Callable<Integer> {
  public static final String EXIT_WITH_PARENT = "--exit-with-parent";
  private static final int CERTIFICATE_CHECK_INTERVAL_SECONDS = 60;

  @Option(names = EXIT_WITH_PARENT, hidden = true)
  boolean exitWithParent;

  @Option(
      names = "--metrics",
      paramLabel = "[HOST:]PORT",
      description = "Serve /metrics, /healthz and /readyz. The default host is 127.0.0.1.")
  @Nullable String metricsAddress;

  private final List<NodeConfig> configs = new ArrayList<>();
  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  abstract void startNodes(Monitor monitor) throws Exception;

  @Override
  public Integer call() throws Exception {
    CompilerWorkaround.requireEnabled();
    QueuedLogOutput.install();
    ProcessExit.installExceptionHandler();
    if (exitWithParent) {
      ParentWatchdog.start();
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeResources));
    Monitor monitor =
        metricsAddress == null
            ? Monitor.DISABLED
            : registerResource(new PrometheusMonitor(metricsAddress));
    startNodes(monitor);
    startWatchers();
    monitor.markStarted();
    try {
      termination.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("the node stopped: " + e.getCause(), e);
    }
    return ExitCode.OK;
  }

  private void startWatchers() {
    ScheduledExecutorService timer =
        registerResource(Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory()));
    for (NodeConfig config : configs) {
      registerResource(RosterWatcher.start(config));
      var warnings = new CertificateWarnings(config);
      Logger log = EventLogs.getLogger(config.getSelf().id());
      Runnable logWarnings =
          TaskFailures.reportFailures(
              () ->
                  warnings
                      .pollWarnings(Instant.now())
                      .forEach(each -> log.atLevel(each.level()).log(each.message())));
      config.addRosterListener(() -> timer.execute(logWarnings));
      var _ =
          timer.scheduleWithFixedDelay(
              logWarnings, 0, CERTIFICATE_CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Closes {@code resource} at exit, before those that were registered earlier. */
  <T extends AutoCloseable> T registerResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Ends the process with status 1 if {@code nodeTermination} fails. */
  void exitOnFailure(CompletableFuture<?> nodeTermination) {
    var _ =
        nodeTermination.exceptionally(
            failure -> {
              termination.completeExceptionally(failure);
              return null;
            });
  }

  /**
   * Loads a node that this process will run, and requires that {@code commandName} runs its role.
   */
  NodeConfig loadConfig(Path path, String commandName) {
    NodeConfig config = NodeConfig.load(path);
    Role role = config.getSelf().role();
    if (!getCommandName(role).equals(commandName)) {
      throw new ConfigException(
          "%s has role %s; use 'nareva %s'"
              .formatted(config.getSelf().id(), role, getCommandName(role)));
    }
    configs.add(config);
    return config;
  }

  public static String getCommandName(Role role) {
    return switch (role) {
      case SITE -> "site";
      case REGION, NATIONAL -> "aggregator";
      case KEY_HOLDER -> "keyholder";
      case OPERATOR -> "status";
    };
  }

  private void closeResources() {
    ProcessExit.recordShutdown();
    for (AutoCloseable resource : resources) {
      try {
        resource.close();
      } catch (Exception e) {
        LoggerFactory.getLogger(NodeCommand.class).warn("shutdown failed: {}", e.toString());
      }
    }
  }
}
