package org.nareva.aggregator.health;

import io.grpc.stub.StreamObserver;
import java.util.OptionalDouble;
import java.util.function.Supplier;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.client.LinkProbe;
import org.nareva.protocol.v1.ComparisonPlan;
import org.nareva.protocol.v1.ComparisonRequest;
import org.nareva.protocol.v1.LinkReport;
import org.nareva.protocol.v1.LinkReportReply;
import org.nareva.protocol.v1.LinksGrpc;
import org.nareva.protocol.v1.PaddingReply;
import org.nareva.protocol.v1.PaddingRequest;
import org.nareva.transport.Callers;

/** Answers the children's {@link LinkProbe}s. */
public final class LinkService extends LinksGrpc.LinksImplBase {
  private final LocalReplica replica;
  private final Authorizer authorizer;
  private final HealthMonitor health;
  private final Supplier<OptionalDouble> saturatedRate;
  private final ComparisonPlanner planner = new ComparisonPlanner();

  /** {@code saturatedRate} has the transfers' bytes per second while one waits for its turn. */
  public LinkService(
      LocalReplica replica,
      Authorizer authorizer,
      HealthMonitor health,
      Supplier<OptionalDouble> saturatedRate) {
    this.saturatedRate = saturatedRate;
    this.replica = replica;
    this.authorizer = authorizer;
    this.health = health;
  }

  @Override
  public void planComparison(ComparisonRequest request, StreamObserver<ComparisonPlan> response) {
    var _ = authorizer.requireReader();
    MethodBinder.sendReply(
        response, () -> planner.planComparison(saturatedRate.get(), System.nanoTime()));
  }

  @Override
  public void exchangePadding(PaddingRequest request, StreamObserver<PaddingReply> response) {
    if (!Callers.getCaller().id().equals(replica.config.getSelf().id())) {
      var _ = authorizer.requireReader();
    }
    int size = Math.clamp(request.getReplySize(), 0, LinkProbe.MAX_PADDING_SIZE);
    MethodBinder.sendReply(
        response,
        () -> PaddingReply.newBuilder().setPadding(LinkProbe.PADDING.substring(0, size)).build());
  }

  @Override
  public void reportLinks(LinkReport report, StreamObserver<LinkReportReply> response) {
    var _ = authorizer.requireReader();
    health.recordLinkReport(report);
    MethodBinder.sendReply(response, LinkReportReply::getDefaultInstance);
  }
}
