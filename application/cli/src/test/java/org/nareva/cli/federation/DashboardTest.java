package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.File;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.client.ModelReader;
import org.nareva.client.ReadEndpoints;
import org.nareva.config.HttpConfig;
import org.nareva.config.NodePlan;
import org.nareva.documents.Artifact;
import org.nareva.model.ModelFile;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.privacy.Accountant;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.storage.DurableFiles;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class DashboardTest {
  private static final String TOKEN = "a-token-of-sixteen-characters";
  private static final String MARKUP = "<img src=x onerror=alert(1)><b>text</b>";
  private static final String DECLINING_SITE = "region-0-site-0";
  private static final List<String> NATIONAL_IDS =
      List.of("national-0", "national-1", "national-2");

  @TempDir Path directory;

  @Test
  void followersShowSameHistoryAfterFailoverAndDiskReplay() throws Exception {
    try (var federation = createFederation(3)) {
      federation.startNodes();
      federation.resumeTraining();
      String leaderId = federation.awaitRoundEnd(2).getNodeId();
      JsonNode expected = waitForScores(federation, leaderId);
      assertThat(expected.get("history").findValuesAsString("site_count"))
          .containsExactly("9", "9");
      assertThat(expected.at("/history/0/duration_s").asDouble()).isPositive();
      assertThat(expected.at("/budget/remaining_releases").asInt()).isZero();
      assertThat(expected.at("/budget/epsilon_spent").asDouble()).isCloseTo(8, within(0.05));
      assertThat(expected.at("/auc/1/auc").asDouble())
          .isEqualTo(computeAuc(federation, leaderId, 2));

      federation.stopNode(leaderId);
      List<String> survivors = NATIONAL_IDS.stream().filter(id -> !id.equals(leaderId)).toList();
      for (String id : survivors) {
        waitUntil(
            () -> fetchState(federation, id).get("problems").toString(),
            problems -> problems.contains("No answer from 1 replica: " + leaderId));
        JsonNode state = waitForScores(federation, id);
        assertThat(state.at("/national/" + NATIONAL_IDS.indexOf(leaderId) + "/state").asString())
            .isIn("down", "unreachable");
        assertSameHistory(state, expected);
      }

      federation.startNode(leaderId);
      assertSameHistory(waitForScores(federation, leaderId), expected);

      for (String id : survivors) {
        federation.stopNode(id);
      }
      assertSameHistory(
          waitUntil(
              () -> fetchState(federation, leaderId), state -> !state.get("current").asBoolean()),
          expected);
    }
  }

  @Test
  void everyPathNeedsToken() throws Exception {
    try (var federation = createFederation(1)) {
      federation.startKeyHolders();
      federation.startNode("national-0");
      federation.startNode("region-0-replica-0");
      URI base = federation.getHttpUri("national-0");
      for (String path : List.of("/", "/dashboard/page.js", "/dashboard/state.json")) {
        for (String credential :
            List.of("Bearer wrong", "Basic dXNlcjp3cm9uZw==", "Basic !", "x")) {
          assertThat(fetch(base.resolve(path), credential).statusCode()).isEqualTo(401);
        }
        assertThat(fetch(base.resolve(path), "bearer " + TOKEN).statusCode()).isNotEqualTo(401);
        assertThat(
                fetch(base.resolve(path), "Bearer " + TOKEN)
                    .headers()
                    .firstValue("Content-Security-Policy"))
            .hasValueSatisfying(
                policy ->
                    assertThat(policy).startsWith("default-src 'none'").doesNotContain("unsafe"));
      }
      assertThat(
              fetch(federation.getHttpUri("region-0-replica-0").resolve("/"), "Bearer " + TOKEN)
                  .statusCode())
          .isEqualTo(404);
    }
  }

  @Test
  void browserShowsLiveRoundAndKeepsRefusalAsText() throws Exception {
    ChromeDriver browser = startBrowser();
    try (var federation = createFederation(1);
        var site = new ScriptedSite(federation, DECLINING_SITE)) {
      federation.startNodesAndStop(List.of("keyholder-6"), DECLINING_SITE);
      browser.get(
          "http://user:" + TOKEN + "@" + federation.getHttpUri("national-0").getAuthority());
      waitForText(browser, "#health", "Training is paused");
      waitForText(browser, "#health", "No answer from 1 key holder: keyholder-6");

      federation.resumeTraining();
      // The round waits for the ninth site.
      waitForText(browser, "#regions td:nth-child(3)", " of 9");
      waitForText(browser, "#round-note", "Checking in");
      for (long round = 1; round <= 2; round++) {
        site.declineRound(round, RefusedException.createRefusal(Reason.POLICY_VIOLATION, MARKUP));
      }

      waitForText(browser, "#model-note", "AUC");
      waitForText(browser, "#model", "Version 2");
      waitForText(browser, "#regions", "delivered");
      waitForText(browser, "#end", "Finished");
      waitForText(browser, "#waits", "Round 2");

      // The download, and then the values of the three plots.
      new Actions(browser).sendKeys(Keys.TAB, Keys.TAB, Keys.ENTER).perform();
      waitForText(browser, "details[open]", "Round 2: ");
      new Actions(browser).sendKeys(Keys.TAB, Keys.TAB, Keys.TAB, "SITE-0").perform();
      waitForText(browser, "#sites-count", "Showing 1 of 1");
      waitForText(browser, "#sites td:nth-child(5)", "never");
      waitForText(browser, "#sites", "Round 2: against the site's policy (" + MARKUP + ")");
      for (int width : List.of(1440, 360)) {
        browser.executeCdpCommand(
            "Emulation.setDeviceMetricsOverride",
            Map.of("width", width, "height", 740, "deviceScaleFactor", 1, "mobile", false));
        // The longest ids that a roster allows.
        assertThat(
                (Long)
                    browser.executeScript(
                        """
    const cells = [...document.querySelectorAll('#sites td:nth-child(-n + 2) span')];
    cells.forEach((cell) => (cell.textContent = 'w'.repeat(64)));
    return document.documentElement.scrollWidth;
    """))
            .isLessThanOrEqualTo(width);
      }
      assertThat(
              browser.executeScript(
                  "return fetch(document.getElementById('download').href).then(reply => reply.status)"))
          .isEqualTo(200L);
      waitForText(browser, "#sites-plot", "Round 2: 8 sites");
      waitForText(browser, "#time-plot", "Round 2: ");
      waitForText(browser, "#auc-plot", "Version 2: 0.");
      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
          .filteredOn(entry -> entry.getLevel().intValue() >= Level.WARNING.intValue())
          .isEmpty();

      new Actions(browser).sendKeys(" 4").perform();
      waitForText(browser, "#sites-count", "None");
      Path probeFile =
          federation
              .getStartedConfig("region-0-replica-0")
              .getDataDirectory()
              .resolve("latency-probe");
      waitUntil(
          () -> {
            Files.deleteIfExists(probeFile);
            return probeFile.toFile().mkdir();
          });
      waitUntil(() -> !federation.getAggregator("region-0-replica-0").checkReadiness());
      waitForText(browser, "#regions .badge.critical", "disk failed");

      federation.stopNode("national-0");
      waitForText(browser, "#stale", "does not answer");
      assertThat(
              browser.executeScript(
                  "return ['main', '#health'].map((query) => getComputedStyle(document.querySelector(query)).opacity)"))
          .isEqualTo(List.of("1", "1"));
    } finally {
      browser.quit();
    }
  }

  @Test
  void budgetCardAndSiteListEqualTheLedgersAfterAPaidRefusedRound() throws Exception {
    try (var federation = createFederation(8, 1, 1);
        var site = new ScriptedSite(federation, DECLINING_SITE)) {
      federation.startNodes(DECLINING_SITE);
      federation.resumeTraining();
      var _ = site.joinRound(1);
      waitUntil(
          () ->
              federation.getAggregator("region-0-replica-0").getStatus().getAcceptedChildren()
                  == 7);
      site.declineRound(1, RefusedException.createRefusal(Reason.STORAGE_FAILURE, ""));
      assertThat(federation.awaitResult(1).hasRefusal()).isTrue();
      String siteId = "region-0-site-1";
      JsonNode state =
          waitUntil(
              () -> fetchState(federation, "national-0"),
              each -> each.at("/sites/0/epsilon_spent").isNumber());
      JsonNode row =
          state
              .get("sites")
              .valueStream()
              .filter(each -> each.get("id").asString().equals(siteId))
              .findFirst()
              .orElseThrow();
      JsonNode ledger =
          JsonMapper.shared()
              .readTree(
                  runCommand("ledger", federation.getStartedConfig(siteId).getFile(), "--json")
                      .out());

      assertThat(ledger.findValue("epsilon_spent").asDouble()).isPositive();
      for (String key : List.of("epsilon_spent", "remaining_releases")) {
        assertThat(List.of(state.get("budget").get(key), row.get(key)))
            .as(key)
            .containsOnly(ledger.findValue(key));
      }
    }
  }

  @Test
  void budgetCardFollowsTheSitesRaisedCaps() throws Exception {
    try (var federation = createFederation(8, 1, 1)) {
      double epsilon = Accountant.computeEpsilon(Accountant.computeRho(8, 1e-6) * 3.01, 1e-6);
      for (int index = 0; index < 8; index++) {
        Files.writeString(
            federation
                .directory
                .getNodeFile("region-0-site-" + index)
                .resolveSibling("policy.toml"),
            "epsilon = %s\ndelta = 1e-6\nplanned_rounds = 3\nmin_sites = 8".formatted(epsilon));
      }
      federation.startNodes();

      JsonNode state =
          waitUntil(
              () -> fetchState(federation, "national-0"),
              each ->
                  each.get("sites")
                      .findValuesAsString("remaining_releases")
                      .equals(Collections.nCopies(8, "3")));

      assertThat(state.at("/budget/remaining_releases").asInt()).isEqualTo(3);
    }
  }

  @Test
  void budgetCardEqualsTheLedgerOfASiteWithASmallerDelta() throws Exception {
    try (var federation = createFederation(8, 1, 1)) {
      double ledgerEpsilon = runRoundWithSmallerDelta(federation);

      waitUntil(
          () -> fetchState(federation, "national-0").at("/budget/epsilon_spent").asDouble(),
          epsilon -> epsilon == ledgerEpsilon);
    }
  }

  @Test
  void budgetCardKeepsASitesSmallerDeltaWithoutItsRegion() throws Exception {
    try (var federation = createFederation(8, 1, 1)) {
      double ledgerEpsilon = runRoundWithSmallerDelta(federation);

      federation.stopNode("region-0-replica-0");
      double epsilon =
          waitUntil(
                  () -> fetchState(federation, "national-0"),
                  state -> state.at("/regions/0/state").asString().equals("no leader"))
              .at("/budget/epsilon_spent")
              .asDouble();

      assertSoftly(softly -> softly.assertThat(epsilon).isEqualTo(ledgerEpsilon));
    }
  }

  @Test
  void budgetCardKeepsTheSmallerDeltaOfARemovedSite() throws Exception {
    try (var federation = createFederation(9, 1, 1)) {
      double ledgerEpsilon = runRoundWithSmallerDelta(federation);
      Path rosterFile = directory.resolve("roster-2");
      runSuccessfully(
          List.of("roster", "sign", "--root-key", federation.directory.getRootKeyFile()),
          List.of("--from", federation.directory.getRosterFile(), "-o", rosterFile),
          "--remove=region-0-site-1");

      runSuccessfully(
          "roster",
          "publish",
          federation.directory.getNodeFile("operator"),
          rosterFile,
          "--timeout=120");

      JsonNode state =
          waitUntil(
              () -> fetchState(federation, "national-0"), each -> each.get("sites").size() == 8);
      assertThat(state.at("/budget/epsilon_spent").asDouble()).isEqualTo(ledgerEpsilon);
    }
  }

  @Test
  void restoreLowersNeitherTheLatestVersionNorARemovedSitesSpend() throws Exception {
    try (var federation = createFederation(9, 1, 2)) {
      Path national = federation.directory.getNodeFile("national-0");
      Path site = federation.directory.getNodeFile("region-0-site-1");
      Path backup = directory.resolve("backup");
      Path rosterFile = directory.resolve("roster-2");
      federation.isMethodBlocked =
          method -> method.equals("RecordHeaders") && federation.releases.containsKey(2L);
      runRoundWithSmallerDelta(federation);
      runSuccessfully("backup", national, backup);
      federation.isMethodBlocked = _ -> false;
      assertThat(federation.awaitResult(2).getSiteCount()).isEqualTo(9);
      double ledgerEpsilon =
          runCommand("ledger", site, "--json").parseJson().findValue("epsilon_spent").asDouble();
      runSuccessfully(
          List.of("roster", "sign", "--root-key", federation.directory.getRootKeyFile()),
          List.of("--from", federation.directory.getRosterFile(), "-o", rosterFile),
          "--remove=region-0-site-1");
      runSuccessfully(
          "roster", "publish", federation.directory.path(), rosterFile, "--timeout=120");

      federation.stopNode("national-0");
      DurableFiles.deleteRecursively(federation.getStartedConfig("national-0").getDataDirectory());
      runSuccessfully("restore", national, backup);
      federation.isMethodBlocked = "ClaimEpoch"::equals;
      federation.startNode("national-0");
      federation.awaitLeaderStatus(status -> !status.getRecoveryProgress().isEmpty());
      JsonNode recovering = fetchState(federation, "national-0");
      federation.isMethodBlocked = _ -> false;
      JsonNode recovered =
          waitUntil(
              () -> fetchState(federation, "national-0"),
              each -> each.get("sites").size() == 8 && each.get("latest_version").asInt() >= 2);

      assertSoftly(
          softly -> {
            softly.assertThat(recovering.get("latest_version").isNull()).isTrue();
            softly.assertThat(recovering.get("version_saved_at_millis").asLong()).isZero();
            softly.assertThat(recovering.at("/timeline/version_saved_at").isNull()).isTrue();
            softly
                .assertThat(recovered.findValuesAsString("last_included_is_lower_bound"))
                .containsOnly("true");
            softly
                .assertThat(recovered.at("/budget/epsilon_spent").asDouble())
                .isGreaterThanOrEqualTo(ledgerEpsilon);
          });
    }
  }

  /** Returns the epsilon in the ledger of the one site whose delta is below the roster's. */
  private static double runRoundWithSmallerDelta(InProcessFederation federation) throws Exception {
    Path nodeFile = federation.directory.getNodeFile("region-0-site-1");
    Files.writeString(
        nodeFile.resolveSibling("policy.toml"),
        "epsilon = 12\ndelta = 1e-9\nplanned_rounds = 1\nmin_sites = 8");
    federation.startNodes();
    federation.resumeTraining();
    assertThat(federation.awaitResult(1).hasRefusal()).isFalse();
    return JsonMapper.shared()
        .readTree(runCommand("ledger", nodeFile, "--json").out())
        .findValue("epsilon_spent")
        .asDouble();
  }

  private InProcessFederation createFederation(int replicaCount) throws Exception {
    return createFederation(9, replicaCount, 2);
  }

  private InProcessFederation createFederation(int siteCount, int replicaCount, int roundCount)
      throws Exception {
    var federation =
        new InProcessFederation(
            directory, List.of(siteCount), replicaCount, roundCount, DashboardTest::addToken);
    federation.storeReader(TOKEN);
    return federation;
  }

  private static NodePlan addToken(NodePlan node) {
    return node.http() == null
        ? node
        : node.withHttp(new HttpConfig(node.http().listen(), null, null, true));
  }

  private double computeAuc(InProcessFederation federation, String id, long version)
      throws Exception {
    Path file = directory.resolve("weights.safetensors");
    try (var reader =
        new ModelReader(
            new ReadEndpoints(
                List.of(federation.getHttpUri(id)), InProcessFederation.TIMEOUT, TOKEN, null),
            federation.directory.loadOperator().getRootPublicKey())) {
      reader.downloadArtifact(reader.getVersion(version).version(), Artifact.WEIGHTS, file);
    }
    var validation = federation.directory.loadNode(id).getValidation().orElseThrow();
    return Evaluation.computeAuc(
        ModelFile.read(file), validation.createRecords(federation.roster.getSettings()));
  }

  private static void assertSameHistory(JsonNode actual, JsonNode expected) {
    for (String key : List.of("history", "auc", "budget", "round")) {
      assertThat(actual.get(key)).as(key).isEqualTo(expected.get(key));
    }
  }

  private static JsonNode waitForScores(InProcessFederation federation, String id)
      throws Exception {
    return waitUntil(
        () -> fetchState(federation, id),
        state -> state.get("current").asBoolean() && state.get("auc").size() == 2);
  }

  static JsonNode fetchState(InProcessFederation federation, String id) throws Exception {
    URI uri = federation.getHttpUri(id).resolve("/dashboard/state.json");
    return JsonMapper.shared().readTree(fetch(uri, "Bearer " + TOKEN).body());
  }

  private static HttpResponse<String> fetch(URI uri, String credential) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(uri).header("Authorization", credential).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private static void waitForText(ChromeDriver browser, String selector, String expected)
      throws Exception {
    String script = "return document.querySelector(arguments[0])?.textContent";
    waitUntil(
        () -> String.valueOf(browser.executeScript(script, selector)),
        text -> text.contains(expected));
  }

  private static ChromeDriver startBrowser() {
    ChromeOptions options = new ChromeOptions();
    options.setBinary(findProgram("chromium"));
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--disable-dev-shm-usage");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    options.setCapability(ChromeOptions.LOGGING_PREFS, Map.of(LogType.BROWSER, "ALL"));
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .build(),
        options);
  }

  private static File findProgram(String name) {
    var program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(path -> Path.of(path, name))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(program.isPresent(), name + " is not on PATH");
    return program.get().toFile();
  }
}
