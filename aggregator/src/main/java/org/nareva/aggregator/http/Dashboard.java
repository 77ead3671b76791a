package org.nareva.aggregator.http;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.client.NodeProber;
import org.nareva.client.NodeStatuses;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.Reason;

/**
 * The read-only dashboard of a national replica. It does no work until a browser requests its data,
 * and then refreshes it at most twice a second for all browsers together.
 */
public final class Dashboard implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long MAX_AGE_NANOS = Duration.ofMillis(500).toNanos();

  /** The replies of all replicas are in this replica's heap at once. */
  private static final int MAX_REPLY_SIZE = 1 << 20;

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private final NodeConfig config;
  private final DashboardSource source;
  private final NodeProber prober;
  private final ValidationScores scores;
  private final ReentrantLock lock = new ReentrantLock();
  private byte[] cachedJson = {};
  private long cachedAtNanos;

  public Dashboard(NodeConfig config, DashboardSource source) {
    this.config = config;
    this.source = source;
    prober = new NodeProber(config, MAX_REPLY_SIZE);
    scores = new ValidationScores(config, source);
  }

  Reply getReply(String path, HttpFields.Mutable headers) throws IOException, InterruptedException {
    headers
        .put("Content-Security-Policy", CONTENT_SECURITY_POLICY)
        .put("X-Content-Type-Options", "nosniff")
        .put(HttpHeader.CACHE_CONTROL, "no-store");
    return switch (path) {
      case "/" -> readAsset("index.html", "text/html");
      case "/dashboard/style.css" -> readAsset("style.css", "text/css");
      case "/dashboard/icon.svg" -> readAsset("icon.svg", "image/svg+xml");
      case "/dashboard/page.js" -> readAsset("page.js", "text/javascript");
      case "/dashboard/plot.js" -> readAsset("plot.js", "text/javascript");
      case "/dashboard/state.json" -> Reply.ofBytes(Reply.JSON, getJson());
      default -> throw new RefusedException(Reason.NOT_FOUND, "the dashboard is at /");
    };
  }

  @Override
  public void close() {
    scores.close();
    prober.close();
  }

  private static Reply readAsset(String name, String type) throws IOException {
    return Reply.ofBytes(
        type + "; charset=utf-8",
        Resources.toByteArray(Resources.getResource(Dashboard.class, name)));
  }

  private byte[] getJson() throws InterruptedException {
    lock.lockInterruptibly();
    try {
      if (cachedJson.length == 0 || System.nanoTime() - cachedAtNanos > MAX_AGE_NANOS) {
        NodeStatuses replies = prober.probeNodes(TIMEOUT);
        boolean isCurrent = source.awaitCurrent(TIMEOUT);
        GroupState state = source.getState();
        cachedJson =
            new DashboardJson(config.getRoster(), state, replies, scores.getScores(state))
                .createTree(System.currentTimeMillis())
                .put("served_by", config.getSelf().id())
                .put("current", isCurrent)
                .toString()
                .getBytes(StandardCharsets.UTF_8);
        cachedAtNanos = System.nanoTime();
      }
      return cachedJson;
    } finally {
      lock.unlock();
    }
  }
}
