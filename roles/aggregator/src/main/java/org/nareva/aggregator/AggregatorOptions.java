package org.nareva.aggregator;

import io.grpc.ServerInterceptor;
import java.util.List;
import java.util.function.Consumer;

/**
 * What an aggregator takes besides its configuration file.
 *
 * @param overrideFence starts without answers from all peers, at the risk of losing committed
 *     entries if this replica's disk is old
 */
public record AggregatorOptions(
    Consumer<AggregatorEvent> listener,
    List<ServerInterceptor> interceptors,
    boolean overrideFence) {}
