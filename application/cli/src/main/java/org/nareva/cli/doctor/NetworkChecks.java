package org.nareva.cli.doctor;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.nareva.config.Address;
import org.nareva.config.FreePorts;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.RosterSet;
import org.nareva.protocol.v1.RostersGrpc;
import org.nareva.transport.Channels;

/** The doctor's checks of a node's own ports, and of each member that the node dials. */
final class NetworkChecks {
  private final NodeConfig config;
  private final Duration timeout;

  private NetworkChecks(NodeConfig config, Duration timeout) {
    this.config = config;
    this.timeout = timeout;
  }

  static List<Diagnosis> runChecks(NodeConfig config, Duration timeout)
      throws InterruptedException {
    List<Diagnosis> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Diagnosis> result :
          executor.invokeAll(new NetworkChecks(config, timeout).createChecks())) {
        results.add(
            result.state() == Future.State.SUCCESS
                ? result.resultNow()
                : Diagnosis.fail("network", String.valueOf(result.exceptionNow().getMessage())));
      }
    }
    return results;
  }

  private List<Callable<Diagnosis>> createChecks() {
    Member self = config.getSelf();
    Roster roster = config.getRoster();
    List<Callable<Diagnosis>> checks = new ArrayList<>();
    if (self.role().isServer()) {
      checks.add(() -> checkListener("api_listen", config.getApiListenAddress()));
    }
    if (self.role().isAggregator()) {
      checks.add(() -> checkListener("raft_listen", config.getRaftListenAddress()));
      checks.add(() -> checkListener("http.listen", config.getHttp().listen()));
      roster.getReplicas(self.group()).stream()
          .filter(peer -> !peer.equals(self))
          .forEach(peer -> checks.add(() -> checkRaftPort(peer)));
    }
    roster.getMembers().stream()
        .filter(target -> !target.equals(self) && isDialed(self, target))
        .forEach(target -> checks.add(() -> checkMember(target, Diagnosis::fail)));
    roster.getMembers().stream()
        .filter(target -> isOtherHost(roster, self, target))
        .forEach(
            target ->
                checks.add(
                    () ->
                        checkMember(
                            target,
                            (subject, cause) ->
                                Diagnosis.warn(
                                    subject,
                                    "needed only while a standby serves a region: " + cause))));
    return checks;
  }

  /** A site dials its region's standbys, and a replica the groups with which it shares a region. */
  private static boolean isOtherHost(Roster roster, Member caller, Member target) {
    if (target.group().equals(caller.group())) {
      return false;
    }
    return caller.role() == Role.SITE
        ? roster.isHost(target, caller.group())
        : roster.getRegionIds().stream()
            .anyMatch(id -> roster.isHost(caller, id) && roster.isHost(target, id));
  }

  private static boolean isDialed(Member caller, Member target) {
    boolean isOwnRegion = target.role() == Role.REGION && target.group().equals(caller.group());
    return switch (caller.role()) {
      case SITE -> isOwnRegion;
      case REGION -> isOwnRegion || target.role() == Role.NATIONAL;
      case NATIONAL, OPERATOR -> target.role().isServer();
      case KEY_HOLDER -> false;
    };
  }

  private Diagnosis checkListener(String key, Address address) {
    if (address.toSocketAddress().isUnresolved()) {
      return Diagnosis.fail(key, "cannot resolve " + address.host() + "; correct it in node.toml");
    }
    if (FreePorts.isFree(address)) {
      return Diagnosis.pass(key, address + " is free");
    }
    return canConnect(address)
        ? Diagnosis.warn(key, address + " is in use, which is correct only if this node is running")
        : Diagnosis.fail(key, "cannot bind " + address + "; set it to an address of this machine");
  }

  /** TCP only: the Raft port has its own protocol, and the same roster decides its TLS. */
  private Diagnosis checkRaftPort(Member peer) {
    Address address = config.getRaftDialAddress(peer);
    String subject = peer.id() + " (Raft) at " + address;
    return canConnect(address)
        ? Diagnosis.pass(subject, "accepts connections")
        : Diagnosis.fail(
            subject, "no connection; start that replica, or open the port in the firewall");
  }

  private Diagnosis checkMember(
      Member target, BiFunction<String, String, Diagnosis> createFailure) {
    String subject = target.id() + " at " + config.getApiDialAddress(target);
    long ownVersion = config.getRoster().getVersion();
    ManagedChannel channel = Channels.open(config, target);
    try {
      boolean hasHigherRoster =
          RostersGrpc.newBlockingStub(channel)
                  .withDeadlineAfter(timeout)
                  .exchangeRosters(
                      RosterSet.newBuilder()
                          .setActiveVersion(ownVersion)
                          .setPublishedVersion(ownVersion)
                          .build())
                  .getActiveVersion()
              > ownVersion;
      return Diagnosis.pass(
          subject,
          "mutual TLS works"
              + (hasHigherRoster ? "; it has a newer roster, which a running node fetches" : ""));
    } catch (StatusRuntimeException e) {
      return createFailure.apply(subject, explainFailure(e));
    } finally {
      channel.shutdownNow();
    }
  }

  private String explainFailure(StatusRuntimeException failure) {
    List<Throwable> causes = Throwables.getCausalChain(failure);
    Predicate<Class<?>> hasCause = type -> causes.stream().anyMatch(type::isInstance);
    String message = String.valueOf(causes.getLast().getMessage());
    if (causes.stream().anyMatch(cause -> cause.getClass().getSimpleName().contains("Proxy"))) {
      return "the proxy failed (" + message + "); check HTTPS_PROXY, and that it allows this port";
    }
    if (hasCause.test(UnknownHostException.class)) {
      return "DNS failed (" + message + "); correct DNS, or set HTTPS_PROXY if a proxy is required";
    }
    if (hasCause.test(CertificateExpiredException.class)) {
      return message;
    }
    if (hasCause.test(CertificateException.class)) {
      return "its certificate is not accepted (%s); install the newest roster, and exempt this address from TLS inspection"
          .formatted(message);
    }
    if (hasCause.test(ConnectException.class)
        || failure.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
      return "no connection (%s); start that node, open the port in the firewall, or check HTTPS_PROXY"
          .formatted(message);
    }
    return "it refused this node (%s); ask the consortium whether roster %d is in effect, and whether a later one has revoked this node"
        .formatted(message, config.getRoster().getVersion());
  }

  private boolean canConnect(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(address.toSocketAddress(), Ints.saturatedCast(timeout.toMillis()));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
