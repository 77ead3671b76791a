package org.nareva.site;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.config.ConfigException;
import org.nareva.config.FileStamp;
import org.nareva.config.NodeConfig;
import org.nareva.config.SitePolicy;
import org.nareva.config.Task;
import org.nareva.config.TaskRule;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the policy that a site started with to its file, which {@code privacy report} describes.
 * Thread-safe.
 */
final class PolicyMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(PolicyMonitor.class);

  private final NodeConfig config;
  private @Nullable FileStamp checkedStamp;
  private boolean isPermitted;
  private SitePolicy currentPolicy;

  PolicyMonitor(NodeConfig config) {
    this.config = config;
    currentPolicy = config.getPolicy();
  }

  /** Returns the file's rule for a task, which applies with no restart. */
  synchronized Optional<TaskRule> findTaskRule(Task task) {
    var _ = isPolicyPermitted();
    return currentPolicy.findTaskRule(task);
  }

  /** Returns whether the file still permits every release that the running site would make. */
  synchronized boolean isPolicyPermitted() {
    FileStamp stamp = FileStamp.read(config.getPolicyFile());
    boolean hasChanged = !stamp.equals(checkedStamp);
    if (hasChanged || !isPermitted) {
      checkedStamp = stamp;
      String cause = "policy.toml has become stricter; restart the site to apply it";
      try {
        currentPolicy = SitePolicy.load(config.getPolicyFile());
        isPermitted = currentPolicy.permitsPolicy(config.getPolicy());
      } catch (ConfigException failure) {
        isPermitted = false;
        cause = String.valueOf(failure.getMessage());
      }
      if (hasChanged && !isPermitted) {
        LOGGER.error("{} declines rounds at no cost: {}", config.getSelf().id(), cause);
      }
    }
    return isPermitted;
  }
}
