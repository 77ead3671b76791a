package org.nareva.bench.history;

import static org.nareva.bench.history.MockRound.createRef;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nareva.bench.history.HistoryEvent.FaultEnded;
import org.nareva.bench.history.HistoryEvent.FaultStarted;
import org.nareva.bench.history.HistoryEvent.FileCorrupted;
import org.nareva.bench.history.HistoryEvent.Topology;
import org.nareva.bench.history.MockSite.Draft;
import org.nareva.privacy.Release;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.Approval;
import org.nareva.protocol.v1.ApproveRequest;
import org.nareva.protocol.v1.CertificateRequest;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.CheckpointsGrpc;
import org.nareva.protocol.v1.ClaimRequest;
import org.nareva.protocol.v1.CopiesGrpc;
import org.nareva.protocol.v1.CopyVersionReply;
import org.nareva.protocol.v1.CopyVersionRequest;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.HolderReply;
import org.nareva.protocol.v1.HolderReport;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Proposal;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Reservation;
import org.nareva.protocol.v1.ShareSum;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.UnmaskRequest;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.Vote;
import org.nareva.tensors.Safetensors;

/**
 * Two rounds of a scripted federation with regions of 9 and 8 sites. It writes no history event
 * besides faults: the real observers see its calls, ledgers, read API and files.
 */
final class MockFederation implements AutoCloseable {
  private static final Map<String, Integer> SITE_COUNTS =
      new TreeMap<>(Map.of("region-0", 9, "region-1", 8));

  private static final Vote VOTE =
      Vote.newBuilder().setSignature(ByteString.copyFromUtf8("vote")).build();

  private final Path directory;
  private final Recorder recorder;
  private final Map<String, List<MockSite>> sitesByRegion = new TreeMap<>();
  private final List<MockReplica> replicas = new ArrayList<>();
  private final ModelWatcher watcher;
  private ByteString previousHash = ByteString.EMPTY;
  private Draft previousDraft;

  MockFederation(Path directory) throws IOException, SQLException {
    this.directory = directory;
    recorder = Recorder.open(directory.resolve("history"));
    for (String region : SITE_COUNTS.keySet()) {
      sitesByRegion.put(region, new ArrayList<>());
      recorder.append(new Topology(Map.of(region, getReplicaIds(region))));
      for (int index = 0; index < SITE_COUNTS.get(region); index++) {
        sitesByRegion
            .get(region)
            .add(new MockSite(recorder, region + "-site-" + index, region, directory));
      }
    }
    for (int index = 0; index < 3; index++) {
      replicas.add(new MockReplica("national-" + index, directory.resolve("nodes")));
    }
    var disks =
        new LocalDisks(
            replicas.stream()
                .collect(Collectors.toMap(mock -> mock.replica.id(), mock -> mock.dataDirectory)),
            List.of(directory.resolve("nodes")),
            recorder.getMarker());
    watcher =
        new ModelWatcher(
            recorder, replicas.stream().map(mock -> mock.replica).toList(), disks, null, _ -> {});
  }

  List<HistoryEntry> run(Scenario scenario) throws Exception {
    runRound(new MockRound(1, Scenario.NO_FAULT));
    runRound(new MockRound(2, scenario));
    if (scenario == Scenario.MARKER_IN_LOG) {
      Files.writeString(
          directory.resolve("nodes", "region.log"),
          "WARN bad row: " + recorder.getMarker().getText());
    }
    watcher.finish();
    return History.read(directory.resolve("history"));
  }

  @Override
  public void close() throws IOException, SQLException {
    watcher.close();
    replicas.forEach(MockReplica::close);
    for (MockSite site : sitesByRegion.values().stream().flatMap(List::stream).toList()) {
      site.close();
    }
    recorder.close();
  }

