package org.nareva.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.privacy.Budget;

class FederationFileTest {
  private static final String NAME = "name = 'test'\n";
  private static final String PLAN = "privacy.unit = 'hospital'\nprivacy.planned_rounds = 2160\n";
  private static final String REGION = "\n[[regions]]\nid = 'north'\nsites = 41\n";

  @TempDir Path directory;

  private FederationFile load(String text) throws IOException {
    return FederationFile.load(Files.writeString(directory.resolve("f.toml"), text));
  }

  @Test
  void appliesDefaults() throws IOException {
    FederationFile federation = load(NAME + PLAN + REGION);
    Settings settings = federation.settings();

    assertThat(settings.dimension()).isEqualTo(4_000_000);
    assertThat(settings.budget()).isEqualTo(new Budget(3, 1e-6, 2160));
    assertThat(settings.minSites()).isEqualTo(21);
    assertThat(settings.floorFraction()).isEqualTo(2.0 / 3);
    assertThat(settings.schedule().period()).isEqualTo(Duration.ofMinutes(20));
    assertThat(federation.nodes())
        .hasSize(3 + 7 + 3 + 41 + 1)
        .extracting(NodePlan::id)
        .contains("national-2", "keyholder-6", "north-replica-2", "north-site-40");
  }

  @Test
  void newFederationMustStateItsUnitAndRoundCount() throws IOException {
    Settings running = load(NAME + PLAN + REGION).settings();

    assertThatThrownBy(() -> load(NAME + "privacy.planned_rounds = 20" + REGION))
        .hasMessageContaining("unit is required");
    assertThatThrownBy(() -> load(NAME + "privacy.unit = 'patient'" + REGION))
        .hasMessageContaining("planned_rounds is required");
    assertThat(readNextSettings(NAME, running)).isEqualTo(running);
  }

  @Test
  void onlyANewFederationEvaluatesByDefault() throws IOException {
    String text =
        NAME
            + "privacy = { unit = 'patient', planned_rounds = 20 }\n"
            + "records = { patient_id = 'id', label = 'y', numeric = ['x'] }\n";
    Settings created = load(text + REGION).settings();
    String storedJson =
        Mappers.JSON
            .writeValueAsString(created)
            .replaceFirst(",\"evaluation\":.*?\\}\\}", "")
            .replace("newton", "nesterov");
    Settings stored = Mappers.JSON.readValue(storedJson, Settings.class);

    assertThat(created.records().evaluation().heldOutFraction()).isEqualTo(0.1);
    assertThat(readNextSettings(text, created)).isEqualTo(created);
    assertThat(stored.records().evaluation()).isNull();
    assertThat(readNextSettings(text, stored)).isEqualTo(stored);
  }

  private Settings readNextSettings(String text, Settings previous) throws IOException {
    return TomlTable.read(
        Files.writeString(directory.resolve("next.toml"), text),
        table -> FederationReader.readTerms(table, 41, previous).settings());
  }

  @Test
  void preservesEveryKeyThroughProvisioning() throws IOException {
    FederationFile file =
        load(
            """
            name = "Clínica \\"A\\""
            model = { dimension = 1_000, clip_norm = 2, server_rate = 0.25 }
            privacy = { unit = "hospital", epsilon = 8, delta = 1e-7, planned_rounds = 5, min_sites = 9, floor_fraction = 0.5 }
            training = { local_epochs = 4 }
            records = { label = "y", positive_values = [2], numeric = ["age"] }
            national.replicas = [{ host = "n.example", port = 9000, listen_host = "0.0.0.0" }]

            [schedule]
            period = 0
            deadline = "1.5 Minutes"
            grace = "250ms"
            check_in_window = "1h"
            site_timeout = "7s"
            max_rounds = 4
            start_paused = true

            [[regions]]
            id = "north"
            replicas = 1
            sites = [{ csv = "it's data/a.csv", weight = 0.5 }, { record_count = 77 }]
            """);
    FederationDirectory federation = Provisioner.create(file, directory.resolve("out"));
    NodeConfig national = federation.loadNode("national-0");
    Settings settings = national.getRoster().getSettings();

    assertThat(national.getRoster().getFederation()).isEqualTo("Clínica \"A\"");
    assertThat(national.getSelf().raftAddress()).isEqualTo(new Address("n.example", 9001));
    assertThat(national.getApiListenAddress()).isEqualTo(new Address("0.0.0.0", 9000));
    assertThat(national.getHttp().listen()).isEqualTo(Address.createLoopback(9002));
    assertThat(national.getRoster().getTotalWeight()).isEqualTo(1.5);
    assertThat(settings)
        .isEqualTo(file.settings())
        .extracting(
            Settings::dimension, Settings::clipNorm, Settings::serverRate, Settings::floorFraction)
        .containsExactly(1000, 2.0, 0.25, 0.5);
    assertThat(settings.training().localEpochs()).isEqualTo(4);
    assertThat(settings.records().positiveValues()).containsExactly("2");
    assertThat(settings.schedule())
        .isEqualTo(
            new Schedule(
                Duration.ZERO,
                Duration.ofSeconds(90),
                Duration.ofMillis(250),
                Duration.ofHours(1),
                Duration.ofSeconds(7),
                4,
                true));
    NodeConfig site = federation.loadNode("north-site-0");
    assertThat(site.getPolicy()).isEqualTo(new SitePolicy(new Budget(8, 1e-7, 5), 9));
    assertThat(site.getRecords())
        .isEqualTo(new RecordsConfig.Csv(directory.resolve("it's data/a.csv")));
    assertThat(federation.loadNode("north-site-1").getRecords())
        .isEqualTo(new RecordsConfig.Synthetic(0, 1, 77));
  }

