package org.nareva.aggregator.state;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.nareva.aggregator.AggregatorOptions;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.signing.SignatureFile;
import org.nareva.aggregator.v1.BatchResult;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.CopyCommand;
import org.nareva.aggregator.v1.FileList;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Open;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.ServedPrefix;
import org.nareva.client.Blobs;
import org.nareva.config.FederationDirectory;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.TaskPosition;
import org.nareva.protocol.v1.Version;
import org.nareva.replication.consensus.RaftSettings;
import org.nareva.storage.DurableFiles;
import org.nareva.transport.RosterService;
import org.nareva.transport.RpcServer;

/**
 * Appends versions to a stopped, paused federation whose last round saved one. It commits the
 * commands of rounds and copies through each group's own replicas, without sites. A generated
 * record has the size and the files of a real one, but those files are a few bytes, so its weights
 * cannot be derived. The last record republishes version 0, from which training continues.
 */
public final class HistoryGenerator {
  private static final int BATCH_VERSION_COUNT = 32;
  private static final int PARALLEL_REGION_COUNT = 6;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final FederationDirectory federation;
  private final NodeConfig operator;
  private final List<NodeConfig> nationalConfigs;
  private final List<Command> batch = new ArrayList<>();

  /** The national state after {@link #batch}. */
  private GroupState state = GroupTransitions.INITIAL_STATE;

  private HistoryGenerator(FederationDirectory federation) {
    this.federation = federation;
    operator = federation.loadOperator();
    nationalConfigs = loadReplicas(Roster.NATIONAL_GROUP);
  }

  /** The arguments are the federation's directory and the counts of {@link #appendVersions}. */
  public static void main(String[] arguments) throws Exception {
    appendVersions(
        new FederationDirectory(Path.of(arguments[0])),
        Integer.parseInt(arguments[1]),
        Integer.parseInt(arguments[2]));
    System.exit(0);
  }

  /**
   * Appends {@code roundCount} rounds. Of these, {@code taskCount} are each of a new task, which
   * copies the federation's newest one.
   */
  public static void appendVersions(FederationDirectory federation, int roundCount, int taskCount)
      throws Exception {
    var generator = new HistoryGenerator(federation);
    int firstNumber;
    try (var _ =
            startRosterServers(
                Lists.transform(
                    generator.operator.getRoster().getKeyHolders(),
                    holder -> federation.loadNode(holder.id())));
        var national = new Group(generator.nationalConfigs)) {
      generator.state = national.awaitLeader().readLinearizable();
      firstNumber = Chains.countVersions(generator.state);
      generator.saveVersions(national, roundCount, taskCount);
    }
    IntStream.range(firstNumber, Chains.countVersions(generator.state))
        .parallel()
        .forEach(generator::storeSignatures);
    try (var _ = startRosterServers(generator.nationalConfigs);
        var threads = Executors.newFixedThreadPool(PARALLEL_REGION_COUNT)) {
      List<Callable<String>> copies =
          Lists.transform(
              generator.operator.getRoster().getRegionIds(),
              regionId ->
                  () -> {
                    var copier = new HistoryGenerator(federation);
                    copier.state = generator.state;
                    try (var region = new Group(copier.loadReplicas(regionId))) {
                      copier.copyVersions(region, regionId, firstNumber);
                    }
                    return regionId;
                  });
      for (Future<String> copy : threads.invokeAll(copies)) {
        var _ = copy.get();
      }
    }
  }

  /** A whole group starts only once the tier above has answered with its roster. */
  private static Closer startRosterServers(List<NodeConfig> configs) throws IOException {
    Closer servers = Closer.create();
    for (NodeConfig config : configs) {
      var service = new RosterService(config.getRosters(), DurableFiles::write, () -> {});
      servers.register(RpcServer.start(config, List.of(service), List.of())::close);
    }
    return servers;
  }

  private void saveVersions(Group national, int roundCount, int taskCount) throws Exception {
    Version realVersion = Tasks.getIndex(state).getLatestVersion(Task.FIRST_ID);
    TaskIndex.Entry template = Tasks.getIndex(state).listTasks().getLast();
    setPaused(false);
    for (int index = 0; index < roundCount; index++) {
      boolean isOfNewTask =
          index < taskCount * (roundCount / Math.max(1, taskCount))
              && index % (roundCount / taskCount) == 0;
      saveRound(national, isOfNewTask ? addTask(template) : Task.FIRST_ID, realVersion);
      if (index % BATCH_VERSION_COUNT == 0) {
        commitServed(national);
      }
    }
    publishVersion(
        Rounds.parseVersion(Chains.getVersion(state, 0)).toBuilder()
            .setOrigin(Version.Origin.REPUBLISHED));
    setPaused(true);
    commitServed(national);
    national.fillLog(Commands.forRound(0).setStartTerm(Commands.MARKER).build());
  }

