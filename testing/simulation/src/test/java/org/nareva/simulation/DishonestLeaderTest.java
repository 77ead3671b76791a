package org.nareva.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.checkpoint.CheckpointClient;
import org.nareva.aggregator.checkpoint.Epoch;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.documents.Certificates;
import org.nareva.documents.CheckpointHolder;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Certificate;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.ClaimRequest;
import org.nareva.protocol.v1.EpochClaim;
import org.nareva.protocol.v1.HolderReply;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.Version;

/** What the real key holders refuse a national leader that has every national endorsement. */
class DishonestLeaderTest {
  private static Federation federation;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedHolders holders = new SimulatedHolders(federation, random);
  private final CheckpointClient client =
      new CheckpointClient(holders, () -> federation.roster, random);
  private final List<ByteString> genesis = extendChain(List.of(), "genesis");
  private Epoch epoch;
  private long sequence;

  @BeforeAll
  static void createFederation(@TempDir Path directory) {
    federation = new Federation(directory.resolve("federation"), List.of(Roster.MIN_REGION_SITES));
  }

  @BeforeEach
  void seedHolders() throws InterruptedException {
    holders.isLossy = false;
    client.seedHolders(0);
    epoch = client.claimEpoch(List.of());
    client.storeCertificate(signChain(genesis));
  }

  @Test
  void oneEpochCertifiesOneRecordOfANumber() throws InterruptedException {
    signChain(extendChain(genesis, "first"));

    assertThatThrownBy(() -> signChain(extendChain(genesis, "rival")))
        .hasMessageContaining("does not extend the last one signed");
  }

  @Test
  void laterEpochCannotOmitAStoredRecord() throws InterruptedException {
    client.storeCertificate(signChain(extendChain(genesis, "first")));
    epoch = client.claimEpoch(List.of());

    assertThatThrownBy(() -> signChain(extendChain(genesis, "rival")))
        .hasMessageContaining("omits certified version 1");
    assertThatThrownBy(() -> signChain(genesis)).hasMessageContaining("omits certified version 1");
  }

  @Test
  void withheldCertificateIsFencedByTheNextEpoch() throws InterruptedException {
    Certificate withheld = signChain(extendChain(genesis, "first"));
    epoch = client.claimEpoch(List.of());
    client.storeCertificate(signChain(extendChain(genesis, "rival")));

    assertThatThrownBy(() -> client.storeCertificate(withheld)).hasMessageContaining("STALE_EPOCH");
  }

  @Test
  void epochCannotBeSkippedOrUsedWithoutGrants() {
    ByteString claim = EpochClaim.newBuilder().setEpoch(epoch.number() + 2).build().toByteString();
    ClaimRequest request =
        ClaimRequest.newBuilder()
            .setClaim(claim)
            .addAllReports(Lists.transform(epoch.grants(), HolderReply::getReport))
            .build();
    epoch =
        new Epoch(
            epoch.number() + 1, epoch.grants(), epoch.certificate(), epoch.claim(), List.of());

    assertThat(callHolders(holder -> holder.claimEpoch(request)))
        .hasSize(7)
        .allMatch(text -> text.contains("reports allow 2"));
    assertThatThrownBy(() -> signChain(genesis)).hasMessageContaining("reports establish 1");
  }

  @Test
  void keysOutsideTheRosterEndorseNothing() {
    List<ByteString> chain = extendChain(genesis, "forged");
    ReplicaSignature revoked =
        Certificates.signEndorsement(Identity.generate("national-0"), chain.getLast());

    assertThatThrownBy(() -> signChain(chain, revoked))
        .hasMessageContaining("endorsements of 0 national");
  }

  @Test
  void fourVotesAreNoCertificate() throws InterruptedException {
    Certificate.Builder certificate = signChain(extendChain(genesis, "first")).toBuilder();
    Stream.of(0, 1, 2).forEach(index -> certificate.removeSignatures("keyholder-" + index));

    assertThatThrownBy(() -> client.storeCertificate(certificate.build()))
        .hasMessageContaining("votes of 4 key holders");
  }

  @Test
  void emptiedHolderJoinsOnlyWithFiveGrantsAndGetsALongChain() throws InterruptedException {
    List<ByteString> chain = genesis;
    while (chain.size() < 1500) {
      chain = extendChain(chain, "x".repeat(1000));
    }
    client.storeCertificate(signChain(chain));
    Member emptied = federation.roster.getKeyHolders().getFirst();
    holders.startHolder(emptied, Map.of());

    client.seedHolders(0);
    assertThat(holders.countEmpty()).isOne();
    epoch = client.claimEpoch(List.of());
    client.joinHolders(epoch);
    Checkpoint certified = Certificates.getCheckpoint(epoch.certificate());
    assertThat(holders.countEmpty()).isZero();

    federation.roster.getKeyHolders().stream()
        .skip(1)
        .map(Member::id)
        .forEach(holders.unreachableIds::add);
    assertThat(
            new CheckpointClient(holders, () -> federation.roster, random)
                .fetchRecords(certified, 0))
        .isEqualTo(chain);
  }

  /** Returns the refusals. */
  private List<String> callHolders(Function<CheckpointHolder, Object> call) {
    return holders
        .callAll(
            federation.roster.getKeyHolders(),
            (_, holder) -> call.apply(holder),
            _ -> false,
            Duration.ZERO)
        .refusals()
        .values()
        .stream()
        .map(Throwable::getMessage)
        .toList();
  }

  private Certificate signChain(List<ByteString> chain) throws InterruptedException {
    return signChain(
        chain,
        Certificates.signEndorsement(federation.identities.get("national-0"), chain.getLast()));
  }

  private Certificate signChain(List<ByteString> chain, ReplicaSignature endorsement)
      throws InterruptedException {
    Checkpoint checkpoint =
        Checkpoint.newBuilder()
            .setFederation(federation.roster.getFederation())
            .setEpoch(epoch.number())
            .setSequence(++sequence)
            .setRecordCount(chain.size())
            .setRecordHash(Hashes.compute(chain.getLast()))
            .setRosterFileHash(Hashes.compute(federation.roster.toBytes()))
            .build();
    return client.signCheckpoint(
        epoch, checkpoint, Certificate.getDefaultInstance(), chain, List.of(endorsement));
  }

  private static List<ByteString> extendChain(List<ByteString> chain, String content) {
    Version version =
        Version.newBuilder()
            .setNumber(chain.size())
            .setPreviousHash(chain.isEmpty() ? ByteString.EMPTY : Hashes.compute(chain.getLast()))
            .setOperatorId(content)
            .build();
    return Stream.concat(chain.stream(), Stream.of(version.toByteString())).toList();
  }
}