  private void runRound(MockRound round) throws Exception {
    Scenario scenario = round.scenario();
    Map<String, List<Draft>> listed = collectDrafts(round);
    List<Draft> firstRegion = listed.get("region-0");
    switch (scenario) {
      case LOST_RECEIPT -> firstRegion.removeLast();
      case LISTED_TWICE -> firstRegion.add(firstRegion.getFirst());
      case LATE_UPDATE_LISTED -> firstRegion.add(previousDraft);
      case LOST_REGION -> {
        listed.remove("region-1");
        recordFault("kill", getReplicaIds("region-1").subList(0, 1));
      }
      case NATIONAL_TIER_ISOLATED -> {
        listed.remove("region-1");
        recordFault("isolate", replicas.stream().map(mock -> mock.replica.id()).toList());
      }
      case REGION_ISOLATED -> {
        listed.remove("region-1");
        recordFault("isolate", getReplicaIds("region-1"));
      }
      case REGION_REFUSED_WITH_SEVEN_RECEIPTS -> listed.remove("region-1");
      case UPLOAD_RESTARTED_AFTER_REGION_WIPED ->
          recordFault("wipe", getReplicaIds("region-0").subList(0, 2));
      case INVENTED_HEADER -> {
        Header header =
            Header.newBuilder()
                .setSiteId("ghost")
                .setRound(2)
                .setSpecHash(round.getSpecHash())
                .build();
        Signed signed = Signed.newBuilder().setBody(header.toByteString()).build();
        firstRegion.add(
            new Draft(signed, new int[Release.getLength(MockRound.DIMENSION)], ByteString.EMPTY));
      }
      default -> {}
    }
    listed.forEach((region, drafts) -> deliverSummary(round, region, drafts));
    if (scenario == Scenario.SEVEN_SITE_SUMMARY) {
      deliverSummary(round, "region-1", listed.get("region-1").subList(0, 7));
    } else if (scenario == Scenario.SUMMARIES_THAT_DIFFER_BY_ONE_SITE) {
      deliverSummary(round, "region-0", firstRegion.subList(0, 8));
    }
    Manifest manifest = createManifest(round, listed);
    unmask(manifest, scenario == Scenario.FOUR_APPROVALS ? 4 : 5);
    if (scenario == Scenario.SECOND_MANIFEST) {
      Manifest.Builder second = manifest.toBuilder();
      second.getRegionsBuilder(0).removeHeaders(0);
      unmask(second.build(), 5);
    }
    List<Draft> summed = new ArrayList<>(listed.values().stream().flatMap(List::stream).toList());
    switch (scenario) {
      case DOUBLE_COUNT -> summed.add(summed.getFirst());
      case LATE_UPDATE_ADDED -> summed.add(previousDraft);
      default -> {}
    }
    int[] aggregate = sumReleases(summed);
    aggregate[aggregate.length - 1] += scenario == Scenario.AGGREGATE_OFF_BY_ONE ? 1 : 0;
    publishVersion(round, manifest, aggregate);
    previousDraft = firstRegion.getLast();
  }

  /** The scenario's site behaviour applies to the first site only. */
  private Map<String, List<Draft>> collectDrafts(MockRound round) throws Exception {
    Map<String, List<Draft>> draftsByRegion = new TreeMap<>();
    MockRound siteRound = round;
    for (String region : sitesByRegion.keySet()) {
      List<MockSite> sites = new ArrayList<>(sitesByRegion.get(region));
      if (round.scenario()
          == (region.equals("region-0")
              ? Scenario.LATE_UPDATE_LISTED
              : Scenario.REGION_REFUSED_WITH_SEVEN_RECEIPTS)) {
        sites.removeLast().record(round);
      }
      draftsByRegion.put(region, new ArrayList<>());
      for (MockSite site : sites) {
        draftsByRegion.get(region).add(site.contribute(siteRound));
        siteRound = new MockRound(round.number(), Scenario.NO_FAULT, round.quantizationStep());
      }
    }
    return draftsByRegion;
  }

  private void deliverSummary(MockRound round, String region, List<Draft> drafts) {
    var national = new ServerObserver(recorder, "national-0", true, () -> region);
    Offer offer =
        Offer.newBuilder().setRound(round.number()).addAllHeaders(getHeaders(drafts)).build();
    MockCalls.runServerCall(
        national,
        AggregatorGrpc.getReserveMethod(),
        List.of(offer),
        Reservation.getDefaultInstance());
    int[] sum = sumReleases(drafts);
    ByteString payload =
        round.scenario() == Scenario.UNMASKED_SUMMARY
            ? round.pack(sum, MockRound.SUMMARY_PACKING)
            : round.packMasked(sum, region, MockRound.SUMMARY_PACKING);
    Receipt receipt = Receipt.newBuilder().setRound(round.number()).setChildId(region).build();
    MockCalls.runServerCall(
        national, AggregatorGrpc.getUploadMethod(), round.createChunks(payload, 0), receipt);
  }

  private void unmask(Manifest manifest, int approvalCount) {
    var holder = new ServerObserver(recorder, "keyholder-0", false, () -> "national");
    var approve = ApproveRequest.newBuilder().setManifest(manifest.toByteString()).build();
    MockCalls.runServerCall(
        holder, KeyHolderGrpc.getApproveMethod(), List.of(approve), Signed.getDefaultInstance());
    ByteString hash = createRef(manifest.toByteString()).getHash();
    var request = UnmaskRequest.newBuilder().setManifestHash(hash);
    for (int index = 0; index < approvalCount; index++) {
      Approval approval =
          Approval.newBuilder().setHolderId("keyholder-" + index).setManifestHash(hash).build();
      request.getApprovalsBuilder().addApprovalsBuilder().setBody(approval.toByteString());
    }
    MockCalls.runServerCall(
        holder,
        KeyHolderGrpc.getUnmaskMethod(),
        List.of(request.build()),
        ShareSum.getDefaultInstance());
  }