  private String addTask(TaskIndex.Entry template) {
    String id = "generated-" + Chains.countVersions(state);
    Signed definition = Tasks.getIndex(state).readDefinition(template.id());
    Roster roster = operator.getRoster().selectTask(definition);
    Task task =
        Task.sign(
            operator,
            id,
            roster.getTaskKind(),
            roster.getSettings(),
            Task.parse(definition).getParameters(),
            OpeningPolicy.getPreviousRound(state) + 1);
    publishVersion(
        Rounds.parseVersion(Chains.getVersion(state, template.numbers().getFirst())).toBuilder()
            .setTask(TaskPosition.newBuilder().setId(id).setDefinition(task.signed())));
    return id;
  }

  private void publishVersion(Version.Builder version) {
    version.setRequestId(ByteString.copyFromUtf8("%016d".formatted(Chains.countVersions(state))));
    ByteString record = Tasks.getIndex(state).appendVersion(version).build().toByteString();
    addCommand(Commands.forRound(0).setPublishModel(record));
  }

  private void saveRound(Group national, String taskId, Version template) throws IOException {
    long round = OpeningPolicy.getPreviousRound(state) + 1;
    Open.Builder open =
        Open.newBuilder()
            .setRosterVersion(Rosters.getLast(state).getVersion())
            .setModel(Versions.getTrainingModel(Tasks.getIndex(state).getLatestVersion(taskId)))
            .setSpec(Spec.newBuilder().setRound(round).build().toByteString());
    Tasks.createRoundTask(state, taskId).ifPresent(open::setTask);
    addCommand(Commands.forRound(round).setOpen(open));
    addCommand(Commands.createSeal(round).toBuilder());
    Version.Builder version =
        template.toBuilder().setRound(round).setTask(TaskPosition.newBuilder().setId(taskId));
    int number = Chains.countVersions(state);
    for (var field : template.getAllFields().entrySet()) {
      if (field.getValue() instanceof BlobRef file && !file.equals(template.getRoster())) {
        version.setField(
            field.getKey(), createFile(getContent(number, field.getKey().getNumber())));
      }
    }
    ByteString record = Tasks.getIndex(state).appendVersion(version).build().toByteString();
    national.storeFiles(record);
    addCommand(Commands.forRound(round).setSave(record));
  }

  private void commitServed(Group national) throws Exception {
    ServedPrefix.Builder served =
        state.getRecovery().getServed().toBuilder()
            .setEpoch(state.getRecovery().getEpoch())
            .setCount(Chains.countVersions(state));
    served.getHeadBuilder().setVersion(signRecord(Chains.listVersions(state).getLast()));
    addCommand(
        Commands.createRecovery(RecoveryCommand.newBuilder().setSetServed(served)).toBuilder());
    national.commitBatch(batch);
  }

  /** Between rounds, a region also copies the derived files, and removes them later. */
  private void copyVersions(Group region, String regionId, int firstNumber) throws Exception {
    List<String> regionIds = operator.getRoster().getRegionIds();
    int servedCount = (int) region.awaitLeader().readLinearizable().getCopies().getServedCount();
    List<ByteString> chain = Chains.listVersions(state);
    for (List<ByteString> records :
        Lists.partition(chain.subList(servedCount, chain.size()), 4 * BATCH_VERSION_COUNT)) {
      addCopyCommand(
          CopyCommand.newBuilder()
              .setStoreChain(
                  ChainUpdate.newBuilder()
                      .addAllEarlierRecords(records.subList(0, records.size() - 1))
                      .setHead(signRecord(records.getLast()))));
      for (ByteString record : records) {
        Version version = Rounds.parseVersion(record);
        int number = (int) version.getNumber();
        if (number >= firstNumber
            && FileRetention.orderRegions(regionIds, number).indexOf(regionId)
                < FileRetention.COPY_COUNT) {
          List<BlobRef> storedFiles = region.storeFiles(record);
          List<BlobRef> derivedFiles = new ArrayList<>(Derivations.getDerivedModelFiles(version));
          derivedFiles.removeAll(storedFiles);
          for (List<BlobRef> files : List.of(storedFiles, derivedFiles)) {
            files.forEach(file -> addCopyCommand(CopyCommand.newBuilder().setAddFile(file)));
          }
          addCopyCommand(
              CopyCommand.newBuilder()
                  .setRemoveFiles(FileList.newBuilder().addAllFiles(derivedFiles)));
        }
      }
      region.commitBatch(batch);
    }
    region.fillLog(
        Commands.createCopy(CopyCommand.newBuilder().setRemoveFiles(FileList.newBuilder())));
  }

