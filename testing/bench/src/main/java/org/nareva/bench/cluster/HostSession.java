package org.nareva.bench.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.NodeFault;
import org.nareva.bench.control.ProcessPlan;
import org.nareva.bench.workload.Fault;
import org.nareva.config.Role;

/**
 * The runner's side of one host: receives its events and history, keeps it in its desired state,
 * and installs the run again if it has restarted. Thread-safe.
 */
final class HostSession {
  /** What all sessions of a run share. {@code findHost} takes an address as text. */
  record Context(
      boolean toleratesFaults,
      Path historyDirectory,
      Outages outages,
      ClusterListener listener,
      ExecutorService threads,
      Function<String, HostSession> findHost) {}

  /** Creates the request for the given epoch. */
  interface Installation {
    HostRequest.Install createRequest(int epoch) throws IOException;
  }

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration STATE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final String ISOLATE = "isolate";
  private static final String KILL = "kill";
  private static final String WIPE = "wipe";

  private final HostClient client;
  private final Map<String, ProcessPlan> processes = new LinkedHashMap<>();
  private final Installation installation;
  private final Context context;
  private final Outages outages;
  private final HistoryCopier history;
  private final DesiredState state = new DesiredState();
  private final Duration outageTimeout;
  private volatile long runningVersion = -1;
  private volatile boolean reachable = true;

  // Confined to the polling thread once it has started.
  private final Set<String> unreachablePeers = new HashSet<>();
  private int epoch;
  private long receivedCount;
  private long contactRound;
  private long contactNanos;

  HostSession(
      HostClient client, List<ProcessPlan> plans, Installation installation, Context context) {
    this.client = client;
    this.installation = installation;
    this.context = context;
    plans.forEach(plan -> processes.put(plan.name(), plan));
    outages = context.outages();
    history = new HistoryCopier(client, context.historyDirectory(), outages);
    outageTimeout = Cluster.getOutageTimeout(context.toleratesFaults());
  }

  /** Installs the run and starts its processes. */
  boolean start() throws IOException, InterruptedException {
    call(installation.createRequest(++epoch), Boolean.class);
    contactNanos = System.nanoTime();
    repeatStep(this::pollOnce, Duration.ZERO);
    repeatStep(history::copyChunks, RETRY_INTERVAL);
    return pushState();
  }

  DesiredState getState() {
    return state;
  }

  boolean isReachable() {
    return reachable;
  }

  boolean isRunning() {
    return reachable && runningVersion == state.getVersion();
  }

  /** Waits out an outage of the host. */
  <R> R call(HostRequest<R> request, Class<R> replyType) throws IOException, InterruptedException {
    return client.callWithRetries(request, replyType, CALL_TIMEOUT, outageTimeout);
  }

  <R> R callOnce(HostRequest<R> request, Class<R> replyType, Duration timeout)
      throws IOException, InterruptedException {
    return client.call(request, replyType, timeout);
  }

  /** Returns once the desired state has taken effect. */
  boolean pushState() throws IOException, InterruptedException {
    return client.callWithRetries(
        state.createRequest(), Boolean.class, STATE_TIMEOUT, outageTimeout);
  }

  /** Makes one attempt in the background. After a failure, the next poll repeats it. */
  void pushStateLater() {
    sendLater(state.createRequest(), Duration.ZERO);
  }

  /** Kills every process and copies the rest of the history. */
  boolean stopProcesses() throws IOException, InterruptedException {
    state.setFaults(
        listNodeIds().stream()
            .map(nodeId -> new NodeFault(Fault.Action.KILL, nodeId, List.of(), "", 0))
            .toList(),
        true);
    try {
      client.callWithRetries(state.createRequest(), Boolean.class, CALL_TIMEOUT, STATE_TIMEOUT);
      while (history.copyChunks()) {
        // The files no longer grow.
      }
      return true;
    } catch (IOException e) {
      outages.recordHistoryLoss(history.getCopiedRound(), listNodeIds());
      throw e;
    }
  }

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private void repeatStep(Step step, Duration interval) {
    context
        .threads()
        .execute(
            () -> {
              try {
                while (!context.threads().isShutdown()) {
                  try {
                    step.run();
                    Thread.sleep(interval);
                  } catch (IOException _) {
                    Thread.sleep(RETRY_INTERVAL); // pollOnce reports an outage.
                  }
                }
              } catch (InterruptedException _) {
                // The run has ended.
              } catch (RuntimeException e) {
                context.listener().handleFailure("host " + client.address() + ": " + e);
              }
            });
  }