  private void certifyRecord(MockRound round, ByteString record) {
    Scenario scenario = round.scenario();
    if (scenario != Scenario.SERVED_WITHOUT_REGIONAL_COPY) {
      MockCalls.runServerCall(
          new ServerObserver(recorder, "region-0-replica-0", false, () -> "national"),
          CopiesGrpc.getCopyVersionMethod(),
          List.of(CopyVersionRequest.newBuilder().setRecord(record).build()),
          CopyVersionReply.getDefaultInstance());
    }
    Checkpoint.Builder checkpoint =
        Checkpoint.newBuilder()
            .setEpoch(1)
            .setRecordCount(round.number() + 1)
            .setRecordHash(createRef(record).getHash());
    if (scenario == Scenario.HOLDER_IGNORES_LATER_EPOCH) {
      ByteString report =
          HolderReport.newBuilder().setEpoch(2).setIsGrant(true).build().toByteString();
      MockCalls.runServerCall(
          observeHolder(0),
          CheckpointsGrpc.getClaimEpochMethod(),
          List.of(ClaimRequest.getDefaultInstance()),
          HolderReply.newBuilder().setReport(Signed.newBuilder().setBody(report)).build());
    } else if (scenario == Scenario.HOLDER_SIGNS_TWO_RECORDS) {
      signCheckpoint(0, checkpoint.clone().setRecordHash(ByteString.copyFromUtf8("rival")));
    }
    for (int index = scenario == Scenario.CERTIFICATE_AT_FOUR_HOLDERS ? 1 : 0; index < 5; index++) {
      checkpoint.setEpoch(scenario == Scenario.CERTIFICATES_OF_TWO_EPOCHS && index > 2 ? 2 : 1);
      signCheckpoint(index, checkpoint);
      var request = CertificateRequest.newBuilder();
      request.getCertificateBuilder().setCheckpoint(checkpoint.build().toByteString());
      MockCalls.runServerCall(
          observeHolder(index),
          CheckpointsGrpc.getStoreCertificateMethod(),
          List.of(request.build()),
          VOTE);
    }
  }

  private void signCheckpoint(int holderIndex, Checkpoint.Builder checkpoint) {
    Proposal proposal =
        Proposal.newBuilder().setCheckpoint(checkpoint.build().toByteString()).build();
    MockCalls.runServerCall(
        observeHolder(holderIndex),
        CheckpointsGrpc.getSignCheckpointMethod(),
        List.of(proposal),
        VOTE);
  }

  private ServerObserver observeHolder(int index) {
    return new ServerObserver(recorder, "keyholder-" + index, false, () -> "national");
  }

  private void publishVersion(MockRound round, Manifest manifest, int[] aggregate)
      throws Exception {
    Scenario scenario = round.scenario();
    ByteString.Output aggregateFile = ByteString.newOutput();
    Safetensors.writeInts(aggregateFile, "aggregate", aggregate);
    ByteString weights = ByteString.copyFromUtf8("weights " + round.number());
    Map<String, ByteString> artifacts =
        Map.of(
            "weights",
            weights,
            "aggregate",
            aggregateFile.toByteString(),
            "manifest",
            manifest.toByteString());
    List<Signed> headers =
        manifest.getRegionsList().stream()
            .flatMap(region -> region.getHeadersList().stream())
            .toList();
    Version.Builder version =
        Version.newBuilder()
            .setNumber(round.number())
            .setRound(round.number())
            .setPreviousHash(scenario == Scenario.BROKEN_CHAIN ? ByteString.EMPTY : previousHash)
            .setWeights(createRef(weights))
            .setAggregate(createRef(aggregateFile.toByteString()))
            .setManifest(createRef(manifest.toByteString()))
            .setSiteCount(headers.size() + (scenario == Scenario.WRONG_SITE_COUNT ? 1 : 0));
    ByteString record =
        (scenario == Scenario.CHECKPOINT_ON_ONE_DISK ? addCheckpoint(version) : version)
            .build()
            .toByteString();
    previousHash = createRef(record).getHash();
    certifyRecord(round, record);
    ByteString description = describeVersion(round.number(), record, artifacts, headers);
    for (MockReplica replica : replicas) {
      artifacts.forEach((name, bytes) -> replica.responses.put(round.number() + "/" + name, bytes));
      replica.responses.put(round.number() + "/record", record);
      replica.responses.put(Long.toString(round.number()), description);
      replica.responses.put("latest", description);
    }
    MockReplica first = replicas.get(0);
    MockReplica second = replicas.get(1);
    first.store(artifacts.values());
    switch (scenario) {
      case VERSION_ON_ONE_DISK, VERSION_REPLICATED_AFTER_READ, VERSION_ON_ONE_DISK_BEFORE_WIPE -> {}
      case VERSION_ON_ONE_DISK_WITH_OTHER_FILE_CORRUPTED -> recordCorruption(second, record);
      case ONE_COPY_LEFT_AFTER_WIPE, WIPED_REPLICA_NOT_REBUILT ->
          recordFault("wipe", List.of(second.replica.id()));
      default -> second.store(artifacts.values());
    }
    watcher.readLatest("reader-0", first.replica);
    switch (scenario) {
      case VERSION_ON_ONE_DISK_BEFORE_WIPE -> {
        recordFault("wipe", List.of(second.replica.id()));
        second.store(artifacts.values());
      }
      case VERSION_REPLICATED_AFTER_READ, ONE_COPY_LEFT_AFTER_WIPE ->
          second.store(artifacts.values());
      case STALE_READ -> second.responses.put("latest", second.responses.get("1"));
      case VERSION_FORKED ->
          second.responses.put("latest", describeVersion(2, weights, artifacts, headers));
      case WRONG_WEIGHTS_SERVED -> first.responses.put("2/weights", record);
      case DIFFERENT_FILE_CORRUPTED_ON_EACH_DISK,
          SCATTERED_COPIES_WITHOUT_FAULT,
          SCATTERED_WITH_ONE_COPY_OF_A_FILE ->
          scatterCopies(scenario, List.copyOf(artifacts.values()));
      case VERSION_CORRUPTED_EVERYWHERE -> {
        Files.write(first.getFile(weights), new byte[weights.size()]);
        Files.write(second.getFile(weights), new byte[weights.size()]);
      }
      default -> {}
    }
    watcher.readLatest("reader-0", second.replica);
  }

