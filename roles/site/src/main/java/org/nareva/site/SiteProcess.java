package org.nareva.site;

import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.function.ToLongFunction;
import org.nareva.site.release.WorkspacePool;
import org.nareva.site.storage.StorageMonitor;

/** The cores, the memory and the disk space that the sites of one process share. Thread-safe. */
public final class SiteProcess {
  private final int siteCount;
  private final WorkspacePool workspaces;
  private final ToLongFunction<Path> usableSpace;
  private final StorageMonitor.Timing probeTiming;

  /** The heap has room for one reload of the built-in trainer. */
  private final Semaphore reloadPermit = new Semaphore(1, /* fair= */ true);

  public SiteProcess(int siteCount) {
    this(siteCount, directory -> directory.toFile().getUsableSpace());
  }

  SiteProcess(int siteCount, ToLongFunction<Path> usableSpace) {
    this(siteCount, usableSpace, StorageMonitor.Timing.create(siteCount));
  }

  SiteProcess(int siteCount, ToLongFunction<Path> usableSpace, StorageMonitor.Timing probeTiming) {
    this.probeTiming = probeTiming;
    this.usableSpace = usableSpace;
    this.siteCount = siteCount;
    workspaces = new WorkspacePool(countWorkspaces(siteCount));
  }

  int getSiteCount() {
    return siteCount;
  }

  WorkspacePool getWorkspaces() {
    return workspaces;
  }

  public long readUsableSpace(Path directory) {
    return usableSpace.applyAsLong(directory);
  }

  StorageMonitor.Timing getProbeTiming() {
    return probeTiming;
  }

  Semaphore getReloadPermit() {
    return reloadPermit;
  }

  private static int countWorkspaces(int siteCount) {
    return Math.min(siteCount, Runtime.getRuntime().availableProcessors());
  }
}
