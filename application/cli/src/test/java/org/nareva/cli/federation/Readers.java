package org.nareva.cli.federation;

import java.util.List;
import org.nareva.client.ModelReader;
import org.nareva.client.ReadEndpoints;

/** Opens readers that trust a test federation's root key. */
final class Readers {
  private Readers() {}

  static ModelReader openReader(InProcessFederation federation, String replicaId) {
    return new ModelReader(
        new ReadEndpoints(List.of(federation.getHttpUri(replicaId)), InProcessFederation.TIMEOUT),
        federation.directory.loadOperator().getRootPublicKey());
  }
}
