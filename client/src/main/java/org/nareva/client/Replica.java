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
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.StatusRequest;

/** One member of a group, and the channel to it. */
record Replica(String id, Channel channel) {
  /**
   * Creates a call whose listener runs on the transport's thread. It does not inherit the gRPC
   * context of a server handler that may be the caller: only {@code timeout} bounds it.
   */
  <Q, R> ClientCall<Q, R> createCall(MethodDescriptor<Q, R> method, Duration timeout) {
    CallOptions options =
        CallOptions.DEFAULT.withDeadlineAfter(timeout).withExecutor(Runnable::run);
    Context previous = Context.ROOT.attach();
    try {
      return channel.newCall(method, options);
    } finally {
      Context.ROOT.detach(previous);
    }
  }

  CompletableFuture<ReplicaStatus> requestStatus(Duration timeout) {
    var result = new CompletableFuture<ReplicaStatus>();
    ClientCalls.asyncUnaryCall(
        createCall(AggregatorGrpc.getGetStatusMethod(), timeout),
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
