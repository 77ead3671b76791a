package org.nareva.documents;

import static org.nareva.documents.Documents.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Member;
import org.nareva.config.Optimizer;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.masking.Modulus;
import org.nareva.masking.Packing;
import org.nareva.masking.Ring;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Query;
import org.nareva.privacy.Release;
import org.nareva.privacy.SumRange;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundKey;
import org.nareva.protocol.v1.RoundTask;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;

/**
 * The verified terms of one round. Immutable and thread-safe.
 *
 * <p>An aggregator chooses only the round, a task that an operator has signed, the model, the
 * check-in count and which holders take part. Everything else is derived from the signed roster. A
 * false check-in count changes the floor, but sigma follows the floor, so the cost of a release
 * stays within the allowance.
 */
public final class RoundSpec {
  /** The current one of the hospital unit: mechanism 4, with a correction of the slope. */
  public static final int HOSPITAL_MECHANISM = 7;

  /** The current one of the patient unit: rotated sums, and Newton steps for the built-in model. */
  public static final int PATIENT_MECHANISM = 6;

  /** Differs from mechanism 4 only in the rounds that evaluate the final model. */
  public static final int EVALUATION_MECHANISM = 5;

  /** Of stored rounds under either unit. */
  static final int FORMAT_4_MECHANISM = 4;

  /** Its evaluation has a narrower AUC interval, and can omit the final model. */
  static final int FORMAT_3_MECHANISM = 3;

  /** Its versions can have the risk_calibration "expected". */
  public static final int FORMAT_2_MECHANISM = 2;

  /** Has no failure coordinate and no modulus switching. */
  private static final int FORMAT_1_MECHANISM = 0;

  static final int MAX_SIZE =
      (Roster.KEY_HOLDER_COUNT + 1) * Documents.MAX_SIGNED_SIZE + Task.MAX_SIZE;

  /** An upper bound on the tag and length prefix of a protobuf field. */
  static final int FIELD_OVERHEAD = 6;

  /** A roster equals only itself. */
  private record Verification(Roster roster, RoundSpec spec) {}

  /** The sites of one process share their roster, and each of them verifies the same bytes. */
  private static final AtomicReference<@Nullable Verification> LAST_VERIFICATION =
      new AtomicReference<>();

  private final Roster roster;
  private final ByteString bytes;
  private final ByteString hash;
  private final Spec message;
  private final Calibration calibration;
  private final long cost;
  private final Modulus modulus;
  private final List<HolderKey> holderKeys;
  private final int maxSiteIdSize;
  private @Nullable Fingerprint fingerprint;

  private record Terms(Spec message, Calibration calibration, List<HolderKey> holderKeys) {}

  private RoundSpec(ByteString bytes, Terms terms, Roster roster) {
    this.roster = roster;
    this.bytes = bytes;
    this.hash = Hashes.compute(bytes);
    this.message = terms.message();
    this.calibration = terms.calibration();
    this.cost = calibration.getCost();
    this.modulus = Modulus.of(calibration.modulus());
    this.holderKeys = terms.holderKeys();
    this.maxSiteIdSize =
        roster.getSites().stream().mapToInt(site -> site.id().length()).max().orElse(0);
  }

  /** Returns the only mechanism that sites release under. The others are those of stored rounds. */
  public static int selectMechanism(Settings settings) {
    return settings.unit() == PrivacyUnit.PATIENT ? PATIENT_MECHANISM : HOSPITAL_MECHANISM;
  }

  /** Returns a serialized spec for training from {@code base}, under the roster's privacy unit. */
  public static ByteString create(
      Roster roster, long round, Version base, int checkedIn, List<Signed> roundKeys) {
    return create(roster, round, RoundTask.getDefaultInstance(), base, checkedIn, roundKeys);
  }

  /** Returns a serialized spec for a round of {@code task}. */
  public static ByteString create(
      Roster roster,
      long round,
      RoundTask task,
      Version base,
      int checkedIn,
      List<Signed> roundKeys) {
    Query query = roster.getSettings().unit().getQuery();
    ByteString modelHash = Versions.getTrainingModel(base).getHash();
    int mechanism = selectMechanism(roster.getSettings());
    return deriveTerms(
            roster.selectTask(task.getDefinition()),
            mechanism,
            query,
            round,
            modelHash,
            checkedIn,
            roundKeys)
        .message()
        .toBuilder()
        .setTaskRound(task.getTaskRound())
        .build()
        .toByteString();
  }

