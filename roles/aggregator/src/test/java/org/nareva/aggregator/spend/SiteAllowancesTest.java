package org.nareva.aggregator.spend;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteAllowancesTest {
  private record Listing(long version, List<String> siteIds, long allowance) {}

  private final SiteAllowances allowances = new SiteAllowances();

  @Test
  void allowanceIsTheHighestOfTheEarlierRostersThatListTheSite() {
    var random = new Random(1);
    List<String> siteIds = createSiteIds(20);
    List<Listing> rosters =
        IntStream.rangeClosed(1, 50)
            .mapToObj(
                index ->
                    new Listing(
                        2L * index,
                        siteIds.stream().filter(_ -> random.nextInt(4) == 0).toList(),
                        random.nextLong(1, 1000)))
            .toList();
    rosters.forEach(each -> allowances.addRoster(each.version(), each.siteIds(), each.allowance()));

    for (String siteId : siteIds) {
      for (int version : IntStream.rangeClosed(0, 101).toArray()) {
        assertThat(allowances.getAllowance(siteId, version))
            .isEqualTo(
                rosters.stream()
                    .filter(each -> each.version() <= version && each.siteIds().contains(siteId))
                    .mapToLong(Listing::allowance)
                    .max()
                    .orElse(0));
      }
    }
    assertThat(allowances.getHighestAllowance())
        .isEqualTo(rosters.stream().mapToLong(Listing::allowance).max().orElseThrow());
  }

  @Test
  void memoryDoesNotGrowWithTheRosters() {
    List<String> siteIds = createSiteIds(6000);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startSize = threads.getCurrentThreadAllocatedBytes();
    for (int version = 1; version <= 1000; version++) {
      allowances.addRoster(version, siteIds, 100 + version % 2);
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - startSize).isLessThan(2 << 20);
  }

  private static List<String> createSiteIds(int count) {
    return IntStream.range(0, count).mapToObj(index -> "site-" + index).toList();
  }
}
