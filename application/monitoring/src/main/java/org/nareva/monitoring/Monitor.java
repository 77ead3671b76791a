package org.nareva.monitoring;

import java.util.function.Consumer;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.config.NodeConfig;
import org.nareva.keyholder.KeyHolderEvent;
import org.nareva.keyholder.KeyHolderNode;
import org.nareva.site.SiteEvent;
import org.nareva.site.SiteNode;

/** Observes the nodes of this process. A node's listener is created before the node is added. */
public interface Monitor {
  /** Loads no metrics library and opens no port. */
  Monitor DISABLED = new Monitor() {};

  default Consumer<AggregatorEvent> createAggregatorListener(NodeConfig config) {
    return _ -> {};
  }

  default Consumer<SiteEvent> createSiteListener(NodeConfig config) {
    return _ -> {};
  }

  default Consumer<KeyHolderEvent> createKeyHolderListener(NodeConfig config) {
    return _ -> {};
  }

  default void addAggregator(NodeConfig config, AggregatorNode node) {}

  default void addSite(NodeConfig config, SiteNode node) {}

  default void addKeyHolder(NodeConfig config, KeyHolderNode node) {}

  /** Signals that every node has been added. The process is not ready before this call. */
  default void markStarted() {}
}
