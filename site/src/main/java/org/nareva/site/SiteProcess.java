package org.nareva.site;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** The cores and the memory that the sites of one process share. Thread-safe. */
public final class SiteProcess {
  /** Four bytes of noise, and the mask at a usual modulus. The heap has slack for a wider one. */
  private static final int SECRET_BYTES_PER_VALUE = 6;

  private static final long MAX_PRECOMPUTATION_SIZE = 2L << 30;
  private static final int MACHINE_MEMORY_DIVISOR = 16;

  private final int siteCount;
  private final WorkspacePool workspaces;
  private final Semaphore generatorPermits;

  /** The heap has room for one reload of the built-in trainer. */
  private final Semaphore reloadPermit = new Semaphore(1, /* fair= */ true);

  public SiteProcess(int siteCount, int dimension) {
    this.siteCount = siteCount;
    workspaces = new WorkspacePool(Math.min(siteCount, Runtime.getRuntime().availableProcessors()));
    generatorPermits = new Semaphore(countGenerators(siteCount, dimension));
  }

  /** Returns the heap bytes that the process's precomputed noise and masks take. */
  public static long computePrecomputationSize(int siteCount, int dimension) {
    return (long) countGenerators(siteCount, dimension) * SECRET_BYTES_PER_VALUE * dimension;
  }

  int getSiteCount() {
    return siteCount;
  }

  WorkspacePool getWorkspaces() {
    return workspaces;
  }

  Semaphore getReloadPermit() {
    return reloadPermit;
  }

  /** Returns a generator for one site's exclusive use, while memory remains. */
  Optional<ReleaseSecrets.Generator> allocateGenerator() {
    return generatorPermits.tryAcquire()
        ? Optional.of(new ReleaseSecrets.Generator())
        : Optional.empty();
  }

  private static int countGenerators(int siteCount, int dimension) {
    if (siteCount == 1) {
      return 1;
    }
    long machineSize =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long maxSize = Math.min(MAX_PRECOMPUTATION_SIZE, machineSize / MACHINE_MEMORY_DIVISOR);
    return (int) Math.min(siteCount, maxSize / SECRET_BYTES_PER_VALUE / dimension);
  }
}
