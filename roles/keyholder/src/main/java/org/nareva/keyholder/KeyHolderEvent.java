package org.nareva.keyholder;

import com.google.protobuf.ByteString;
import java.util.List;
import org.nareva.protocol.v1.Refusal;

/**
 * A request that a key holder has processed, retries included. It is delivered on the handler's
 * thread before the reply is sent, and holds no secret.
 */
public sealed interface KeyHolderEvent {
  record RoundKeyIssued(long round) implements KeyHolderEvent {}

  record SharesDelivered(int siteCount, List<String> unopenableSiteIds) implements KeyHolderEvent {}

  record ManifestApproved(ByteString manifestHash) implements KeyHolderEvent {}

  record ShareSumReleased(ByteString manifestHash) implements KeyHolderEvent {}

  record Refused(String method, Refusal refusal) implements KeyHolderEvent {}
}
