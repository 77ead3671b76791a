package org.nareva.aggregator.rpc;

import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.RosterUpdates;
import org.nareva.aggregator.state.CheckpointPolicy;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.versions.ModelPublisher;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ControlReply;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.PublishChunk;
import org.nareva.protocol.v1.PublishReply;
import org.nareva.transport.Callers;

/** Answers operators' commands. */
public final class OperatorHandlers {
  private static final Duration STORE_TIMEOUT = Duration.ofMillis(500);

  private final LocalReplica replica;
  private final Authorizer authorizer;
  private final RosterUpdates rosters;

  public OperatorHandlers(LocalReplica replica, Authorizer authorizer, RosterUpdates rosters) {
    this.replica = replica;
    this.authorizer = authorizer;
    this.rosters = rosters;
  }

  public void bindMethods(MethodBinder binder) {
    binder.bindUnary(AggregatorGrpc.getControlMethod(), this::control);
  }

  public static void bindPublishModel(
      MethodBinder binder, Authorizer authorizer, ModelPublisher publisher) {
    binder.bindMethod(
        AggregatorGrpc.getPublishModelMethod(),
        ServerCalls.asyncClientStreamingCall(
            response -> publishModel(authorizer, publisher, response)));
  }

  private ControlReply control(ControlRequest request) throws IOException, InterruptedException {
    authorizer.requireOperatorAtLeader();
    if (request.hasPublishRoster()) {
      rosters.publishRoster(request.getPublishRoster());
    } else if (request.hasWaiveRegions()) {
      replica.recovery.waiveNodes(request.getWaiveRegions());
    } else {
      authorizer.requireConfirmedTerm();
      replica.commit(Commands.forRound(0).setControl(request).build());
      return ControlReply.newBuilder().setIsUnwitnessed(!awaitStoredControls()).build();
    }
    return ControlReply.getDefaultInstance();
  }

  private boolean awaitStoredControls() throws InterruptedException {
    GroupState state = replica.getState();
    return replica.applied.stateChanged.waitUntil(
        () -> CheckpointPolicy.areControlsStored(replica.getState(), state), STORE_TIMEOUT);
  }

  private static StreamObserver<PublishChunk> publishModel(
      Authorizer authorizer, ModelPublisher publisher, StreamObserver<PublishReply> response) {
    authorizer.requireOperatorAtLeader();
    authorizer.requireConfirmedTerm();
    ModelPublisher.Call call = publisher.openCall(Callers.getCaller().id());
    Context.current().addListener(_ -> call.close(), Runnable::run);
    ((ServerCallStreamObserver<PublishReply>) response).setOnCancelHandler(() -> {});
    return new StreamObserver<>() {
      @Override
      public void onNext(PublishChunk chunk) {
        call.receiveChunk(chunk);
      }

      @Override
      public void onCompleted() {
        MethodBinder.sendReply(response, call::finish);
      }

      @Override
      public void onError(Throwable cause) {
        // Nothing is stored before the stream completes.
      }
    };
  }
}