  /** Returns a serialized spec of the hospital unit. The keys may be in any order. */
  public static ByteString create(
      Roster roster, long round, ByteString modelHash, int checkedIn, List<Signed> roundKeys) {
    return deriveTerms(
            roster, HOSPITAL_MECHANISM, Query.UPDATE, round, modelHash, checkedIn, roundKeys)
        .message()
        .toByteString();
  }

  /**
   * Returns a spec of round 0, whose bytes {@link #verify} refuses. The private keys of its holder
   * keys are discarded.
   *
   * @throws RefusedException if the roster has no calibration for {@code dimension}
   */
  public static RoundSpec createForWarmUp(Roster roster, int dimension) {
    Calibration calibration = computeCalibration(roster, dimension, roster.getSites().size());
    List<HolderKey> keys = new ArrayList<>();
    for (Member holder : roster.getKeyHolders()) {
      ByteString publicKey = ShareSealing.generateKeyPair(Keystream.createSecret()).getPublicKey();
      keys.add(new HolderKey(holder, keys.size() + 1, publicKey));
    }
    Spec message = Spec.newBuilder().setMechanism(HOSPITAL_MECHANISM).build();
    return new RoundSpec(
        message.toByteString(), new Terms(message, calibration, List.copyOf(keys)), roster);
  }

  /** Derives the spec again from the roster and refuses any difference. */
  public static RoundSpec verify(ByteString spec, Roster roster) {
    Verification last = LAST_VERIFICATION.get();
    if (last != null && last.roster().equals(roster) && last.spec().bytes.equals(spec)) {
      return last.spec();
    }
    RoundSpec verified = verifyUncached(spec, roster);
    LAST_VERIFICATION.set(new Verification(roster, verified));
    return verified;
  }

  private static RoundSpec verifyUncached(ByteString spec, Roster roster) {
    Spec actual = Documents.parse(Spec.parser(), spec, MAX_SIZE, "spec");
    require(
        actual.getRosterHash().equals(roster.getHash()),
        Reason.INVALID_SPEC,
        "the spec's roster (version %d) differs from this node's (version %d)",
        actual.getRosterVersion(),
        roster.getVersion());
    require(
        List.of(
                FORMAT_1_MECHANISM,
                FORMAT_2_MECHANISM,
                FORMAT_3_MECHANISM,
                FORMAT_4_MECHANISM,
                HOSPITAL_MECHANISM,
                EVALUATION_MECHANISM,
                PATIENT_MECHANISM)
            .contains(actual.getMechanism()),
        Reason.INVALID_SPEC,
        "the spec has the unknown mechanism %d",
        actual.getMechanism());
    require(
        actual.getQuery() != Spec.Query.UNRECOGNIZED,
        Reason.INVALID_SPEC,
        "the spec has the unknown query %d",
        actual.getQueryValue());
    Roster selected = TaskDefinitions.verify(actual.getTask(), roster);
    requireTaskRound(actual, selected);
    Terms terms =
        deriveTerms(
            selected,
            actual.getMechanism(),
            Query.valueOf(actual.getQuery().name()),
            actual.getRound(),
            actual.getModelHash(),
            actual.getCheckedIn(),
            actual.getRoundKeysList());
    Spec expected = terms.message().toBuilder().setTaskRound(actual.getTaskRound()).build();
    requireField("dimension", actual.getDimension(), expected.getDimension());
    requireField("floor", actual.getFloor(), expected.getFloor());
    requireField("sigma", actual.getSigma(), expected.getSigma());
    requireField("quantization_step", actual.getQuantizationStep(), expected.getQuantizationStep());
    requireField("modulus", actual.getModulus(), expected.getModulus());
    requireField("upload_bits", actual.getUploadBits(), expected.getUploadBits());
    require(
        actual.equals(expected),
        Reason.INVALID_SPEC,
        "the spec has a wrong federation, roster_version or key order, or an unknown field");
    return new RoundSpec(
        spec, new Terms(expected, terms.calibration(), terms.holderKeys()), selected);
  }

  private static void requireTaskRound(Spec spec, Roster selected) {
    long taskRound = spec.getTaskRound();
    require(
        selected
            .findTask()
            .map(
                task ->
                    spec.getRound() >= task.definition().getFirstRound()
                        && taskRound >= 1
                        && taskRound <= selected.getSettings().budget().plannedRounds())
            .orElse(taskRound == 0 || (taskRound > 0 && taskRound < spec.getRound())),
        Reason.INVALID_SPEC,
        "round %d cannot have task_round %d",
        spec.getRound(),
        taskRound);
  }

