package org.nareva.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.NodePlan.Endpoint;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Approval;
import org.nareva.protocol.v1.Signed;

class ProvisionerTest {
  private static final Settings SETTINGS =
      Settings.create(100, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
  private static final String SITE_ID = "region-0-site-0";

  @TempDir Path directory;

  private static FederationFile planFederation() {
    return FederationFile.createLocal(SETTINGS, List.of(8, 3), 3, 5);
  }

  private FederationDirectory provision(String name) {
    return Provisioner.create(planFederation(), directory.resolve(name));
  }

  @Test
  void nodesLoadOneSharedRoster() {
    FederationDirectory federation = provision("a");
    NodeConfig site = federation.loadNode("region-1-site-2");
    Roster roster = site.getRoster();

    assertThat(federation.loadOperator().getRoster()).isSameAs(roster);
    assertThat(roster.getSettings()).isEqualTo(SETTINGS);
    assertThat(roster.getRegionIds()).containsExactly("region-0", "region-1");
    assertThat(roster.getSites("region-1")).hasSize(3).contains(site.getSelf());
    assertThat(roster.getReplicas(Roster.NATIONAL_GROUP)).hasSize(5);
    assertThat(roster.getKeyHolders()).hasSize(7);
    assertThat(roster.getTotalWeight()).isEqualTo(11);
    assertThat(site.getPolicy()).isEqualTo(new SitePolicy(SETTINGS.budget(), 8));
    assertThat(site.getRecords()).isEqualTo(new RecordsConfig.Synthetic(0, 10, 20_000));
    assertThat(site.getDataDirectory())
        .isEqualTo(directory.resolve("a/nodes/region-1-site-2/data"));
  }

  @Test
  void refusesRegionWhoseSummaryCouldNotBeDelivered() {
    List<Member> members = new ArrayList<>(provision("a").loadOperator().getRoster().getMembers());
    for (int index = 0; index < Roster.MAX_REGION_SITES - 8; index++) {
      members.add(createSite("added-" + index));
    }
    var rootKey = RootKey.generate(KeyOrigin.INIT);

    assertThat(rootKey.signRoster("test", 1, SETTINGS, members).getSites("region-0"))
        .hasSize(5_000);
    members.add(createSite("excess"));
    assertThatThrownBy(() -> rootKey.signRoster("test", 1, SETTINGS, members))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("region region-0 has 5001 sites; the limit is 5000");
  }

  @Test
  void refusesNameThatWouldEnlargeEveryHeader() {
    var file = new FederationFile("é".repeat(65), SETTINGS, planFederation().nodes());

    assertThatThrownBy(() -> Provisioner.create(file, directory.resolve("a")))
        .hasMessageContaining("name has 130 bytes; the limit is 128");
  }

  private static Member createSite(String id) {
    ByteString key = ByteString.copyFromUtf8(id);
    return new Member(
        id, Role.SITE, "region-0", 1, 0, null, null, key, List.of(), KeyMetadata.UNKNOWN);
  }

  @Test
  void rosterListenAndDialAddressesAreIndependent() {
    Endpoint api = new Endpoint(new Address("a.example", 1), Address.createLoopback(2));
    Endpoint raft = new Endpoint(new Address("::1", 3), Address.createLoopback(4));
    Map<String, Address> raftDial = Map.of("national-0", Address.createLoopback(5));
    FederationDirectory federation =
        Provisioner.create(
            planFederation()
                .mapNodes(
                    node ->
                        node.id().equals("national-0")
                            ? node.withEndpoints(api, raft)
                            : node.withDial(Map.of(), raftDial)),
            directory);
    NodeConfig first = federation.loadNode("national-0");
    NodeConfig second = federation.loadNode("national-1");

    assertThat(first.getApiListenAddress()).isEqualTo(api.listenAddress());
    assertThat(first.getRaftListenAddress()).isEqualTo(raft.listenAddress());
    assertThat(first.getSelf().raftAddress()).isEqualTo(raft.rosterAddress());
    assertThat(second.getApiDialAddress(first.getSelf())).isEqualTo(api.rosterAddress());
    assertThat(second.getRaftDialAddress(first.getSelf()).port()).isEqualTo(5);
  }

  @Test
  void signatureBindsSignerDomainAndBody() {
    FederationDirectory federation = provision("a");
    NodeConfig site = federation.loadNode(SITE_ID);
    Signed signed = site.getIdentity().sign("d", Approval.newBuilder().setHolderId("x").build());
    Member self = site.getSelf();

    assertThat(self.verify("d", signed)).isTrue();
    assertThat(self.verify("e", signed)).isFalse();
    assertThat(self.verify("d", signed.toBuilder().setBody(ByteString.EMPTY).build())).isFalse();
    assertThat(self.verify("d", signed.toBuilder().clearSignature().build())).isFalse();
    assertThat(federation.loadOperator().getSelf().verify("d", signed)).isFalse();
  }

  @Test
  void onlyOwnerCanReadKeysAndNodeFiles() throws IOException {
    FederationDirectory federation = provision("a");
    try (Stream<Path> files = Files.walk(federation.path())) {
      assertThat(files.filter(Files::isRegularFile).filter(file -> !file.endsWith("roster")))
          .contains(federation.getRootKeyFile())
          .allSatisfy(
              file ->
                  assertThat(Files.getPosixFilePermissions(file))
                      .isEqualTo(PosixFilePermissions.fromString("rw-------")));
    }
  }

  @Test
  void refusesRosterOfAnotherRoot() throws IOException {
    FederationDirectory federation = provision("a");
    FederationDirectory other = provision("b");
    other.loadOperator();
    Files.copy(
        other.getRosterFile(), federation.getRosterFile(), StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(federation::loadOperator).hasMessageContaining("not signed by root");
  }

  @Test
  void refusesModifiedRosterAfterCachingOriginal() throws IOException {
    FederationDirectory federation = provision("a");
    federation.loadOperator();
    byte[] content = Files.readAllBytes(federation.getRosterFile());
    content[content.length / 2] ^= 1;
    Files.write(federation.getRosterFile(), content);

    assertThatThrownBy(federation::loadOperator).hasMessageContaining("damaged");
  }

  @Test
  void refusesKeysOfAnotherNode() throws IOException {
    FederationDirectory federation = provision("a");
    Path file = federation.getNodeFile(SITE_ID);
    Files.writeString(file, Files.readString(file).replace(SITE_ID, "region-0-site-1"));

    assertThatThrownBy(() -> NodeConfig.load(file))
        .hasMessageContaining("not those that the roster");
  }

  @Test
  void refusesPolicyWithMissingKey() throws IOException {
    FederationDirectory federation = provision("a");
    Path policy = federation.getNodeFile(SITE_ID).resolveSibling("policy.toml");
    Files.writeString(policy, Files.readString(policy).replace("epsilon", "# epsilon"));

    assertThatThrownBy(() -> federation.loadNode(SITE_ID))
        .hasMessageContaining(policy + ": epsilon: missing");
  }

  @Test
  void refusesPublicHttpPortWithoutTlsAndToken() throws IOException {
    Path file = provision("a").getNodeFile("national-0");
    Files.writeString(
        file, Files.readString(file).replace("http.listen = '127.0.0.1", "http.listen = '0.0.0.0"));

    assertThatThrownBy(() -> NodeConfig.load(file))
        .hasMessageContaining("certificate and key are required");
  }

  @Test
  void neverOverwritesExistingFederation() throws IOException {
    Path rootKey = provision("a").getRootKeyFile();
    String original = Files.readString(rootKey);

    assertThatThrownBy(() -> provision("a")).hasMessageContaining("not empty");
    assertThat(rootKey).hasContent(original);
  }
}
