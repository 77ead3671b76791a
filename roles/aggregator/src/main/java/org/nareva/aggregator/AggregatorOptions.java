package org.nareva.aggregator;

import io.grpc.ServerInterceptor;
import java.util.List;
import java.util.function.Consumer;

/** What an aggregator takes besides its configuration file. */
public record AggregatorOptions(
    Consumer<AggregatorEvent> listener, List<ServerInterceptor> interceptors) {}
