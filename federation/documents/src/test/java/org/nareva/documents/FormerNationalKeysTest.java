package org.nareva.documents;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Identity;
import org.nareva.config.Provisioner;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterDraft;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Certificate;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.HolderReply;
import org.nareva.protocol.v1.HolderReport;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;

class FormerNationalKeysTest {
  @TempDir Path directory;
  private FederationDirectory federation;
  private Path rosterFile;

  @BeforeEach
  void createFederation() {
    Settings settings = Settings.create(10, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    federation =
        Provisioner.create(FederationFile.createLocal(settings, List.of(8), 3, 3), directory);
    rosterFile = federation.getRosterFile();
  }

  @Test
  void formerGroupNeedsAMajorityOfDistinctUnrevokedKeys() throws IOException {
    assertThat(hasFormerMajority(federation.loadOperator().getRoster(), 0, 0, 1)).isFalse();
    signNextRoster(draft -> draft.revokeMember("national-2"));
    Roster roster = signNextRoster(_ -> {});

    assertThat(hasFormerMajority(roster, 1, 0, 1)).isTrue();
    assertThat(hasFormerMajority(roster, 1, 0, 0)).isFalse();
    assertThat(hasFormerMajority(roster, 1, 0, 2)).isFalse();
    assertThat(hasFormerMajority(roster, 2, 0, 1)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "5, 3, other, true",
    "7, 2, other, false",
    "4, 4, other, false",
    "5, 0, certified, true",
    "4, 0, certified, false"
  })
  void adoptionNeedsAnHonestSeededHolderOrTheRecordsCertificate(
      int replyCount, int seededCount, String recordHash, boolean expected) {
    Checkpoint checkpoint =
        Checkpoint.newBuilder()
            .setEpoch(7)
            .setRecordHash(ByteString.copyFromUtf8("certified"))
            .build();
    List<HolderReply> replies =
        IntStream.range(0, replyCount)
            .mapToObj(index -> createReply(index, index < seededCount ? 8 : 1, checkpoint))
            .toList();

    assertThat(HolderReports.permitsAdoption(replies, ByteString.copyFromUtf8(recordHash)))
        .isEqualTo(expected);
  }

  private HolderReply createReply(int holderIndex, long seedEpoch, Checkpoint checkpoint) {
    HolderReport report = HolderReport.newBuilder().setEpoch(9).setSeedEpoch(seedEpoch).build();
    return HolderReply.newBuilder()
        .setReport(HolderReports.sign(loadIdentity("keyholder-" + holderIndex), report))
        .setCertificate(Certificate.newBuilder().setCheckpoint(checkpoint.toByteString()))
        .build();
  }

  private boolean hasFormerMajority(Roster roster, long minRosterVersion, int... signerIndexes) {
    ByteString record =
        Version.newBuilder()
            .setFormatVersion(Versions.FORMAT_VERSION)
            .setFederation(roster.getFederation())
            .build()
            .toByteString();
    SignedVersion.Builder signed = SignedVersion.newBuilder().setRecord(record);
    for (int index : signerIndexes) {
      signed.addSignatures(VersionSignatures.sign(loadIdentity("national-" + index), record));
    }
    return VersionSignatures.hasFormerMajority(signed.build(), roster, minRosterVersion);
  }

  private Identity loadIdentity(String id) {
    return federation.loadNode(id).getIdentity();
  }

  private Roster signNextRoster(Consumer<RosterDraft> edit) throws IOException {
    RootKey root = RootKey.load(federation.getRootKeyFile());
    var draft = new RosterDraft(root, rosterFile);
    edit.accept(draft);
    rosterFile = rosterFile.resolveSibling(rosterFile.getFileName() + "-next");
    return draft.signRoster(rosterFile);
  }
}
