package org.nareva.aggregator.http;

import io.javalin.config.JavalinConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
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

  /** Waiting browsers must leave most of the server's threads to the read API. */
  private static final int MAX_CONCURRENT_REQUESTS = 16;

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private final NodeConfig config;
  private final DashboardSource source;
  private final NodeProber prober;
  private final ValidationScores scores;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);
  private final ReentrantLock lock = new ReentrantLock();
  private String cachedJson = "";
  private long cachedAtNanos;

  public Dashboard(NodeConfig config, DashboardSource source) {
    this.config = config;
    this.source = source;
    prober = new NodeProber(config, MAX_REPLY_SIZE);
    scores = new ValidationScores(config, source);
  }

  void addRoutes(JavalinConfig javalin) {
    addAsset(javalin, "/", "index.html", "text/html");
    addAsset(javalin, "/dashboard/style.css", "style.css", "text/css");
    addAsset(javalin, "/dashboard/icon.svg", "icon.svg", "image/svg+xml");
    addAsset(javalin, "/dashboard/page.js", "page.js", "text/javascript");
    addAsset(javalin, "/dashboard/plot.js", "plot.js", "text/javascript");
    javalin.routes.get("/dashboard/state.json", this::sendState);
  }

  @Override
  public void close() {
    scores.close();
    prober.close();
  }

  private static void addAsset(JavalinConfig javalin, String path, String name, String type) {
    javalin.routes.get(
        path,
        context ->
            addHeaders(context)
                .contentType(type + "; charset=utf-8")
                .result(Objects.requireNonNull(Dashboard.class.getResourceAsStream(name), name)));
  }

  private static Context addHeaders(Context context) {
    return context
        .header(Header.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .header(Header.X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(Header.CACHE_CONTROL, "no-store");
  }

  private void sendState(Context context) throws InterruptedException {
    if (!permits.tryAcquire()) {
      throw new RefusedException(
          Reason.BUSY, MAX_CONCURRENT_REQUESTS + " dashboard requests are in progress");
    }
    try {
      addHeaders(context).contentType(ContentType.APPLICATION_JSON).result(getJson());
    } finally {
      permits.release();
    }
  }

  private String getJson() throws InterruptedException {
    lock.lockInterruptibly();
    try {
      if (cachedJson.isEmpty() || System.nanoTime() - cachedAtNanos > MAX_AGE_NANOS) {
        NodeStatuses replies = prober.probeNodes(TIMEOUT);
        boolean isCurrent = source.awaitCurrent(TIMEOUT);
        GroupState state = source.getState();
        cachedJson =
            new DashboardJson(config.getRoster(), state, replies, scores.getScores(state))
                .createTree(System.currentTimeMillis())
                .put("served_by", config.getSelf().id())
                .put("current", isCurrent)
                .toString();
        cachedAtNanos = System.nanoTime();
      }
      return cachedJson;
    } finally {
      lock.unlock();
    }
  }
}
