package org.nareva.transport;

import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.util.Optional;

/**
 * The header with which a regional replica names the child for which it calls: an adopted region at
 * the national tier, or a site whose payload it hands over. The handler authorizes the claim.
 */
public final class Delegation {
  static final Metadata.Key<String> HEADER =
      Metadata.Key.of("nareva-on-behalf-of", Metadata.ASCII_STRING_MARSHALLER);

  static final Context.Key<String> CHILD_ID = Context.key("nareva-on-behalf-of");

  private Delegation() {}

  public static ClientInterceptor createInterceptor(String childId) {
    Metadata headers = new Metadata();
    headers.put(HEADER, childId);
    return MetadataUtils.newAttachHeadersInterceptor(headers);
  }

  /** Returns the child that the current call names, unverified. */
  public static Optional<String> findChildId() {
    return Optional.ofNullable(CHILD_ID.get());
  }
}
