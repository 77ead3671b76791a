package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.EnrolmentRequest;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.KeyMetadata;
import org.nareva.config.Member;
import org.nareva.config.NodeDirectory;
import org.nareva.config.Provisioner;
import org.nareva.config.RootKey;
import org.nareva.config.RosterDraft;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;

/** What the commands say about the keys of a federation from {@code init}, in both formats. */
class KeyMetadataTest {
  private static final String SITE_ID = "region-0-site-0";
  private static final String FROM_INIT = "made elsewhere, by whoever ran 'nareva init', for ";
  private static final String ROOT_FROM_INIT = "made by whoever ran 'nareva init'";

  private FederationDirectory directory;
  private RootKey root;

  @BeforeEach
  void provisionFederation(@TempDir Path path) {
    Settings settings = Settings.create(3000, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    directory = Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), path);
    root = RootKey.load(directory.getRootKeyFile());
  }

  @Test
  void reportWarnsUntilFewerThanThreeKeyHoldersHaveKeysFromInit() throws IOException {
    assertThat(runReport()).contains("this node's keys: " + FROM_INIT + SITE_ID);
    renewKeys(SITE_ID, "keyholder-0", "keyholder-1", "keyholder-2", "keyholder-3");
    assertThat(runReport())
        .contains(
            "this node's keys: every key in use is from 'nareva enrol'",
            FROM_INIT + "keyholder-4, keyholder-5, keyholder-6;",
            "one party has had the keys of 3 or more key holders");

    renewKeys("keyholder-4");
    assertThat(runReport())
        .contains(FROM_INIT + "keyholder-5, keyholder-6;")
        .doesNotContain("3 or more key holders");
  }

  @Test
  void rootKeyFromInitIsReportedAfterEveryNodeKeyIsRenewed() throws IOException {
    renewKeys(listMemberIds());

    assertThat(runReport())
        .contains("other members' keys: every key in use", "root key: " + ROOT_FROM_INIT);
    assertThat(runCommand("doctor", directory.getNodeFile(SITE_ID), "--timeout=1").out())
        .contains("WARN  root key: " + ROOT_FROM_INIT);
  }

  @Test
  void rootKeyFromInitIsReportedInANewFederationThatReusesIt() throws IOException {
    signFirstRoster();

    assertThat(runReport()).contains("root key: " + ROOT_FROM_INIT);
  }

  @Test
  void rootKeyFileWithoutAnOriginKeepsThatOfTheRosterAndIsOtherwiseUnknown() throws IOException {
    String text = Files.readString(directory.getRootKeyFile());
    root =
        RootKey.load(
            Files.writeString(directory.getRootKeyFile(), text.substring(text.indexOf("-----"))));

    renewKeys(listMemberIds());
    assertThat(runReport()).contains("root key: " + ROOT_FROM_INIT);
    signFirstRoster();
    assertThat(runReport()).contains("root key: unknown");
  }

  @Test
  void otherMembersKeysAreUnknownInALaterRosterOfFormat1() throws Exception {
    removeKeyMetadata();

    assertThat(runReport())
        .contains(
            "key holders' keys: unknown for keyholder-0, keyholder-1,",
            "one party may have had the keys of 3 or more key holders");
  }

  @Test
  void reportOfTheReleasedFixtureWarnsAboutItsKeysFromInit(@TempDir Path path) throws IOException {
    FederationDirectory stored = Format1Fixture.extract(path.resolve("fixture")).getDirectory();
    String siteId = stored.loadOperator().getRoster().getSites().getFirst().id();

    assertThat(runSuccessfully("privacy", "report", stored.getNodeFile(siteId)))
        .contains(
            "root key: " + ROOT_FROM_INIT,
            "this node's keys: " + FROM_INIT + siteId,
            "the keys of 3 or more key holders");
  }

  private String runReport() {
    return runSuccessfully("privacy", "report", directory.getNodeFile(SITE_ID));
  }

  private void renewKeys(String... ids) throws IOException {
    var draft = new RosterDraft(root, directory.getRosterFile());
    for (String id : ids) {
      draft.replaceMember(requestRenewal(id));
    }
    replaceRoster(draft);
  }

  private void signFirstRoster() throws IOException {
    var draft = new RosterDraft(root, null);
    draft.setSettingsFile(
        Files.writeString(
            directory.path().resolve("f.toml"),
            "name = 'new'\nprivacy = { unit = 'hospital', planned_rounds = 100 }"));
    for (String id : listMemberIds()) {
      draft.addMember(requestRenewal(id));
    }
    replaceRoster(draft);
  }

  private EnrolmentRequest requestRenewal(String id) throws IOException {
    return EnrolmentRequest.read(NodeDirectory.open(directory.getNodeFile(id)).renewKeys());
  }

  private String[] listMemberIds() {
    return directory.loadOperator().getRoster().getMembers().stream()
        .map(Member::id)
        .toArray(String[]::new);
  }

  /** Lists every member with only the fields of format 1. */
  private void removeKeyMetadata() throws IOException {
    var draft = new RosterDraft(root, directory.getRosterFile());
    draft.declareEmergency(); // Every entry changes.
    for (Member each : directory.loadOperator().getRoster().getMembers()) {
      var member =
          new Member(
              each.id(),
              each.role(),
              each.group(),
              each.weight(),
              each.maxPatientCount(),
              each.apiAddress(),
              each.raftAddress(),
              each.signingKey(),
              List.of(),
              KeyMetadata.UNKNOWN);
      draft.replaceMember(new EnrolmentRequest(member, root.getPublicKey(), ""));
    }
    replaceRoster(draft);
  }

  private void replaceRoster(RosterDraft draft) throws IOException {
    Files.delete(directory.getRosterFile());
    draft.signRoster(directory.getRosterFile());
  }
}