  private static void requireField(String name, int actual, int expected) {
    require(
        actual == expected,
        Reason.INVALID_SPEC,
        "the spec's %s is %d; the roster requires %d",
        name,
        actual,
        expected);
  }

  private static Terms deriveTerms(
      Roster roster,
      int mechanism,
      Query query,
      long round,
      ByteString modelHash,
      int checkedIn,
      List<Signed> roundKeys) {
    require(round > 0, Reason.INVALID_SPEC, "round is %d; it must be positive", round);
    require(
        modelHash.size() == Hashes.LENGTH,
        Reason.INVALID_SPEC,
        "model_hash has %d bytes; expected %d",
        modelHash.size(),
        Hashes.LENGTH);
    Settings settings = roster.getSettings();
    boolean isStoredPatientRound = query.hasPatientUnit() && mechanism < PATIENT_MECHANISM;
    require(
        isStoredPatientRound
            ? settings.unit() == PrivacyUnit.PATIENT
            : query == settings.unit().getQuery(),
        Reason.INVALID_SPEC,
        "the query is %s; the roster has the %s unit",
        query,
        settings.unit());
    Calibration calibration =
        computeCalibration(
            roster,
            checkedIn,
            floor ->
                isStoredPatientRound
                    ? computeStoredCalibration(roster, query, floor)
                    : settings.computeCalibration(
                        settings.dimension(), roster.getSizeClasses(), floor));
    if (mechanism == FORMAT_1_MECHANISM) {
      calibration = calibration.withoutModulusSwitch();
    }
    require(
        roundKeys.size() >= Roster.KEY_THRESHOLD,
        Reason.TOO_FEW_KEY_HOLDERS,
        "the spec has %d round keys; at least %d are required",
        roundKeys.size(),
        Roster.KEY_THRESHOLD);

    List<Member> holders = roster.getKeyHolders();
    List<String> holderIds = holders.stream().map(Member::id).toList();
    SortedMap<Integer, Signed> documents = new TreeMap<>();
    SortedMap<Integer, HolderKey> keys = new TreeMap<>();
    for (Signed document : roundKeys) {
      RoundKey key = RoundKeys.verify(document, roster, round);
      int index = holderIds.indexOf(key.getHolderId());
      require(
          documents.put(index, document) == null,
          Reason.INVALID_SPEC,
          "the spec has two round keys of %s",
          key.getHolderId());
      keys.put(index, new HolderKey(holders.get(index), index + 1, key.getPublicKey()));
    }
    Spec.Builder builder = Spec.newBuilder();
    roster.findTask().map(Task::signed).ifPresent(builder::setTask);
    Spec message =
        builder
            .setFederation(roster.getFederation())
            .setRosterVersion(roster.getVersion())
            .setRosterHash(roster.getHash())
            .setMechanism(mechanism)
            .setQuery(Spec.Query.valueOf(query.name()))
            .setRound(round)
            .setModelHash(modelHash)
            .setDimension(calibration.dimension())
            .setCheckedIn(checkedIn)
            .setFloor(calibration.floor())
            .setSigma(calibration.sigma())
            .setQuantizationStep(calibration.quantizationStep())
            .setModulus(calibration.modulus())
            .setUploadBits(mechanism == FORMAT_1_MECHANISM ? 0 : calibration.uploadBits())
            .addAllRoundKeys(documents.values())
            .build();
    return new Terms(message, calibration, List.copyOf(keys.values()));
  }

  /** Returns the calibration of a round that {@code checkedIn} sites join. */
  public static Calibration computeCalibration(Roster roster, int dimension, int checkedIn) {
    return computeCalibration(
        roster,
        checkedIn,
        floor ->
            roster.getSettings().computeCalibration(dimension, roster.getSizeClasses(), floor));
  }

  /** Under mechanisms 3 to 5, the patient unit's ranges depended on the roster. */
  private static Calibration computeStoredCalibration(Roster roster, Query query, int floor) {
    Settings settings = roster.getSettings();
    SumRange wideRange =
        settings.optimizer() == Optimizer.NEWTON ? SumRange.BUILT_IN_TRAINER : SumRange.WIDE;
    return Calibration.compute(
        query,
        settings.wideSums() ? wideRange : SumRange.NARROW,
        settings.dimension(),
        roster.getSites().size(),
        floor,
        settings.budget().getAllowance());
  }