  @Test
  void readsFileSavedOnWindows() throws IOException {
    String text = NAME + PLAN + REGION;

    assertThat(load("\uFEFF" + text.replace("\n", "\r\n"))).isEqualTo(load(text));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          base_port = = 1                  | f.toml:2: invalid TOML
          name = 'again'                   | invalid TOML at or above this line: Duplicate key
          privacy.epsilom = 1              | f.toml: privacy.epsilom: unknown key; expected one of delta, epsilon,
          privasy.epsilon = 1              | privasy: unknown key
          privacy.epsilon = '3'            | privacy.epsilon: expected a number without quotes, found "3"
          privacy.epsilon = nan            | privacy: epsilon must be positive
          privacy.planned_rounds = 2.5     | privacy.planned_rounds: expected an integer
          privacy.epsilon = 0.001          | exceeds the limit of 2^26
          model.dimension = 4294967297     | model.dimension: expected
          model.dimension = 0              | dimension must be 1 to
          schedule.period = 20             | schedule.period: expected a duration with a unit
          schedule.deadline = '0s'         | schedule: deadline must be positive
          training.epochs = 1              | training.epochs: unknown key
          training.local_epochs = 1.5      | training.local_epochs:
          training.local_epochs = 0        | training: local_epochs must be
          records.numeric = ['age']        | records.label:
          key_holders = 10                 | key_holders: expected exactly 7
          national.replicas = [{port = 1}, {port = 3}] | national.replicas[1]: 127.0.0.1:3 is used by two nodes
          base_port = 65530                | port must be 1 to 65535
          """)
  void namesCauseOfInvalidKey(String line, String expectedMessage) {
    assertThatThrownBy(
            () ->
                load(
                    NAME
                        + line
                        + "\n"
                        + (line.contains("planned_rounds") ? "privacy.unit = 'hospital'" : PLAN)
                        + REGION))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {id = '../x', sites = 8}                      | regions[0].id: "../x" must be
          {id = 'National', sites = 8}                  | is reserved
          {id = 'a', sites = 8}, {id = 'A', sites = 8}  | give each region its own id
          {id = 'a'}                                    | regions[0].sites: missing
          {id = 'a', sites = 2000000000}                | regions[0].sites: expected 1 to 5000
          {id = 'a', sites = [{max_patients = -1}]}     | regions[0].sites[0]: max_patients must be in
          {id = 'a', sites = [{weight = 2}]}            | regions[0].sites[0]: weight must be in (0, 1]
          {id = 'a', sites = [{csv = 'a.csv'}]}         | add a [records] table
          """)
  void namesCauseOfInvalidRegion(String regions, String expectedMessage) {
    assertThatThrownBy(() -> load(NAME + PLAN + "regions = [" + regions + "]"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void acceptsRosterBelowItsFloor() throws IOException {
    FederationFile file =
        load(NAME + PLAN + "privacy.min_sites = 99\nregions = [{id = 'a', sites = 3}]");

    assertThat(
            Provisioner.create(file, directory.resolve("out"))
                .loadOperator()
                .getRoster()
                .getSites())
        .hasSize(3);
  }
}
