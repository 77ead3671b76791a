package org.nareva.migration.format4;

import org.nareva.migration.format4.v1.FaultSearch;

/** Selects the sites that a round excludes, so that its outcome narrows the suspects. */
final class FaultSearchPolicy {
  /** A failed round costs budget and a saved one does not, so a round tests under half. */
  private static final int TEST_GROUP_COUNT = 3;

  private FaultSearchPolicy() {}

  /** Returns how many suspects, from the first, take part in the next round. */
  static int countTestedSuspects(FaultSearch search) {
    return (search.getIsMinimal() && !search.getHasControlRound()) || testsOtherSites(search)
        ? 0
        : Math.ceilDiv(search.getSuspectsCount(), TEST_GROUP_COUNT);
  }

  /** Once each suspect has passed, the fault may be among the other uncleared sites. */
  private static boolean testsOtherSites(FaultSearch search) {
    return search.getSavedRoundCount() % (2 * TEST_GROUP_COUNT + 1) == 2 * TEST_GROUP_COUNT;
  }
}