  private static Calibration computeCalibration(
      Roster roster, int checkedIn, IntFunction<Calibration> calibrationByFloor) {
    int rosterSize = roster.getSites().size();
    require(
        checkedIn >= 0 && checkedIn <= rosterSize,
        Reason.INVALID_SPEC,
        "checked_in is %d; the roster has %d sites",
        checkedIn,
        rosterSize);
    Settings settings = roster.getSettings();
    try {
      int floor =
          Calibration.computeFloor(settings.minSites(), settings.floorFraction(), checkedIn);
      return calibrationByFloor.apply(floor);
    } catch (IllegalArgumentException e) {
      throw new RefusedException(
          Reason.INVALID_SPEC,
          "no calibration for checked_in " + checkedIn + ": " + e.getMessage());
    }
  }

  /** Returns the roster with the settings of this round's task. */
  public Roster getRoster() {
    return roster;
  }

  /** Returns this round's position among those of its task, from 1. */
  public long getTaskRound() {
    return message.getTaskRound() == 0 ? getRound() : message.getTaskRound();
  }

  public ByteString getBytes() {
    return bytes;
  }

  public ByteString getHash() {
    return hash;
  }

  public Spec getMessage() {
    return message;
  }

  public long getRound() {
    return message.getRound();
  }

  public Calibration getCalibration() {
    return calibration;
  }

  /** Returns the exact cost of one release, in units of 1e-12 rho. */
  public long getCost() {
    return cost;
  }

  public Modulus getModulus() {
    return modulus;
  }

  /** Returns the keys in roster order, which is the order of a site's sealed shares. */
  public List<HolderKey> getHolderKeys() {
    return holderKeys;
  }

  public Mask createMask() {
    boolean isSeededBySpec = message.getMechanism() <= FORMAT_2_MECHANISM;
    byte[] seed = isSeededBySpec ? hash.toByteArray() : getMaskTerms().createSeed();
    return message.getMechanism() <= EVALUATION_MECHANISM
        ? Mask.withSingleStream(modulus, seed)
        : new Mask(modulus, seed);
  }

  public MaskTerms getMaskTerms() {
    return new MaskTerms(
        message.getRosterHash(),
        getRound(),
        modulus,
        getPaddedLength(),
        holderKeys.stream().map(HolderKey::point).toList());
  }

  /** Returns one instance for all callers, since its coefficients grow with the dimension. */
  public synchronized Fingerprint createFingerprint() {
    if (fingerprint == null) {
      fingerprint = new Fingerprint(modulus, hash.toByteArray());
    }
    return fingerprint;
  }

  /** Returns the lossless packing. */
  public Packing createPacking() {
    return new Packing(modulus);
  }

  public Packing createPacking(PayloadKind kind) {
    return kind == PayloadKind.SITE
        ? new Packing(modulus, calibration.uploadBits())
        : createPacking();
  }

  public boolean hasFailureCoordinate() {
    return message.getMechanism() != FORMAT_1_MECHANISM && !calibration.query().hasPatientUnit();
  }

  public int getPaddedLength() {
    int dimension = calibration.dimension();
    return message.getMechanism() != FORMAT_1_MECHANISM
        ? Release.getLength(dimension)
        : Ring.getPaddedLength(dimension);
  }

  /** Returns the size of the packed vector in bytes. */
  public long getVectorSize(PayloadKind kind) {
    return createPacking(kind).getPackedSize(getPaddedLength());
  }

  /** Returns an upper bound on the size of a payload that holds the shares of that many sites. */
  public long getMaxPayloadSize(int siteCount) {
    long sharesSize = holderKeys.size() * (ShareSealing.getMaxSealedSize(this) + FIELD_OVERHEAD);
    return getVectorSize(PayloadKind.fromSiteCount(siteCount))
        + siteCount * (sharesSize + maxSiteIdSize + 2 * FIELD_OVERHEAD);
  }

  /** Returns whether {@code values} has {@code expectedLength} elements, all in [0, q). */
  boolean isResidueVector(int[] values, int expectedLength) {
    int q = modulus.getValue();
    return values.length == expectedLength
        && Arrays.stream(values).allMatch(value -> value >= 0 && value < q);
  }
}
