package org.nareva.transport;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Adds carrier threads while the present ones start no virtual thread. A virtual thread keeps its
 * carrier in a file operation, and while it waits for a class. On JDK 25 the latter can deadlock:
 * loading the class needs a monitor that is handed to a virtual thread without a carrier.
 */
final class CarrierWatchdog {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_CARRIER_COUNT = 256;

  private CarrierWatchdog() {}

  /** Starts the watchdog's thread, which runs until it is interrupted. */
  static Thread startThread() {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    return Thread.ofPlatform()
        .daemon()
        .name("carrier-watchdog")
        .start(() -> watchCarriers(scheduler));
  }

  private static void watchCarriers(VirtualThreadSchedulerMXBean scheduler) {
    // Resolved now, like the scheduler: no class can be loaded during that deadlock.
    Runnable emptyTask = () -> {};
    int configuredCount = scheduler.getParallelism();
    try {
      while (true) {
        if (!Thread.startVirtualThread(emptyTask).join(START_TIMEOUT)) {
          scheduler.setParallelism(Math.max(configuredCount, MAX_CARRIER_COUNT));
          Thread.startVirtualThread(emptyTask); // Only a submission creates a carrier.
        }
        try {
          Thread.sleep(CHECK_INTERVAL);
        } finally {
          scheduler.setParallelism(configuredCount);
        }
      }
    } catch (InterruptedException _) {
      // The caller has ended the watch.
    }
  }
}
