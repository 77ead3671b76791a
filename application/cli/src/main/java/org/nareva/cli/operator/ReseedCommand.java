package org.nareva.cli.operator;

import com.google.common.collect.Lists;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.nareva.cli.common.ClientOptions;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.documents.HolderReports;
import org.nareva.protocol.v1.CheckpointsGrpc;
import org.nareva.protocol.v1.ClaimRequest;
import org.nareva.protocol.v1.HolderReport;
import org.nareva.protocol.v1.ReseedOrder;
import org.nareva.protocol.v1.Signed;
import org.nareva.transport.Channels;
import org.nareva.transport.Refusals;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Signs a {@code ReseedOrder} for the empty key holders, and gives it to them. */
@Command(
    name = "reseed",
    description = {
      "Continue after 3 or more key holders have lost their data, or start a new federation whose key holders have read-only node directories.",
      "The empty holders then start from what the other holders, the national group and the regions store. If"
          + " those have lost a served version too, its number is used again. Succeeds once the"
          + " latest version is served."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ReseedCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  @Option(
      names = "--root-key",
      required = true,
      paramLabel = "FILE",
      description = "The root's private key.")
  Path rootKeyFile;

  @Option(
      names = "--without",
      paramLabel = "HOLDER",
      description = "Do not wait for this key holder, which may have the only record of a version.")
  List<String> omittedIds = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    RootKey root = RootKey.load(rootKeyFile);
    NodeConfig operator = options.loadOperatorConfig();
    Roster roster = operator.getRoster();
    if (!root.getPublicKey().equals(roster.getRootPublicKeys().getLast())) {
      throw new IllegalArgumentException(
          rootKeyFile + " is not the root key of roster " + roster.getVersion());
    }
    List<String> holderIds = roster.getKeyHolders().stream().map(Member::id).toList();
    if (!holderIds.containsAll(omittedIds)
        || omittedIds.size() > Roster.KEY_HOLDER_COUNT - Roster.KEY_THRESHOLD) {
      throw new IllegalArgumentException(
          "--without is " + omittedIds + "; it must be at most 2 of " + holderIds);
    }
    ReseedOrder.Builder order = ReseedOrder.newBuilder().setFederation(roster.getFederation());
    List<Member> emptyHolders = new ArrayList<>();
    for (Member holder : roster.getKeyHolders()) {
      if (omittedIds.contains(holder.id())) {
        continue;
      }
      HolderReport report =
          HolderReports.getReport(
              callHolder(
                  operator, holder, stub -> stub.claimEpoch(ClaimRequest.getDefaultInstance())));
      if (HolderReports.isEmpty(report)) {
        emptyHolders.add(holder);
        order.addJoinNonces(report.getJoinNonce());
      } else {
        order.addSourceIds(holder.id());
      }
    }
    if (order.getSourceIdsCount() >= Roster.KEY_THRESHOLD) {
      throw new IllegalStateException(
          order.getSourceIdsCount()
              + " key holders have their data, so the others catch up without a reseed");
    }
    if (order.getSourceIdsCount() < HolderReports.MIN_TRUSTED_COUNT) {
      // No source need know the last epoch. Epochs rise by far less than 1 in a second.
      order.setMinEpoch(Instant.now().getEpochSecond());
    }
    Signed document = root.signDocument(HolderReports.RESEED_DOMAIN, order.build().toByteString());
    for (Member holder : emptyHolders) {
      var _ = callHolder(operator, holder, stub -> stub.allowReseed(document));
    }
    ControlCommand.awaitLatest(operator, options, "the key holders store the order");
    spec.commandLine()
        .getOut()
        .println("Reseeded " + String.join(", ", Lists.transform(emptyHolders, Member::id)) + ".");
    return ExitCode.OK;
  }

  private <T> T callHolder(
      NodeConfig operator,
      Member holder,
      Function<CheckpointsGrpc.CheckpointsBlockingStub, T> call) {
    ManagedChannel channel = Channels.open(operator, holder);
    try {
      return call.apply(
          CheckpointsGrpc.newBlockingStub(channel).withDeadlineAfter(options.getTimeout()));
    } catch (StatusRuntimeException e) {
      throw new IllegalStateException(
          "%s failed with %s; start it and repeat this command, or add --without %s"
              .formatted(
                  holder.id(),
                  Refusals.find(e)
                      .map(Throwable::getMessage)
                      .orElse(e.getStatus().getCode().name()),
                  holder.id()),
          e);
    } finally {
      channel.shutdownNow();
    }
  }
}
