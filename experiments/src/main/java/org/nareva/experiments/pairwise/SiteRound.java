package org.nareva.experiments.pairwise;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Identity;
import org.nareva.config.Roster;
import org.nareva.experiments.pairwise.v1.KeyList;
import org.nareva.experiments.pairwise.v1.PublicKeys;
import org.nareva.experiments.pairwise.v1.SharePair;
import org.nareva.experiments.pairwise.v1.SurvivorList;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

/**
 * One site's secrets and decisions in one round, without I/O. Call each step once, in the order of
 * declaration. The site signs one survivor list, so for each owner it reveals a share of the self
 * seed or of the masking key, never both.
 */
final class SiteRound {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Roster roster;
  private final Identity identity;
  private final int site;
  private final long round;
  private final byte[] selfSeed = createSecret();
  private final byte[] maskingSecret = createSecret();
  private final AgreementKey maskingKey = new AgreementKey(maskingSecret);
  private final AgreementKey encryptionKey = new AgreementKey(createSecret());
  private final PublicKeys publicKeys;
  private final Map<Integer, SecretKeySpec> channelKeys = new HashMap<>();
  private final Map<Integer, SharePair> sharesByOwner = new HashMap<>();
  private @Nullable Cohort cohort;
  private @Nullable SurvivorList confirmedList;

  SiteRound(Roster roster, Identity identity, int site, long round) {
    this.roster = roster;
    this.identity = identity;
    this.site = site;
    this.round = round;
    publicKeys =
        PublicKeys.newBuilder()
            .setRosterHash(roster.getHash())
            .setRound(round)
            .setEncryptionKey(encryptionKey.computePublicKey())
            .setMaskingKey(maskingKey.computePublicKey())
            .setSelfSeedHash(Hashes.compute(selfSeed))
            .build();
  }

  Signed advertiseKeys() {
    return identity.sign(Cohort.KEYS_DOMAIN, publicKeys);
  }

  /** Returns the encrypted shares of both secrets, by recipient. */
  Map<Integer, ByteString> shareKeys(KeyList list, int neighborCount) {
    Cohort verified = new Cohort(roster, round, list, neighborCount);
    if (!verified.getSites().contains(site) || !verified.getKeys(site).equals(publicKeys)) {
      throw new RefusedException(Reason.MALFORMED, "the key list omits the keys of site " + site);
    }
    cohort = verified;
    Set<Integer> holders = verified.getGraph().listHolders(site);
    int threshold = verified.getGraph().getThreshold();
    var seedShares = SecretSharing.splitSecret(selfSeed, threshold, holders, RANDOM);
    var keyShares = SecretSharing.splitSecret(maskingSecret, threshold, holders, RANDOM);
    Map<Integer, ByteString> ciphertexts = new HashMap<>();
    for (int holder : holders) {
      SharePair pair =
          SharePair.newBuilder()
              .setSelfSeedShare(seedShares.get(holder))
              .setMaskingKeyShare(keyShares.get(holder))
              .build();
      if (holder == site) {
        sharesByOwner.put(site, pair);
        continue;
      }
      var key = encryptionKey.deriveSharedKey(verified.getKeys(holder).getEncryptionKey());
      channelKeys.put(holder, key);
      ciphertexts.put(
          holder,
          AgreementKey.applyCipher(
              Cipher.ENCRYPT_MODE, key, site, verified.getHash(), pair.toByteString()));
    }
    return ciphertexts;
  }

  /** Stores the neighbors' shares, and returns the self mask plus one mask for each sender. */
  MaskSum acceptShares(Map<Integer, ByteString> ciphertextsBySender) {
    Cohort.requireCount(
        ciphertextsBySender.size() + 1, getCohort().getGraph().getThreshold(), "shared keys");
    MaskSum masks = new MaskSum();
    masks.addTerm(new SecretKeySpec(selfSeed, "AES"), true);
    ciphertextsBySender.forEach(
        (sender, ciphertext) -> {
          sharesByOwner.put(sender, decryptShares(sender, ciphertext));
          masks.addTerm(
              maskingKey.deriveSharedKey(getCohort().getKeys(sender).getMaskingKey()),
              site < sender);
        });
    return masks;
  }

  Calibration getCalibration() {
    return getCohort().getCalibration();
  }

  Signed confirmSurvivors(SurvivorList list) {
    if (confirmedList != null) {
      throw new RefusedException(Reason.ROUND_CLOSED, "a survivor list is already signed");
    }
    Set<Integer> survivors = getCohort().verifySurvivors(list);
    // A listed neighbor that sent no shares has no mask in common with this site.
    if (!survivors.contains(site)
        || getCohort().getGraph().getNeighbors(site).stream()
            .anyMatch(other -> survivors.contains(other) && !sharesByOwner.containsKey(other))) {
      throw new RefusedException(
          Reason.MISSING_SHARES, "the survivor list contradicts the shares of site " + site);
    }
    confirmedList = list;
    return identity.sign(Cohort.SURVIVORS_DOMAIN, list);
  }

  /** Returns one share for each owner, if a quorum of survivors signed the same list. */
  Map<Integer, ByteString> revealShares(Map<Integer, ByteString> signaturesBySigner) {
    SurvivorList list = Objects.requireNonNull(confirmedList);
    Set<Integer> survivors = Set.copyOf(list.getSitesList());
    int signerCount = 0;
    for (var entry : signaturesBySigner.entrySet()) {
      Signed signed =
          Signed.newBuilder().setBody(list.toByteString()).setSignature(entry.getValue()).build();
      Cohort.verifySignature(roster, entry.getKey(), Cohort.SURVIVORS_DOMAIN, signed);
      signerCount += survivors.contains(entry.getKey()) ? 1 : 0;
    }
    Cohort.requireCount(signerCount, getCohort().getQuorum(), "signed the survivor list");
    Map<Integer, ByteString> shares = new HashMap<>();
    sharesByOwner.forEach(
        (owner, pair) ->
            shares.put(
                owner,
                survivors.contains(owner) ? pair.getSelfSeedShare() : pair.getMaskingKeyShare()));
    return shares;
  }

  private SharePair decryptShares(int sender, ByteString ciphertext) {
    SecretKeySpec key = channelKeys.get(sender);
    if (key == null) {
      throw new RefusedException(Reason.INVALID_SHARES, "site " + sender + " is not a neighbor");
    }
    try {
      return SharePair.parseFrom(
          AgreementKey.applyCipher(
              Cipher.DECRYPT_MODE, key, sender, getCohort().getHash(), ciphertext));
    } catch (InvalidProtocolBufferException _) {
      throw new RefusedException(Reason.MALFORMED, "shares of site " + sender + " do not parse");
    }
  }

  private Cohort getCohort() {
    return Objects.requireNonNull(cohort);
  }

  private static byte[] createSecret() {
    byte[] secret = new byte[SecretSharing.SECRET_LENGTH];
    RANDOM.nextBytes(secret);
    return secret;
  }
}
