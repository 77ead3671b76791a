package org.nareva.experiments.datapath;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.ControlChannel;
import org.nareva.client.Blobs;
import org.nareva.config.Address;
import org.nareva.config.FederationDirectory;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.Reservation;
import org.nareva.protocol.v1.StatusRequest;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.replication.Futures;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.PayloadWriter;
import org.nareva.replication.ReplicaGroup;
import org.nareva.replication.ReplicatedState;
import org.nareva.storage.BlobId;
import org.nareva.transport.Callers;
import org.nareva.transport.RpcServer;
import org.nareva.transport.Tls;

/**
 * One replica of a {@link DataPath}, without rounds or failover. It exits at the end of its input.
 */
final class ReplicaProcess extends AggregatorGrpc.AggregatorImplBase {
  /** For each Raft group, {@code raftPorts} has this replica's own port and those that it dials. */
  record Setup(DataPath path, int dimension, int index, List<List<Integer>> raftPorts) {}

  /** The first request has the setup. Each request seals the sum. */
  record Request(@Nullable Setup setup) {}

  record Reply(List<Integer> fingerprint) {}

  private final Setup setup;
  private final NodeConfig config;
  private final PayloadSum sum;
  private final List<ReplicaGroup> groups = new CopyOnWriteArrayList<>();
  private final Map<String, Offer> offersBySite = new ConcurrentHashMap<>();

  private ReplicaProcess(Setup setup, NodeConfig config) {
    this.setup = setup;
    this.config = config;
    sum = new PayloadSum(setup.dimension());
  }

  /** Arguments: the federation's directory, and the replica's id. */
  static void main(String[] arguments) throws IOException {
    NodeConfig config = new FederationDirectory(Path.of(arguments[0])).loadNode(arguments[1]);
    var control = new ControlChannel(System.in, System.out);
    List<ReplicaProcess> started = new ArrayList<>();
    try {
      control.receiveAll(
          Request.class,
          request -> {
            if (request.setup() != null) {
              started.add(new ReplicaProcess(request.setup(), config));
              started.getFirst().startServers();
            }
            control.send(started.getFirst().sealRound());
          });
    } finally {
      started.forEach(replica -> replica.groups.forEach(ReplicaGroup::close));
    }
  }

  private void startServers() {
    List<String> ids =
        config.getRoster().getReplicas(config.getSelf().group()).stream().map(Member::id).toList();
    try {
      for (List<Integer> ports : setup.raftPorts()) {
        groups.add(ReplicaGroup.start(createGroupConfig(ids, ports), new State(groups.size())));
      }
      var _ = RpcServer.start(config, List.of(this), List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (int index = 0; index < groups.size(); index++) {
      ReplicaGroup group = groups.get(index);
      while (!group.isReady()
          || !group.findLeaderId().equals(Optional.of(ids.get(index)))
          || (index == setup.index() && !group.isLeader())) {
        if (group.isLeader()) {
          group.transferLeadership(ids.get(index));
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
      }
    }
  }

  private GroupConfig createGroupConfig(List<String> ids, List<Integer> ports) throws IOException {
    String groupId = "group-" + groups.size();
    Function<String, InetSocketAddress> getAddress =
        id -> Address.createLoopback(ports.get(ids.indexOf(id))).toSocketAddress();
    String selfId = config.getSelf().id();
    return new GroupConfig(
        groupId,
        selfId,
        () -> ids,
        () -> true,
        getAddress.apply(selfId),
        getAddress,
        Files.createDirectories(config.getDataDirectory().resolve(groupId)),
        Tls.createKeyManager(config),
        Tls.createTrustManager(config::getRoster, peer -> ids.contains(peer.id())));
  }

  private Reply sealRound() {
    if (setup.index() < groups.size()) {
      commitCommand("seal", List.of());
    }
    return new Reply(sum.sealSum());
  }

  private void commitCommand(String command, List<BlobId> payloads) {
    groups.get(setup.index()).propose(command.getBytes(UTF_8), payloads).join();
  }

  /** Claims the leadership towards the sites that upload here. */
  @Override
  public void getStatus(StatusRequest request, StreamObserver<ReplicaStatus> response) {
    int siteIndex = config.getRoster().getSites().indexOf(Callers.getCaller());
    boolean isLeader = siteIndex % groups.size() == setup.index();
    response.onNext(ReplicaStatus.newBuilder().setLeader(isLeader).build());
    response.onCompleted();
  }

  @Override
  public void reserve(Offer offer, StreamObserver<Reservation> response) {
    offersBySite.put(Callers.getCaller().id(), offer);
    response.onNext(Reservation.getDefaultInstance());
    response.onCompleted();
  }

  @Override
  public StreamObserver<UploadChunk> upload(StreamObserver<Receipt> response) {
    Offer offer = Objects.requireNonNull(offersBySite.get(Callers.getCaller().id()));
    try {
      return new Upload(offer, response);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Upload implements StreamObserver<UploadChunk> {
    private final Offer offer;
    private final BlobId id;
    private final PayloadWriter writer;
    private final StreamObserver<Receipt> response;

    Upload(Offer offer, StreamObserver<Receipt> response) throws IOException {
      this.offer = offer;
      this.response = response;
      id = Blobs.toId(offer.getPayload());
      writer = groups.get(setup.index()).getPayloads().openUpload(id, /* isDirect= */ false);
    }

    @Override
    public void onNext(UploadChunk chunk) {
      try {
        // A retry starts at offset 0.
        if (chunk.getOffset() == writer.getOffset()) {
          writer.write(chunk.getData().asReadOnlyByteBuffer());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void onCompleted() {
      try (writer) {
        sum.addPayload(writer.finish());
        commitCommand(id.hash() + " " + id.size(), List.of(id));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      response.onNext(
          Receipt.newBuilder().setRound(offer.getRound()).setPayload(offer.getPayload()).build());
      response.onCompleted();
    }

    @Override
    public void onError(Throwable cause) {
      writer.close();
    }
  }

  /** The accepted payloads of one group. */
  private final class State implements ReplicatedState {
    private final int groupIndex;
    private final Set<BlobId> acceptedIds = new HashSet<>();

    State(int groupIndex) {
      this.groupIndex = groupIndex;
    }

    @Override
    public byte[] apply(byte[] command) {
      String[] words = new String(command, UTF_8).split(" ", -1);
      if (words.length == 1) {
        acceptedIds.clear();
        return new byte[0];
      }
      var id = new BlobId(words[0], Long.parseLong(words[1]));
      acceptedIds.add(id);
      if (setup.path() == DataPath.THREE_COPIES) {
        var _ = Futures.startTask(() -> groups.get(groupIndex).getPayloads().getFile(id));
      }
      return new byte[0];
    }

    @Override
    public Set<BlobId> getPayloadsInUse() {
      return acceptedIds;
    }

    @Override
    public void writeSnapshot(OutputStream output) throws IOException {
      output.write(
          acceptedIds.stream()
              .map(id -> id.hash() + " " + id.size())
              .collect(Collectors.joining("\n"))
              .getBytes(UTF_8));
    }

    @Override
    public void restoreSnapshot(InputStream input) throws IOException {
      acceptedIds.clear();
      new String(input.readAllBytes(), UTF_8).lines().forEach(line -> apply(line.getBytes(UTF_8)));
    }

    @Override
    public void handleLeadershipChange() {}
  }
}