  /** Leaves no replica with all three files intact. */
  private void scatterCopies(Scenario scenario, List<ByteString> files) throws IOException {
    replicas.getLast().store(files);
    for (int index = 0; index < replicas.size(); index++) {
      ByteString file =
          files.get(scenario == Scenario.SCATTERED_WITH_ONE_COPY_OF_A_FILE ? index / 2 : index);
      Files.write(replicas.get(index).getFile(file), new byte[file.size()]);
      if (scenario != Scenario.SCATTERED_COPIES_WITHOUT_FAULT) {
        recordCorruption(replicas.get(index), file);
      }
    }
  }

  private void recordCorruption(MockReplica mock, ByteString file) throws IOException {
    recordFault("corrupt", List.of(mock.replica.id()));
    recorder.append(new FileCorrupted(mock.replica.id(), mock.getFile(file).toFile().getName()));
  }

  /** With an aggregate of 256 MiB, every second version is a checkpoint. */
  private Version.Builder addCheckpoint(Version.Builder version) throws IOException {
    ByteString optimizerState = ByteString.copyFromUtf8("optimizer state");
    replicas.getFirst().store(List.of(optimizerState));
    version.getAggregateBuilder().setSize(256 << 20);
    return version
        .setPackedAggregate(version.getWeights())
        .setOptimizerState(createRef(optimizerState));
  }

  private static ByteString describeVersion(
      long number, ByteString record, Map<String, ByteString> artifacts, List<Signed> headers) {
    var json = History.MAPPER.createObjectNode();
    json.put("version", number).put("round", number).put("hash", Documents.computeHash(record));
    artifacts.forEach(
        (name, bytes) ->
            json.withObjectProperty("artifacts")
                .putObject(name)
                .put("sha256", Documents.computeHash(bytes))
                .put("size", bytes.size()));
    headers.forEach(
        header ->
            json.withArrayProperty("contributions")
                .addObject()
                .put("header_sha256", Documents.computeHash(header.getBody())));
    return ByteString.copyFromUtf8(json.toString());
  }

  private void recordFault(String action, List<String> nodes) {
    recorder.append(new FaultStarted(2, action, nodes));
    recorder.append(new FaultEnded(2, action, nodes));
  }

  private static Manifest createManifest(MockRound round, Map<String, List<Draft>> listed) {
    Manifest.Builder manifest = Manifest.newBuilder().setSpec(round.getSpec().toByteString());
    listed.forEach(
        (region, drafts) ->
            manifest.addRegionsBuilder().setRegionId(region).addAllHeaders(getHeaders(drafts)));
    return manifest.build();
  }

  private static List<Signed> getHeaders(List<Draft> drafts) {
    return drafts.stream().map(Draft::header).toList();
  }

  private static int[] sumReleases(List<Draft> drafts) {
    int[] sum = new int[Release.getLength(MockRound.DIMENSION)];
    drafts.forEach(draft -> Arrays.setAll(sum, index -> sum[index] + draft.release()[index]));
    return sum;
  }

  private static List<String> getReplicaIds(String region) {
    return IntStream.range(0, 3).mapToObj(index -> region + "-replica-" + index).toList();
  }
}
