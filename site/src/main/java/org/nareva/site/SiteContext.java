package org.nareva.site;

import java.util.function.Consumer;
import org.nareva.client.Upstream;
import org.nareva.protocol.config.NodeConfig;

/** The parts of a site that outlive a round. */
record SiteContext(
    NodeConfig config,
    Ledger ledger,
    Outbox outbox,
    ModelCache models,
    Training training,
    Upstream upstream,
    Heartbeat heartbeat,
    Consumer<SiteEvent> listener) {}
