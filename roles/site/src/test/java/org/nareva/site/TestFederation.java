package org.nareva.site;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Identity;
import org.nareva.config.NodeConfig;
import org.nareva.config.Optimizer;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.documents.HolderAnswers;
import org.nareva.documents.RoundKeys;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.ShareSealing;
import org.nareva.documents.VersionSignatures;
import org.nareva.masking.Keystream;
import org.nareva.model.ModelFile;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.SpendRequest;
import org.nareva.protocol.v1.Version;
import org.nareva.site.ledger.ReleaseTerms;

/** A provisioned region of 8 sites, and valid documents for its rounds. */
public final class TestFederation {
  public static final String SITE_ID = "region-0-site-0";
  static final int PLANNED_ROUNDS = 3;
  public static final ReleaseTerms TERMS =
      new ReleaseTerms(8, /* hasOwnTrainer= */ false, /* hasAutomaticDuration= */ true);

  final FederationDirectory nodes;
  public final NodeConfig site;
  public final Roster roster;
  final int dimension;
  final ByteString model;
  final ShareSealing.KeyPair roundKey = ShareSealing.generateKeyPair(Keystream.createSecret());
  private final List<Identity> holders;
  private final List<Identity> nationalMajority;

  public TestFederation(Path directory, int dimension, Duration deadline) {
    this(directory, dimension, deadline, PrivacyUnit.HOSPITAL);
  }

  TestFederation(Path directory, int dimension, Duration deadline, PrivacyUnit unit) {
    this(directory, createFile(dimension, deadline, unit));
  }

  TestFederation(Path directory, FederationFile file) {
    dimension = file.settings().dimension();
    nodes = Provisioner.create(file, directory);
    site = nodes.loadNode(SITE_ID);
    roster = site.getRoster();
    holders =
        roster.getKeyHolders().stream()
            .map(each -> nodes.loadNode(each.id()).getIdentity())
            .toList();
    nationalMajority =
        Stream.of("national-0", "national-1").map(id -> nodes.loadNode(id).getIdentity()).toList();
    model = createModel(dimension, 0.5f);
  }

  private static FederationFile createFile(int dimension, Duration deadline, PrivacyUnit unit) {
    Duration timeout = Duration.ofSeconds(3);
    var schedule = new Schedule(Duration.ZERO, deadline, timeout, timeout, timeout, 0, false);
    Settings defaults =
        Settings.create(dimension, new Budget(8, 1e-6, PLANNED_ROUNDS), 8, schedule);
    Settings settings =
        unit == PrivacyUnit.HOSPITAL
            ? defaults
            : new Settings(
                dimension,
                defaults.budget(),
                8,
                defaults.floorFraction(),
                defaults.clipNorm(),
                defaults.serverRate(),
                Optimizer.AVERAGING,
                defaults.training(),
                null,
                schedule,
                null,
                unit,
                /* wideSums= */ unit == PrivacyUnit.PATIENT);
    return FederationFile.createLocal(settings, List.of(8), 3, 3);
  }

  static ByteString createModel(int dimension, float value) {
    float[] weights = new float[dimension];
    Arrays.fill(weights, value);
    ByteString.Output output = ByteString.newOutput();
    try {
      ModelFile.write(output, weights);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteString();
  }

  static BlobRef createBlobRef(ByteString content) {
    return BlobRef.newBuilder().setHash(Hashes.compute(content)).setSize(content.size()).build();
  }

  /** All holders share one round key, so that a test can open every share. */
  List<Signed> createRoundKeys(long round) {
    return holders.stream()
        .map(holder -> RoundKeys.sign(holder, roster, round, roundKey.getPublicKey()))
        .toList();
  }

  /** Returns the answers of 5 holders, of which only the first has {@code header}. */
  List<Signed> createHolderAnswers(ByteString nonce, Optional<Signed> header) {
    SpendRequest request = SpendRequest.newBuilder().setSiteId(SITE_ID).setNonce(nonce).build();
    return holders.stream()
        .limit(Roster.KEY_THRESHOLD)
        .map(
            holder ->
                HolderAnswers.sign(
                    holder, roster, request, header.filter(_ -> holder.equals(holders.getFirst()))))
        .toList();
  }

  SignedVersion signVersion(Version.Builder version) {
    ByteString record = version.setFederation(roster.getFederation()).build().toByteString();
    SignedVersion.Builder signed = SignedVersion.newBuilder().setRecord(record);
    nationalMajority.forEach(
        replica -> signed.addSignatures(VersionSignatures.sign(replica, record)));
    return signed.build();
  }

  public RoundView createView(long round, Phase phase) {
    return createView(round, phase, model);
  }

  RoundView createView(long round, Phase phase, ByteString baseModel) {
    BlobRef blob = createBlobRef(baseModel);
    RoundView.Builder view = RoundView.newBuilder().setRound(round).setPhase(phase).setModel(blob);
    view.setBaseVersion(signVersion(Version.newBuilder().setWeights(blob)));
    if (phase != Phase.PHASE_OPEN) {
      Version base = Version.newBuilder().setWeights(blob).build();
      view.setSpec(RoundSpec.create(roster, round, base, 8, createRoundKeys(round)));
    }
    return view.build();
  }
}
