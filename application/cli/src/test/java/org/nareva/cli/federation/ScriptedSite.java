package org.nareva.cli.federation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.nareva.client.GroupClient;
import org.nareva.client.RoundSubscription;
import org.nareva.config.NodeConfig;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.ShareSealing;
import org.nareva.documents.SiteHeader;
import org.nareva.masking.Keystream;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.SiteShares;

/** A site that the test drives step by step, and whose release it can damage. */
final class ScriptedSite implements AutoCloseable {
  /** A valid release of zeros, before it is written and signed. */
  static final class Draft {
    final RoundSpec spec;
    final int[] values;
    final List<ByteString> shares;
    Consumer<Header.Builder> headerEdit = _ -> {};

    private Draft(RoundSpec spec, String siteId) {
      this.spec = spec;
      var sharedKey = ShareSealing.createSharedKey(spec, siteId, Keystream.createSecret());
      values = new int[spec.getPaddedLength()];
      spec.createMask().apply(values, sharedKey.key());
      shares = new ArrayList<>(sharedKey.sealedShares());
    }
  }

  final NodeConfig config;
  final GroupClient region;
  final Path payloadFile;
  private final RoundSubscription subscription;
  private boolean isSubscribed;

  ScriptedSite(InProcessFederation federation, String id) {
    config = federation.directory.loadNode(id);
    region = new GroupClient(config, config.getSelf().group(), List.of());
    subscription = new RoundSubscription(config, region, () -> {});
    payloadFile = config.getFile().resolveSibling("payload");
  }

  RoundView awaitPhase(long round, Phase phase) throws InterruptedException {
    if (!isSubscribed) {
      isSubscribed = true;
      subscription.start();
    }
    return subscription.awaitView(
        view -> view.getRound() >= round && view.getPhaseValue() >= phase.getNumber());
  }

  void checkIn() {
    subscription.updateReport(report -> report.setCheckIn(CheckIn.newBuilder().setSiteCount(1)));
  }

  /** Stays checked in, and returns once the region has sent the spec of {@code round}. */
  void awaitSpec(long round) throws InterruptedException {
    checkIn();
    awaitPhase(round, Phase.PHASE_OPEN);
    subscription.awaitView(view -> !view.getSpec().isEmpty());
  }

  long getOpenedAtNanos() {
    return subscription.getOpenedAtNanos();
  }

  void declineRound(long round, Refusal refusal) throws InterruptedException {
    awaitPhase(round, Phase.PHASE_OPEN);
    subscription.updateReport(report -> report.setFinishedRound(round).setRefusal(refusal));
  }

  Draft joinRound(long round) throws InterruptedException {
    RoundView opened = awaitPhase(round, Phase.PHASE_OPEN);
    if (opened.hasChildRefusal()) {
      throw new RefusedException(opened.getChildRefusal());
    }
    checkIn();
    ByteString spec = subscription.awaitView(view -> !view.getSpec().isEmpty()).getSpec();
    // The next spec waits for this site again.
    subscription.updateReport(ChildReport.Builder::clearCheckIn);
    return new Draft(RoundSpec.verify(spec, config.getRoster()), config.getSelf().id());
  }

  Offer writeOffer(Draft draft) throws IOException {
    RoundSpec spec = draft.spec;
    String id = config.getSelf().id();
    SiteShares.Builder shares = SiteShares.newBuilder().setSiteId(id);
    int length = draft.values.length;
    spec.createPacking(PayloadKind.SITE)
        .roundAndPack(
            draft.values, length, new int[length], ByteBuffer.allocate(Integer.BYTES * length));
    try (OutputStream output = Files.newOutputStream(payloadFile)) {
      PayloadFormat.write(
          output,
          spec,
          PayloadKind.SITE,
          draft.values,
          ShareBundle.newBuilder().addSites(shares.addAllSealedShares(draft.shares)).build());
    }
    Header.Builder header =
        Header.newBuilder()
            .setFederation(config.getRoster().getFederation())
            .setSpecHash(spec.getHash())
            .setSiteId(id)
            .setRound(spec.getRound())
            .setPayload(
                BlobRef.newBuilder()
                    .setHash(Hashes.compute(Files.readAllBytes(payloadFile)))
                    .setSize(Files.size(payloadFile)))
            .addAllShareHashes(draft.shares.stream().map(Hashes::compute).toList())
            .setCost(spec.getCost())
            .setTotalSpent(spec.getCost() * spec.getRound())
            .addAllFingerprint(
                Arrays.stream(spec.createFingerprint().compute(draft.values)).boxed().toList());
    draft.headerEdit.accept(header);
    return Offer.newBuilder()
        .setRound(spec.getRound())
        .setPayload(header.getPayload())
        .addHeaders(SiteHeader.sign(config.getIdentity(), header.build()))
        .build();
  }

  Receipt deliver(Draft draft) throws IOException, InterruptedException {
    return region.deliver(writeOffer(draft), payloadFile);
  }

  @Override
  public void close() {
    subscription.close();
    region.close();
  }
}
