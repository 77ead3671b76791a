package org.nareva.bench.network;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.NetworkChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A simulated network link. All its routes share its bandwidth and its byte counts.
 *
 * <p>The public methods are thread-safe. All other state is confined to the link's event loop.
 */
public final class Link {
  private static final int SOCKET_BUFFER_SIZE = 128 * 1024;

  final EventLoop loop;
  final Shaper upload;
  final Shaper download;
  final Set<EventLoop.Handler> handlers = new HashSet<>();
  private volatile boolean cut;

  Link(EventLoop loop, double bytesPerSecond, Duration roundTrip) {
    this.loop = loop;
    upload = new Shaper(loop, bytesPerSecond, roundTrip.toNanos() / 2);
    download = new Shaper(loop, bytesPerSecond, roundTrip.toNanos() / 2);
  }

  /** Returns the bytes delivered from dialers to targets. */
  public long getUploadedBytes() {
    return upload.deliveredBytes.get();
  }

  /** Returns the bytes delivered from targets to dialers. */
  public long getDownloadedBytes() {
    return download.deliveredBytes.get();
  }

  /** Changes the bandwidth in each direction; 0 means unlimited. */
  public void setRate(double megabitsPerSecond) {
    double bytesPerSecond = megabitsPerSecond * 1e6 / 8;
    if (bytesPerSecond != upload.getRate()) {
      loop.runAndWait(
          () -> {
            upload.setRate(bytesPerSecond);
            download.setRate(bytesPerSecond);
          });
    }
  }

  public boolean isCut() {
    return cut;
  }

  /**
   * Cuts or heals the link, and returns once that has taken effect. A cut link forwards no data,
   * connection, close or reset. On healing, connections resume without losing a byte.
   */
  public void setCut(boolean cut) {
    loop.runAndWait(
        () -> {
          this.cut = cut;
          List.copyOf(handlers).forEach(EventLoop.Handler::resume);
        });
  }

  /**
   * Disables kernel buffer autotuning towards a limited link's dialer, so that backpressure is
   * prompt. The socket towards the target keeps it: that one may cross a real network, where a
   * window of a few segments turns each lost packet into a retransmission timeout.
   */
  void limitReceiveBuffer(NetworkChannel channel) throws IOException {
    if (upload.isLimited()) {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_SIZE);
    }
  }

  void limitBuffers(NetworkChannel channel) throws IOException {
    limitReceiveBuffer(channel);
    if (upload.isLimited()) {
      channel.setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_SIZE);
    }
  }
}
