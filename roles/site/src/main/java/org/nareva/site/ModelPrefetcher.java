package org.nareva.site;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Between two rounds, obtains each version that the region announces. The next round resumes what
 * it leaves unfinished, and reports any failure.
 */
final class ModelPrefetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(ModelPrefetcher.class);

  private final SiteContext site;
  private final SiteTasks tasks;
  private @Nullable Thread thread;

  ModelPrefetcher(SiteContext site, SiteTasks tasks) {
    this.tasks = tasks;
    this.site = site;
  }

  synchronized void start() {
    if (thread == null) {
      thread =
          Thread.ofVirtual()
              .name(site.config().getSelf().id() + "-prefetch")
              .start(this::prefetchVersions);
    }
  }

  /** Returns once the cache is idle. */
  synchronized void stop() {
    if (thread != null) {
      SiteNode.stopThread(thread);
      thread = null;
    }
  }

  private void prefetchVersions() {
    try {
      for (SignedVersion signed = SignedVersion.getDefaultInstance(); ; ) {
        signed = site.subscription().awaitAnnouncedVersion(signed);
        prefetchVersion(signed);
      }
    } catch (InterruptedException _) {
      // A round has opened, or the node is stopping.
    }
  }

  private void prefetchVersion(SignedVersion signed) throws InterruptedException {
    try {
      Version version = VersionSignatures.verify(signed, site.config().getRoster());
      SiteContext task = tasks.findReadyContext(version.getTask().getId()).orElse(null);
      if (task != null) {
        BlobRef model = task.selectModelFile(version, Versions.getTrainingModel(version));
        task.models()
            .prefetchModel(version, model, ModelCache.createSource(site.upstream(), version));
      }
    } catch (IOException | RuntimeException failure) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      LOGGER.warn(
          "{} cannot prefetch the model: {}", site.config().getSelf().id(), failure.toString());
    }
  }
}
