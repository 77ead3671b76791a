package org.nareva.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Signed;

class ReaderListTest {
  @TempDir Path directory;
  private FederationDirectory federation;
  private NodeConfig operator;
  private Roster roster;

  @BeforeEach
  void provisionFederation() {
    Settings settings = Settings.create(10, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    federation =
        Provisioner.create(
            FederationFile.createLocal(settings, List.of(8, 8), 3, 1), directory.resolve("nodes"));
    operator = federation.loadOperator();
    roster = operator.getRoster();
  }

  @Test
  void changesGiveTheSameListInAnyOrderAndNoAdditionUndoesARevocation() {
    ReaderChange first = signAddition(operator, "first");
    List<Signed> entries =
        new ArrayList<>(
            List.of(
                first.signed(),
                first.signed(),
                first.signRevocation(operator, Instant.EPOCH).signed(),
                signAddition(operator, "second").signed()));
    ByteString expectedDigest = ReaderList.EMPTY.mergeEntries(entries, roster, false).getDigest();

    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(entries, new Random(seed));
      ReaderList list = ReaderList.EMPTY;
      for (Signed entry : entries) {
        list = ReaderList.parseStored(list.mergeEntries(List.of(entry), roster, false).toMessage());
      }

      assertThat(list.getDigest()).isEqualTo(expectedDigest);
      assertThat(list.findReader(ReaderChange.hashToken("first"), roster)).isEmpty();
      assertThat(list.findReader(ReaderChange.hashToken("second"), roster)).isPresent();
    }
  }

  @Test
  void onlyAnOperatorsSignatureAddsAReader() {
    Signed genuine = signAddition(operator, "genuine").signed();
    List<Signed> entries =
        List.of(
            signAddition(federation.loadNode("national-0"), "replica").signed(),
            genuine.toBuilder()
                .setBody(signAddition(operator, "edited").signed().getBody())
                .build(),
            genuine.toBuilder().setBody(ByteString.copyFromUtf8("malformed")).build());

    assertThat(ReaderList.EMPTY.mergeEntries(entries, roster, false).listChanges()).isEmpty();
    ReaderList trusted = ReaderList.EMPTY.mergeEntries(entries, roster, true);
    for (String token : List.of("replica", "edited", "genuine")) {
      assertThat(trusted.findReader(ReaderChange.hashToken(token), roster)).isEmpty();
    }
  }

  @Test
  void untrustedSenderAddsNoReaderWhoseRevocationIsRefused() {
    ReaderChange addition = signAddition(operator, "a");
    Signed revocation =
        addition.signRevocation(federation.loadNode("national-0"), Instant.EPOCH).signed();

    ReaderList list =
        ReaderList.EMPTY.mergeEntries(List.of(addition.signed(), revocation), roster, false);

    assertThat(list.listChanges()).isEmpty();
  }

  @Test
  void regionalReplicaCanRevokeOnlyInItsOwnGroup() {
    NodeConfig replica = federation.loadNode("region-0-replica-0");
    List<Signed> entries =
        List.of(signAddition(operator, "a").signRevocation(replica, Instant.EPOCH).signed());

    assertThat(roster.getMembers())
        .filteredOn(
            receiver ->
                ReaderList.EMPTY
                    .mergeEntries(
                        entries, roster, ReaderList.trustsSender(receiver, replica.getSelf()))
                    .isRevoked(ReaderChange.hashToken("a")))
        .containsExactlyElementsOf(roster.getReplicas("region-0"));
  }

  @Test
  void readersOutlastTheOperatorsNewKeyButNotItsRevocation() throws IOException {
    ReaderList list =
        ReaderList.EMPTY.mergeEntries(List.of(signAddition(operator, "a").signed()), roster, false);
    EnrolmentRequest request =
        EnrolmentRequest.read(NodeDirectory.open(operator.getFile()).renewKeys());
    Consumer<RosterDraft> replacement = draft -> draft.replaceMember(request);
    Consumer<RosterDraft> revocation = draft -> draft.revokeMember("operator");
    ByteString tokenHash = ReaderChange.hashToken("a");

    assertThat(list.findReader(tokenHash, signRoster("rekeyed", replacement))).isPresent();
    Roster revoked = signRoster("revoked", revocation.andThen(replacement));
    assertThat(list.findReader(tokenHash, revoked)).isEmpty();
    assertThat(list.findReader(tokenHash, roster.withRevocationsOf(revoked))).isEmpty();
  }

  private Roster signRoster(String fileName, Consumer<RosterDraft> change) throws IOException {
    var draft =
        new RosterDraft(RootKey.load(federation.getRootKeyFile()), federation.getRosterFile());
    change.accept(draft);
    return draft.signRoster(directory.resolve(fileName));
  }

  /** The token equals {@code name}. */
  private static ReaderChange signAddition(NodeConfig signer, String name) {
    return ReaderChange.signAddition(
        signer, name, name, List.of(ReaderScope.MODELS), Instant.EPOCH);
  }
}
