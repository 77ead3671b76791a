package org.nareva.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.HttpsCertificates;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.config.Address;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.FreePorts;
import org.nareva.config.HttpConfig;
import org.nareva.config.Member;
import org.nareva.config.NodePlan;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.monitoring.PrometheusMonitor;
import org.nareva.privacy.Budget;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class MonitoringTest {
  private static final int DIMENSION = 3000;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir Path directory;
  private FederationDirectory federation;
  private final List<Process> processes = new ArrayList<>();

  @BeforeEach
  void createFederation() throws Exception {
    // Only a replica with HTTPS has a certificate whose expiry it reports.
    Path certificateFile = directory.resolve("http.crt");
    Path keyFile = directory.resolve("http.key");
    var _ = HttpsCertificates.createCertificate(certificateFile, keyFile);
    UnaryOperator<NodePlan> enableHttps =
        node ->
            node.http() == null
                ? node
                : node.withHttp(new HttpConfig(node.http().listen(), certificateFile, keyFile));
    Schedule schedule = new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, 1, false);
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, 5), 8, schedule);
    federation =
        Provisioner.create(
            FederationFile.createLocal(settings, List.of(8), 1, 1).mapNodes(enableHttps),
            directory.resolve("federation"));
  }

  @Test
  void everyRoleServesMetricsAndLogsJson() throws Exception {
    var roster = federation.loadOperator().getRoster();
    try {
      Address sites = startProcess(roster.getSites());
      waitForBody(sites, "/readyz", "not ready: region-0-site-0");
      assertThat(fetch(sites, "/readyz").statusCode()).isEqualTo(503);
      assertThat(fetch(sites, "/healthz").statusCode()).isEqualTo(200);
      Address region = startProcess(roster.getReplicas("region-0"));
      Address national = startProcess(roster.getReplicas("national"));
      List<Address> holders = new ArrayList<>();
      for (Member holder : roster.getKeyHolders()) {
        holders.add(startProcess(List.of(holder)));
      }

      String metrics =
          waitForBody(national, "/metrics", "nareva_latest_version\\{.*} 1.0")
              + waitForBody(region, "/metrics", "nareva_acceptances_total\\{.*} 8.0")
              + waitForBody(
                  holders.getFirst(), "/metrics", "nareva_keyholder_share_sums_total\\{.*} [1-9]");
      String siteMetrics =
          waitForBody(sites, "/metrics", "nareva_site_releases_remaining\\{.*site-7.*} 4.0");
      assertThat(siteMetrics).doesNotContain("jvm_", "cpu");
      for (Address address : List.of(sites, region, national, holders.getFirst())) {
        waitForBody(address, "/readyz", "^ready");
      }
      String rules = Files.readString(Path.of("../../deploy/prometheus/alerts.yml"));
      assertThat(Pattern.compile("nareva_\\w+").matcher(rules).results().map(MatchResult::group))
          .isNotEmpty()
          .allSatisfy(name -> assertThat(metrics + siteMetrics).contains("\n" + name + "{"));
      List<JsonNode> lines =
          Files.readAllLines(directory.resolve("national-0.log")).stream()
              .filter(line -> !line.startsWith("WARNING: Using incubator"))
              .map(JsonMapper.shared()::readTree)
              .toList();
      assertThat(lines)
          .filteredOn(line -> line.path("event").asString("").equals("version_saved"))
          .singleElement()
          .satisfies(
              line ->
                  assertThat(line.toString())
                      .contains("\"node\":\"national-0\"", "\"site_count\":8"));

      assertStorageFailureIsReported(sites, "region-0-site-7");
    } finally {
      processes.forEach(process -> process.destroyForcibly().onExit().join());
    }
  }

  private void assertStorageFailureIsReported(Address address, String siteId) throws Exception {
    Path dataDirectory = federation.loadNode(siteId).getDataDirectory();
    String gauge = "nareva_site_storage_unavailable\\{.*" + siteId + ".*} ";

    Path detachedDirectory = Files.move(dataDirectory, directory.resolve("detached"));
    waitForBody(address, "/readyz", "^not ready: " + siteId + "\n");
    waitForBody(address, "/metrics", gauge + "1.0");

    Files.move(detachedDirectory, dataDirectory);
    waitForBody(address, "/readyz", "^ready");
    waitForBody(address, "/metrics", gauge + "0.0");
  }

  @Test
  void portInUseIsAFailureThatMayBeRetried() throws IOException {
    String port = String.valueOf(FreePorts.allocateAddress().port());
    try (var _ = new PrometheusMonitor(port)) {
      assertThatThrownBy(() -> new PrometheusMonitor(port))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("127.0.0.1:" + port);
    }
  }

  private Address startProcess(List<Member> members) throws IOException {
    Address address = FreePorts.allocateAddress();
    Role role = members.getFirst().role();
    List<String> arguments =
        new ArrayList<>(
            List.of(
                NodeCommand.getCommandName(role),
                NodeCommand.EXIT_WITH_PARENT,
                "--metrics=" + address.port()));
    members.forEach(member -> arguments.add(federation.getNodeFile(member.id()).toString()));
    ProcessBuilder builder =
        new ProcessBuilder(
                JvmCommand.create(role, DIMENSION, members.size(), Main.class, arguments))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(members.getFirst().id() + ".log").toFile());
    builder.environment().put("NAREVA_LOG_FORMAT", "json");
    processes.add(builder.start());
    return address;
  }

  private static String waitForBody(Address address, String path, String regex) throws Exception {
    return waitForText(() -> fetch(address, path).body(), regex);
  }

  private static String waitForText(Callable<String> source, String regex) throws Exception {
    long endNanos = System.nanoTime() + TIMEOUT.toNanos();
    String body = "";
    while (!Pattern.compile(regex).matcher(body).find() && System.nanoTime() - endNanos < 0) {
      Thread.sleep(200);
      try {
        body = source.call();
      } catch (IOException e) {
        body = e.toString();
      }
    }
    assertThat(body).containsPattern(regex);
    return body;
  }

  private static HttpResponse<String> fetch(Address address, String path)
      throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create("http://" + address + path)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
