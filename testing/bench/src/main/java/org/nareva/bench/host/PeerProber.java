package org.nareva.bench.host;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.nareva.config.Address;

/** Detects partitions from other hosts: a TCP handshake fails if either direction is cut. */
final class PeerProber implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Set<String> unreachablePeers = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  PeerProber(List<String> peers) {
    peers.forEach(peer -> threads.execute(() -> probePeer(peer)));
  }

  Set<String> listUnreachablePeers() {
    return Set.copyOf(unreachablePeers);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void probePeer(String peer) {
    try {
      while (true) {
        if (isReachable(Address.parse(peer))) {
          unreachablePeers.remove(peer);
        } else {
          unreachablePeers.add(peer);
        }
        Thread.sleep(INTERVAL);
      }
    } catch (InterruptedException _) {
      // The prober is closed.
    }
  }

  private static boolean isReachable(Address address) {
    try (var socket = new Socket()) {
      socket.connect(address.toSocketAddress(), (int) TIMEOUT.toMillis());
      return true;
    } catch (ConnectException _) {
      return true; // The machine refused, so only its host process is down.
    } catch (IOException _) {
      return false;
    }
  }
}
