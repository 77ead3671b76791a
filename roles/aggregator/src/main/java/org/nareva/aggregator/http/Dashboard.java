package org.nareva.aggregator.http;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.zip.GZIPOutputStream;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.client.NodeProber;
import org.nareva.client.NodeStatuses;
import org.nareva.client.status.FederationStatus;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/**
 * The read-only dashboard of a national replica. It has no thread or connection until a browser
 * requests its data, and then refreshes that once for all browsers.
 */
public final class Dashboard implements AutoCloseable {
  private record Snapshot(ByteString json, ByteString gzipJson) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Allows for a TLS handshake with every server. */
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  /** The replies of all replicas are in this replica's heap at once. */
  private static final int MAX_REPLY_SIZE = 1 << 20;

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private final NodeConfig config;
  private final DashboardSource source;
  private final ValidationScores scores;
  private final SharedPoller<Snapshot> poller =
      new SharedPoller<>(SnapshotSource::new, POLL_INTERVAL, IDLE_TIMEOUT);

  public Dashboard(NodeConfig config, DashboardSource source) {
    this.config = config;
    this.source = source;
    scores = new ValidationScores(config, source);
  }

  Reply getReply(Request request, HttpFields.Mutable headers)
      throws IOException, InterruptedException {
    headers
        .put("Content-Security-Policy", CONTENT_SECURITY_POLICY)
        .put("X-Content-Type-Options", "nosniff")
        .put(HttpHeader.CACHE_CONTROL, "no-store");
    return switch (Request.getPathInContext(request)) {
      case "/" -> readAsset("index.html", "text/html");
      case "/dashboard/style.css" -> readAsset("style.css", "text/css");
      case "/dashboard/icon.svg" -> readAsset("icon.svg", "image/svg+xml");
      case "/dashboard/page.js" -> readAsset("page.js", "text/javascript");
      case "/dashboard/dom.js" -> readAsset("dom.js", "text/javascript");
      case "/dashboard/plot.js" -> readAsset("plot.js", "text/javascript");
      case "/dashboard/state.json" -> getState(request, headers);
      default -> throw new RefusedException(Reason.NOT_FOUND, "the dashboard is at /");
    };
  }

  @Override
  public void close() {
    scores.close();
    poller.close();
  }

  private static Reply readAsset(String name, String type) throws IOException {
    return Reply.ofBytes(
        type + "; charset=utf-8",
        Resources.toByteArray(Resources.getResource(Dashboard.class, name)));
  }

  private Reply getState(Request request, HttpFields.Mutable headers)
      throws IOException, InterruptedException {
    Snapshot snapshot = poller.getValue();
    // The page computes ages by this clock, because the browser's may be wrong.
    headers.put("Nareva-Time-Millis", System.currentTimeMillis());
    if (!request.getHeaders().getQualityCSV(HttpHeader.ACCEPT_ENCODING).contains("gzip")) {
      return Reply.ofBytes(Reply.JSON, snapshot.json());
    }
    headers.put(HttpHeader.CONTENT_ENCODING, "gzip");
    return Reply.ofBytes(Reply.JSON, snapshot.gzipJson());
  }

  private final class SnapshotSource implements SharedPoller.Source<Snapshot> {
    private final NodeProber prober = new NodeProber(config, MAX_REPLY_SIZE);
    private Duration probeTimeout = FIRST_TIMEOUT;

    @Override
    public Snapshot pollValue() throws IOException, InterruptedException {
      boolean isCurrent = source.awaitCurrent(TIMEOUT);
      GroupState state = source.getState();
      Instant now = Instant.now();
      NodeStatuses replies = prober.probeNodes(probeTimeout);
      probeTimeout = TIMEOUT;
      Roster roster = replies.roster();
      ByteString json =
          ByteString.copyFromUtf8(
              new DashboardJson(
                      roster,
                      state,
                      isCurrent,
                      FederationStatus.create(replies, now),
                      scores.getScores(state))
                  .createTree()
                  .put("served_by", config.getSelf().id())
                  .put("collected_at_millis", now.toEpochMilli())
                  .toString());
      ByteString.Output gzipJson = ByteString.newOutput();
      try (var output = new GZIPOutputStream(gzipJson)) {
        json.writeTo(output);
      }
      return new Snapshot(json, gzipJson.toByteString());
    }

    @Override
    public void close() {
      prober.close();
    }
  }
}
