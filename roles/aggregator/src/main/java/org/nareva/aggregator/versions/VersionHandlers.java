package org.nareva.aggregator.versions;

import java.util.OptionalLong;
import org.nareva.aggregator.http.TaskVersions;
import org.nareva.aggregator.http.VersionSource;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.VersionChain;
import org.nareva.protocol.v1.VersionReply;
import org.nareva.protocol.v1.VersionRequest;

/** Answers members' reads of saved versions. */
public final class VersionHandlers {
  private final Authorizer authorizer;
  private final VersionSource versions;

  public VersionHandlers(Authorizer authorizer, VersionSource versions) {
    this.authorizer = authorizer;
    this.versions = versions;
  }

  public void bindMethods(MethodBinder binder) {
    binder.bindUnary(AggregatorGrpc.getGetVersionMethod(), this::getVersion);
    binder.bindUnary(AggregatorGrpc.getGetVersionChainMethod(), this::getVersionChain);
  }

  private VersionReply getVersion(VersionRequest request) throws InterruptedException {
    authorizer.requireReader();
    OptionalLong number =
        request.hasNumber() ? OptionalLong.of(request.getNumber()) : OptionalLong.empty();
    SignedVersion version =
        request.hasTaskId()
            ? new TaskVersions(versions).getVersion(request.getTaskId(), number)
            : versions.getVersion(number);
    return VersionReply.newBuilder().setVersion(version).build();
  }

  private VersionChain getVersionChain(ChainRequest request) throws InterruptedException {
    authorizer.requireReader();
    return versions.getChain(request);
  }
}