  private void addCopyCommand(CopyCommand.Builder command) {
    batch.add(Commands.createCopy(command));
  }

  private void setPaused(boolean isPaused) {
    addCommand(Commands.forRound(0).setControl(ControlRequest.newBuilder().setSetPaused(isPaused)));
  }

  private void addCommand(Command.Builder command) {
    batch.add(command.setProposedAtMillis(System.currentTimeMillis()).build());
    state =
        Chains.createPages(
            GroupTransitions.apply(Tier.NATIONAL, state, batch.getLast()), ByteBuffer::wrap);
  }

  private void storeSignatures(int number) {
    SignedVersion signed = signRecord(Chains.getVersion(state, number));
    for (NodeConfig config : nationalConfigs) {
      new SignatureFile(config.getDataDirectory()).writeSignatures(signed, operator.getRoster());
    }
  }

  private SignedVersion signRecord(ByteString record) {
    return SignedVersion.newBuilder()
        .setRecord(record)
        .setRosterVersion(operator.getRoster().getVersion())
        .addAllSignatures(
            Lists.transform(
                nationalConfigs, config -> VersionSignatures.sign(config.getIdentity(), record)))
        .build();
  }

  private List<NodeConfig> loadReplicas(String groupId) {
    return operator.getRoster().getReplicas(groupId).stream()
        .map(Member::id)
        .map(federation::loadNode)
        .toList();
  }

  private static ByteString getContent(long number, int fieldNumber) {
    return ByteString.copyFromUtf8("field %d of version %d".formatted(fieldNumber, number));
  }

  private static BlobRef createFile(ByteString content) {
    return BlobRef.newBuilder().setHash(Hashes.compute(content)).setSize(content.size()).build();
  }

  /** The running replicas of one group, without the role that would run rounds. */
  private static final class Group implements AutoCloseable {
    private final List<LocalReplica> replicas = new ArrayList<>();

    Group(List<NodeConfig> configs) throws IOException {
      for (NodeConfig config : configs) {
        replicas.add(new LocalReplica(config, new AggregatorOptions(_ -> {}, List.of())));
      }
    }

    LocalReplica awaitLeader() throws InterruptedException {
      while (true) {
        for (LocalReplica replica : replicas) {
          if (replica.group.isLeader()
              && replicas.stream().allMatch(each -> each.group.isReady())) {
            return replica;
          }
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }

    /** Returns the generated replay files of {@code record}. The replicas share their inodes. */
    List<BlobRef> storeFiles(ByteString record) throws IOException {
      Version version = Rounds.parseVersion(record);
      List<BlobRef> replayFiles = StoredFiles.listReplayFiles(record);
      List<BlobRef> files = new ArrayList<>();
      for (var field : version.getAllFields().keySet()) {
        ByteString content = getContent(version.getNumber(), field.getNumber());
        BlobRef file = createFile(content);
        if (replayFiles.contains(file)) {
          Path first = Files.write(getPath(replicas.getFirst(), file), content.toByteArray());
          for (LocalReplica replica : replicas.subList(1, replicas.size())) {
            Files.createLink(getPath(replica, file), first);
          }
          files.add(file);
        }
      }
      return files;
    }

    /** Commits and clears {@code commands}. */
    void commitBatch(List<Command> commands) throws Exception {
      byte[] entry = Command.newBuilder().addAllBatch(commands).build().toByteArray();
      BatchResult result =
          BatchResult.parseFrom(awaitLeader().group.propose(entry, List.of()).get());
      if (!result.getResultsList().stream().allMatch(ByteString::isEmpty)) {
        throw new IllegalStateException("a generated command was refused: " + result);
      }
      commands.clear();
    }

    /** Forces a snapshot, since a real log has no entries as large as the generated ones. */
    void fillLog(Command emptyCommand) throws Exception {
      LocalReplica leader = awaitLeader();
      for (int count = 0; count < RaftSettings.SNAPSHOT_INTERVAL * 5 / 4; count++) {
        leader.commit(emptyCommand);
      }
      for (LocalReplica replica : replicas) {
        var _ = replica.readLinearizable();
      }
    }

    private static Path getPath(LocalReplica replica, BlobRef file) {
      return replica.config.getDataDirectory().resolve("payloads/" + Blobs.toId(file).toFileName());
    }

    @Override
    public void close() {
      replicas.forEach(LocalReplica::close);
    }
  }
}
