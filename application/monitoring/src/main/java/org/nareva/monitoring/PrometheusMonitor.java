package org.nareva.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.BindException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.config.Address;
import org.nareva.config.NodeConfig;
import org.nareva.keyholder.KeyHolderEvent;
import org.nareva.keyholder.KeyHolderNode;
import org.nareva.protocol.SoftwareVersion;
import org.nareva.site.SiteEvent;
import org.nareva.site.SiteNode;

/** Serves the metrics, health and readiness of this process's nodes over plain HTTP. */
public final class PrometheusMonitor implements Monitor, AutoCloseable {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<String, MonitoredNode> nodes = new ConcurrentSkipListMap<>();
  private final Map<String, SiteMetrics> sites = new ConcurrentHashMap<>();
  private final HttpServer server;
  private volatile boolean started;

  /** Listens at {@code text}, which is {@code host:port} or a loopback port. */
  public PrometheusMonitor(String text) throws IOException {
    Address address = Address.parse(text.contains(":") ? text : Address.LOOPBACK_HOST + ":" + text);
    // The JDK's server reads its limits from system properties only. The time is in seconds.
    System.setProperty("jdk.httpserver.maxConnections", "64");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    try {
      server = HttpServer.create(address.toSocketAddress(), 0);
    } catch (BindException e) {
      // The address may be assigned or freed later, so a supervisor must be able to retry.
      throw new IOException("--metrics cannot listen on " + address + ": " + e.getMessage(), e);
    }
    new UptimeMetrics().bindTo(registry);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  @Override
  public Consumer<AggregatorEvent> createAggregatorListener(NodeConfig config) {
    return new AggregatorMetrics(new NodeMeters(registry, config));
  }

  @Override
  public Consumer<SiteEvent> createSiteListener(NodeConfig config) {
    return getSiteMetrics(config);
  }

  @Override
  public Consumer<KeyHolderEvent> createKeyHolderListener(NodeConfig config) {
    NodeMeters meters = new NodeMeters(registry, config);
    var keys = meters.getCounter("keyholder.key.requests");
    var approvals = meters.getCounter("keyholder.approvals");
    var shareSums = meters.getCounter("keyholder.share.sums");
    meters.registerRefusals("call");
    return event -> {
      switch (event) {
        case KeyHolderEvent.RoundKeyIssued _ -> keys.increment();
        case KeyHolderEvent.ManifestApproved _ -> approvals.increment();
        case KeyHolderEvent.ShareSumReleased _ -> shareSums.increment();
        case KeyHolderEvent.Refused e -> meters.countRefusal("call", e.refusal());
        default -> {}
      }
    };
  }

  @Override
  public void addAggregator(NodeConfig config, AggregatorNode node) {
    NodeMeters meters = addNode(config, node::checkReadiness);
    meters.addGauge("upstream.reachable", () -> node.reachesUpstream() ? 1 : 0);
    AggregatorMetrics.addGauges(meters, node::getStatus);
    node.serveMetrics(this::scrapeMetrics);
    addProcessMetrics();
  }

  /** A site has no process metrics, because its memory and CPU time depend on its records. */
  @Override
  public void addSite(NodeConfig config, SiteNode node) {
    getSiteMetrics(config).addGauges(node::getLedgerState);
    getSiteMetrics(config).addRecordsGauges(node);
    addNode(config, () -> node.isConnected() && node.isStorageAvailable())
        .addGauge("site.storage.unavailable", () -> node.isStorageAvailable() ? 0 : 1);
  }

  @Override
  public void addKeyHolder(NodeConfig config, KeyHolderNode node) {
    addNode(config, node::isReady);
    addProcessMetrics();
  }

  @Override
  public void markStarted() {
    started = true;
  }

  @Override
  public void close() {
    server.stop(0);
    registry.close();
  }

  private SiteMetrics getSiteMetrics(NodeConfig config) {
    return sites.computeIfAbsent(
        config.getSelf().id(), _ -> new SiteMetrics(new NodeMeters(registry, config)));
  }

  private NodeMeters addNode(NodeConfig config, BooleanSupplier isReady) {
    NodeMeters meters = new NodeMeters(registry, config);
    var node = new MonitoredNode(meters, isReady);
    nodes.put(config.getSelf().id(), node);
    meters.addGauge("ready", () -> node.describeIfNotReady().isEmpty() ? 1 : 0);
    meters.addGauge("software.version", () -> 1, "version", SoftwareVersion.CURRENT);
    meters.addGauge("roster.version", () -> config.getRoster().getVersion());
    return meters;
  }

  private void addProcessMetrics() {
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
  }

  private String scrapeMetrics() {
    nodes.values().forEach(MonitoredNode::updateCertificateGauges);
    return registry.scrape();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      switch (exchange.getRequestURI().getPath()) {
        case "/metrics" -> sendText(exchange, 200, scrapeMetrics());
        case "/healthz" -> sendText(exchange, 200, "ok\n");
        case "/readyz" -> sendReadiness(exchange);
        default -> sendText(exchange, 404, "expected /metrics, /healthz or /readyz\n");
      }
    }
  }

  private void sendReadiness(HttpExchange exchange) throws IOException {
    if (!started) {
      sendText(exchange, 503, "starting\n");
      return;
    }
    List<String> waiting =
        nodes.values().stream().flatMap(node -> node.describeIfNotReady().stream()).toList();
    if (waiting.isEmpty()) {
      sendText(exchange, 200, "ready\n");
    } else {
      sendText(exchange, 503, "not ready: " + String.join(", ", waiting) + "\n");
    }
  }

  private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    boolean isHead = exchange.getRequestMethod().equals("HEAD");
    exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
    exchange.sendResponseHeaders(status, isHead ? -1 : body.length);
    if (!isHead) {
      exchange.getResponseBody().write(body);
    }
  }
}
