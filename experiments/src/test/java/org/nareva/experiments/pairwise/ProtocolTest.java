package org.nareva.experiments.pairwise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.FederationFile;
import org.nareva.config.Identity;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.experiments.pairwise.v1.KeyList;
import org.nareva.experiments.pairwise.v1.SurvivorList;
import org.nareva.privacy.Budget;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/** The protocol without I/O, with the test as the server. The quorum is 11 of 15 sites. */
class ProtocolTest {
  private static final int SITE_COUNT = 15;
  private static final int DIMENSION = 2048;
  private static final Set<Integer> ALL_SITES = listFirstSites(SITE_COUNT);

  private static Roster roster;
  private static List<Identity> identities;

  private final List<SiteRound> sites = new ArrayList<>();
  private final Map<Integer, Map<Integer, ByteString>> ciphertextsByRecipient = new HashMap<>();
  private Cohort cohort;

  @BeforeAll
  static void provisionFederation(@TempDir Path directory) throws IOException {
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    var federation =
        Provisioner.create(
            FederationFile.createLocal(settings, List.of(SITE_COUNT), 1, 1), directory);
    roster = federation.loadOperator().getRoster();
    identities =
        roster.getSites().stream()
            .map(site -> federation.loadNode(site.id()).getIdentity())
            .toList();
  }

  @ParameterizedTest
  @CsvSource({"14, 15, 15", "14, 15, 11", "14, 13, 11", "8, 15, 12", "8, 14, 12"})
  void unmasksExactlyTheSurvivorsSum(int neighborCount, int sharingCount, int survivorCount) {
    Set<Integer> sharingSites = listFirstSites(sharingCount);
    Set<Integer> survivors = listFirstSites(survivorCount);
    shareKeys(neighborCount, sharingSites);
    int[] expected = new int[DIMENSION];
    int[] sum = new int[DIMENSION];
    for (int site : survivors) {
      int[] release = new SplittableRandom(site).ints(DIMENSION, -1000, 1000).toArray();
      int[] masked = release.clone();
      acceptShares(site).applyTo(masked, 0, DIMENSION);
      assertThat(masked).isNotEqualTo(release);
      for (int i = 0; i < DIMENSION; i++) {
        expected[i] += release[i];
        sum[i] += masked[i];
      }
    }

    new Recovery(cohort, sharingSites, survivors)
        .recoverMasks(revealShares(survivors))
        .applyTo(sum, 0, DIMENSION);

    assertThat(sum).isEqualTo(expected);
  }

  @Test
  void refusesSubstitutedKeys() {
    KeyList list = advertiseKeys();
    KeyList forged = list.toBuilder().putKeys(1, list.getKeysOrThrow(2)).build();
    var replayed = new SiteRound(roster, identities.get(1), 1, 2).advertiseKeys();

    assertRefusal(Reason.INVALID_SIGNATURE, () -> sites.getFirst().shareKeys(forged, 14));
    assertRefusal(
        Reason.INVALID_HEADER,
        () -> sites.getFirst().shareKeys(list.toBuilder().putKeys(1, replayed).build(), 14));
  }

  @Test
  void refusesCiphertextReflectedToItsSender() {
    shareKeys(14, ALL_SITES);
    ciphertextsByRecipient.get(0).put(1, ciphertextsByRecipient.get(1).get(0));

    assertRefusal(Reason.INVALID_SHARES, () -> acceptShares(0));
  }

  @Test
  void signsNoShortListAndNoSecondList() {
    shareKeys(14, ALL_SITES);
    acceptShares(0);
    SiteRound site = sites.getFirst();

    assertRefusal(Reason.BELOW_FLOOR, () -> site.confirmSurvivors(createList(listFirstSites(10))));
    site.confirmSurvivors(createList(ALL_SITES));
    assertRefusal(Reason.ROUND_CLOSED, () -> site.confirmSurvivors(createList(listFirstSites(14))));
  }

  @Test
  void revealsNothingWhenSitesSignedDifferentLists() {
    shareKeys(14, ALL_SITES);
    Map<Integer, ByteString> signatures = new HashMap<>();
    for (int site : listFirstSites(14)) {
      acceptShares(site);
      SurvivorList list = createList(site < 10 ? ALL_SITES : listFirstSites(14));
      signatures.put(site, sites.get(site).confirmSurvivors(list).getSignature());
    }

    assertRefusal(Reason.INVALID_SIGNATURE, () -> sites.getFirst().revealShares(signatures));
    assertRefusal(
        Reason.BELOW_FLOOR,
        () -> sites.getFirst().revealShares(Maps.filterKeys(signatures, site -> site < 10)));
  }

  @Test
  void refusesWrongOrTooFewShares() {
    Set<Integer> survivors = listFirstSites(11);
    shareKeys(14, ALL_SITES);
    survivors.forEach(this::acceptShares);
    var shares = revealShares(survivors);
    Recovery recovery = new Recovery(cohort, ALL_SITES, survivors);

    assertRefusal(
        Reason.MISSING_SHARES,
        () -> recovery.recoverMasks(Maps.filterKeys(shares, holder -> holder > 0)));
    for (int owner : List.of(1, 14)) {
      ByteString original = shares.get(0).put(owner, shares.get(0).get(2));
      assertRefusal(Reason.INVALID_SHARES, () -> recovery.recoverMasks(shares));
      shares.get(0).put(owner, original);
    }
  }

  private KeyList advertiseKeys() {
    KeyList.Builder list = KeyList.newBuilder();
    for (int site : ALL_SITES) {
      sites.add(new SiteRound(roster, identities.get(site), site, 1));
      list.putKeys(site, sites.getLast().advertiseKeys());
    }
    return list.build();
  }

  private void shareKeys(int neighborCount, Set<Integer> senders) {
    KeyList list = advertiseKeys();
    cohort = new Cohort(roster, 1, list, neighborCount);
    ALL_SITES.forEach(site -> ciphertextsByRecipient.put(site, new HashMap<>()));
    for (int sender : senders) {
      sites
          .get(sender)
          .shareKeys(list, neighborCount)
          .forEach((recipient, sent) -> ciphertextsByRecipient.get(recipient).put(sender, sent));
    }
  }

  private MaskSum acceptShares(int site) {
    return sites.get(site).acceptShares(ciphertextsByRecipient.get(site));
  }

  private Map<Integer, Map<Integer, ByteString>> revealShares(Set<Integer> survivors) {
    SurvivorList list = createList(survivors);
    var signatures =
        Maps.toMap(survivors, site -> sites.get(site).confirmSurvivors(list).getSignature());
    return Maps.toMap(survivors, site -> sites.get(site).revealShares(signatures));
  }

  private SurvivorList createList(Set<Integer> survivors) {
    return SurvivorList.newBuilder().setCohortHash(cohort.getHash()).addAllSites(survivors).build();
  }

  private static Set<Integer> listFirstSites(int count) {
    return ContiguousSet.closedOpen(0, count);
  }

  private static void assertRefusal(Reason expected, ThrowingCallable call) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(call)
        .extracting(RefusedException::getReason)
        .isEqualTo(expected);
  }
}
