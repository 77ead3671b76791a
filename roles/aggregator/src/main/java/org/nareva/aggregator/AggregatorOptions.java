package org.nareva.aggregator;

import io.grpc.ServerInterceptor;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;

/**
 * What an aggregator takes besides its configuration file.
 *
 * @param cpuCapacityMapper changes each measured CPU capacity. Tests need it, since replicas in one
 *     process share their CPU.
 */
public record AggregatorOptions(
    Consumer<AggregatorEvent> listener,
    List<ServerInterceptor> interceptors,
    DoubleUnaryOperator cpuCapacityMapper) {
  public AggregatorOptions(
      Consumer<AggregatorEvent> listener, List<ServerInterceptor> interceptors) {
    this(listener, interceptors, DoubleUnaryOperator.identity());
  }
}
