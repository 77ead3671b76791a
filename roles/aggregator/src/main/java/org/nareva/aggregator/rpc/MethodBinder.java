package org.nareva.aggregator.rpc;

import io.grpc.BindableService;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.NotLeaderException;

/** Assembles the {@code Aggregator} service. A method that nothing binds refuses every caller. */
public final class MethodBinder implements BindableService {
  /** Computes a reply, or throws a refusal. */
  @FunctionalInterface
  public interface Handler<T> {
    T handle() throws IOException, InterruptedException;
  }

  /** Computes the reply to a request, or throws a refusal. */
  @FunctionalInterface
  public interface UnaryHandler<Q, R> {
    R handle(Q request) throws IOException, InterruptedException;
  }

  private final Map<String, ServerMethodDefinition<?, ?>> methods = new HashMap<>();

  private final Set<String> boundNames = new HashSet<>();

  public MethodBinder() {
    AggregatorGrpc.getServiceDescriptor().getMethods().forEach(this::bindRefusal);
    boundNames.clear();
  }

  public <Q, R> void bindMethod(MethodDescriptor<Q, R> method, ServerCallHandler<Q, R> handler) {
    boundNames.add(method.getFullMethodName());
    methods.put(method.getFullMethodName(), ServerMethodDefinition.create(method, handler));
  }

  public <Q, R> void bindUnary(MethodDescriptor<Q, R> method, UnaryHandler<Q, R> handler) {
    bindMethod(
        method,
        ServerCalls.asyncUnaryCall(
            (request, response) -> sendReply(response, () -> handler.handle(request))));
  }

  @Override
  public ServerServiceDefinition bindService() {
    var definition = ServerServiceDefinition.builder(AggregatorGrpc.SERVICE_NAME);
    methods.values().forEach(definition::addMethod);
    return definition.build();
  }

  /** Passes each call that {@code selector} gives another binder to that binder's handler. */
  public void routeCalls(Supplier<Optional<MethodBinder>> selector) {
    methods.replaceAll((_, own) -> routeMethod(own, selector));
  }

  @SuppressWarnings("unchecked") // A method's name determines its types.
  private static <Q, R> ServerMethodDefinition<Q, R> routeMethod(
      ServerMethodDefinition<Q, R> own, Supplier<Optional<MethodBinder>> selector) {
    String name = own.getMethodDescriptor().getFullMethodName();
    return own.withServerCallHandler(
        (call, headers) ->
            selector
                .get()
                .filter(other -> other.boundNames.contains(name))
                .map(other -> (ServerMethodDefinition<Q, R>) other.methods.get(name))
                .orElse(own)
                .getServerCallHandler()
                .startCall(call, headers));
  }

  private <Q, R> void bindRefusal(MethodDescriptor<Q, R> method) {
    bindMethod(
        method,
        (_, _) -> {
          throw new RefusedException(
              Reason.UNAUTHORIZED, "this tier does not serve " + method.getBareMethodName());
        });
  }

  public static <T> void sendReply(StreamObserver<T> response, Handler<T> handler) {
    try {
      response.onNext(handler.handle());
      response.onCompleted();
    } catch (IOException | NotLeaderException e) {
      throw GroupFailures.convertToRefusal(e);
    } catch (InterruptedException e) {
      throw handleInterrupt();
    }
  }

  static RefusedException handleInterrupt() {
    Thread.currentThread().interrupt();
    return new RefusedException(Reason.BUSY, "the replica is stopping");
  }
}
