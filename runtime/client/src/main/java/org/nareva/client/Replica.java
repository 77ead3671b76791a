package org.nareva.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.StatusRequest;
import org.nareva.transport.Forwarding;

/**
 * One member of a group, and a route to it.
 *
 * @param unresponsive whether the connection that {@code channel} uses has stopped receiving
 * @param progressCount grows while that connection carries bulk bytes
 * @param relay the peer that forwards the calls, or null for the direct route
 */
record Replica(
    String id,
    Channel channel,
    BooleanSupplier unresponsive,
    LongSupplier progressCount,
    @Nullable Replica relay) {
  Replica(String id, Channel channel) {
    this(id, channel, () -> false, () -> 0, null);
  }

  /** Returns the route to this member through {@code peer}. */
  Replica createRouteThrough(Replica peer) {
    return new Replica(
        id,
        Forwarding.createChannel(peer.channel, id),
        peer.unresponsive,
        peer.progressCount,
        peer);
  }

  boolean isUnresponsive() {
    return unresponsive.getAsBoolean();
  }

  /**
   * Creates a call whose listener runs on the transport's thread. It does not inherit the gRPC
   * context of a server handler that may be the caller: only its own deadline bounds it.
   */
  <Q, R> ClientCall<Q, R> createCall(MethodDescriptor<Q, R> method, CallOptions options) {
    Context previous = Context.ROOT.attach();
    try {
      return channel.newCall(method, options.withExecutor(Runnable::run));
    } finally {
      Context.ROOT.detach(previous);
    }
  }

  CompletableFuture<ReplicaStatus> requestStatus(Duration timeout) {
    var result = new CompletableFuture<ReplicaStatus>();
    ClientCalls.asyncUnaryCall(
        createCall(
            AggregatorGrpc.getGetStatusMethod(), CallOptions.DEFAULT.withDeadlineAfter(timeout)),
        StatusRequest.getDefaultInstance(),
        new StreamObserver<ReplicaStatus>() {
          @Override
          public void onNext(ReplicaStatus status) {
            result.complete(status);
          }

          @Override
          public void onError(Throwable failure) {
            result.completeExceptionally(failure);
          }

          @Override
          public void onCompleted() {
            result.completeExceptionally(new UnavailableException(id + " sent no status", null));
          }
        });
    return result;
  }
}