  private void pollOnce() throws IOException, InterruptedException {
    long round = outages.getOpenedRound();
    HostRequest.Events reply;
    try {
      reply =
          client.call(new HostRequest.Poll(receivedCount), HostRequest.Events.class, POLL_TIMEOUT);
    } catch (IOException e) {
      handleOutage(e);
      throw e;
    }
    reachable = true;
    receivedCount += reply.events().size();
    reply.events().forEach(this::handleEvent);
    recordPartitions(reply.unreachablePeers());
    outages.recordEnd(ISOLATE, client.address().toString());
    runningVersion = reply.running() ? reply.version() : -1;
    contactRound = round;
    contactNanos = System.nanoTime();
    if (reply.version() < state.getVersion()) {
      pushStateLater();
    }
  }

  private void handleOutage(IOException cause) throws IOException, InterruptedException {
    reachable = false;
    boolean hasRestarted = cause instanceof HostClient.UnknownRunException;
    if (cause instanceof HostClient.RejectedException
        || (hasRestarted && !context.toleratesFaults())
        || System.nanoTime() - contactNanos > outageTimeout.toNanos()) {
      context.listener().handleFailure(String.valueOf(cause.getMessage()));
    } else if (context.toleratesFaults()) {
      outages.recordStart(ISOLATE, client.address().toString(), contactRound, listNodeIds());
      if (hasRestarted) {
        reinstall();
      }
    }
  }

  private void reinstall() throws IOException, InterruptedException {
    boolean hasData = client.call(new HostRequest.FindData(), Boolean.class, POLL_TIMEOUT);
    processes.values().forEach(process -> recordDeath(process, hasData ? KILL : WIPE));
    outages.recordHistoryLoss(history.getCopiedRound(), listNodeIds());
    receivedCount = 0;
    client.call(installation.createRequest(++epoch), Boolean.class, CALL_TIMEOUT);
    pushStateLater();
  }

  private void recordDeath(ProcessPlan process, String action) {
    outages.recordStart(action, process.name(), contactRound, process.nodeIds());
    for (String nodeId : process.nodeIds()) {
      // A dead node cannot report this itself.
      var kind =
          process.role() == Role.SITE
              ? NodeEvent.Kind.LATE_UPLOAD_FINISHED
              : NodeEvent.Kind.LEADERSHIP_LOST;
      context
          .listener()
          .handleEvent(new NodeEvent(0, kind, nodeId, process.groupId(), 0, 0, ""), () -> {});
    }
  }

  /** Either end may be the one that is cut off, unless the runner has lost the peer too. */
  private void recordPartitions(Set<String> peers) {
    unreachablePeers.addAll(peers);
    for (String peer : List.copyOf(unreachablePeers)) {
      HostSession other = context.findHost().apply(peer);
      String subject = client.address() + " from " + peer;
      if (!peers.contains(peer)) {
        unreachablePeers.remove(peer);
        outages.recordEnd(ISOLATE, subject);
      } else if (other.isReachable()) {
        List<String> nodeIds = new ArrayList<>(listNodeIds());
        nodeIds.addAll(other.listNodeIds());
        outages.recordStart(ISOLATE, subject, contactRound, nodeIds);
      }
    }
  }

  private void handleEvent(NodeEvent event) {
    outages.recordRound(event.round());
    switch (event.kind()) {
      case STARTED ->
          List.of(KILL, WIPE).forEach(action -> outages.recordEnd(action, event.node()));
      case EXITED -> {
        if (context.toleratesFaults()) {
          recordDeath(Objects.requireNonNull(processes.get(event.node())), KILL);
        } else {
          context.listener().handleFailure("host " + client.address() + ": " + event.detail());
        }
      }
      default -> context.listener().handleEvent(event, () -> releaseEvent(event));
    }
  }

  private void releaseEvent(NodeEvent event) {
    if (event.releaseId() != 0) {
      sendLater(new HostRequest.Release(event.releaseId()), outageTimeout);
    }
  }

  private void sendLater(HostRequest<Boolean> request, Duration retryTime) {
    Thread.startVirtualThread(
        () -> {
          try {
            client.callWithRetries(request, Boolean.class, STATE_TIMEOUT, retryTime);
          } catch (IOException | InterruptedException _) {
            // pollOnce reports an outage.
          }
        });
  }

  private List<String> listNodeIds() {
    return processes.values().stream().flatMap(process -> process.nodeIds().stream()).toList();
  }
}
