package org.nareva.client;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nareva.client.ReplicaCall.Target;
import org.nareva.config.NodeConfig;
import org.nareva.documents.OperatorApprovals;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.PublishReply;
import org.nareva.protocol.v1.PublishRequest;
import org.nareva.protocol.v1.TaskPosition;
import org.nareva.protocol.v1.Version;

/** An operator's request to save {@code weights} as the next version. */
record Publication(
    NodeConfig operator,
    PublishRequest request,
    BlobRef weights,
    @Nullable Path file,
    LongConsumer onProgress) {
  /** Learns the predecessor's hash, sends an approval for it, and returns the unverified record. */
  ByteString sendTo(Target target) throws IOException, StatusException, InterruptedException {
    PublishReply reply = Transfers.publishModel(target, request, null, _ -> {});
    if (reply.getVersion().isEmpty()) {
      reply =
          Transfers.publishModel(target, addApproval(reply.getPreviousHash()), file, onProgress);
    }
    if (reply.getVersion().isEmpty()) {
      throw Status.ABORTED.withDescription("another version was saved first").asException();
    }
    return reply.getVersion();
  }

  private PublishRequest addApproval(ByteString previousHash) {
    Version.Builder version =
        Version.newBuilder()
            .setFederation(operator.getRoster().getFederation())
            .setOperatorId(operator.getSelf().id())
            .setRequestId(request.getRequestId())
            .setPreviousHash(previousHash)
            .setOrigin(request.hasFile() ? Version.Origin.SUPPLIED : Version.Origin.REPUBLISHED)
            .setRepublishedVersion(request.getRepublishedVersion())
            .setApprovedVersion(request.getApprovedVersion())
            .setTask(TaskPosition.newBuilder().setId(request.getTaskId()))
            .setWeights(weights);
    return request.toBuilder()
        .setApproval(OperatorApprovals.sign(operator.getIdentity(), version))
        .build();
  }
}
