package org.nareva.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.derivation.SuppliedModel;
import org.nareva.masking.Segment;
import org.nareva.records.EncodedRecords;
import org.nareva.tensors.SegmentPool;
import org.nareva.transport.EventLoops;
import picocli.CommandLine.ExitCode;

/**
 * The JVM options of every node, whether {@code up}, {@code bench} or {@code bin/nareva} starts it.
 *
 * <p>Over a hundred such processes may share a machine, so each starts with a small heap and few
 * threads. The heap limit is an upper bound, not a reservation.
 * journal/performance/regional-cost.md has the gain of each option.
 */
public final class JvmCommand {
  private static final long MIB = 1 << 20;
  public static final long NATIONAL_BASE_HEAP_SIZE = 512 * MIB;
  private static final int REGIONAL_CARRIER_COUNT = 4;
  private static final int MAX_NATIONAL_CARRIER_COUNT = 8;
  private static final int NODES_PER_IO_THREAD = 50;
  private static final int SHARED_CARRIER_COUNT = 3;

  /** A thread encrypts or hashes about 0.7 GB/s, so a large model's streams each get their own. */
  private static final int VALUES_PER_IO_THREAD = 12_000_000;

  private static final int MAX_PARALLEL_STREAMS = 8;
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  /** The {@link ClassArchive} is created with the same modules. Netty reflects on java.nio. */
  static final List<String> MODULE_OPTIONS =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow");

  /** glibc otherwise keeps a round's freed buffers resident until the next round. */
  private static final String TRIM_NATIVE_HEAP = "-XX:TrimNativeHeapInterval=20000";

  /**
   * The JVM's own timers otherwise wake a node 5 times a second. See
   * journal/performance/idle-cost.md.
   */
  private static final List<String> IDLE_OPTIONS =
      List.of(
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:AsyncDeflationInterval=30000",
          "-XX:ServiceThreadCleanupInterval=30000");

  /** Chunks of 8 MiB. gRPC's 2 MiB chunks are freed and zeroed again many times a second. */
  private static final String LARGE_NETTY_CHUNKS =
      "-Dio.grpc.netty.shaded.io.netty.allocator.maxOrder=10";

  private static final long LARGE_HEAP_SIZE = 1024 * MIB;

  /**
   * A heap's limit is for vectors or records that most nodes never have. G1 would grow toward it to
   * collect less often, and fault in new pages for garbage. See
   * journal/performance/national-total.md.
   */
  private static final List<String> ON_DEMAND_HEAP_OPTIONS =
      List.of(
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:G1ExpandByPercentOfAvailable=0",
          "-XX:G1HeapRegionSize=2m");

  // Heap bytes for each distinct feature in training, with a third for the young generation.
  private static final int NEWTON_FEATURE_SIZE = 150;
  private static final int LBFGS_FEATURE_SIZE = 450;
  private static final int PATIENT_FEATURE_SIZE = 90;

  /** The sites that a regional replica's smallest heap covers. */
  private static final int BASE_HEAP_SITE_COUNT = 256;

  /** An idle connection takes 19 kB. The rest is for a round, and for sites that join later. */
  private static final long REGIONAL_HEAP_SIZE_PER_SITE = 48 << 10;

  private JvmCommand() {}

  /** Prints the options for {@code bin/nareva}, one on each line. */
  public static void main(String[] arguments) {
    try {
      findOptions(arguments).forEach(System.out::println);
    } catch (IllegalStateException e) {
      System.err.println("nareva: " + e.getMessage());
      System.exit(ExitCode.USAGE);
    }
  }

  /**
   * Returns the options for a node command with {@code arguments}, or none if they name no valid
   * node, which that command then reports.
   */
  public static List<String> findOptions(String... arguments) {
    List<Path> paths = Stream.of(arguments).skip(1).map(Path::of).filter(Files::exists).toList();
    if (paths.isEmpty()) {
      return List.of();
    }
    try {
      NodeConfig config = NodeConfig.load(paths.getFirst());
      Settings settings = config.getRoster().getSettings();
      if (config.getSelf().role() == Role.REGION) {
        long heapSize =
            computeHeapSize(Role.REGION, settings, paths.size())
                + paths.size() * computeSiteHeapSize(config);
        return createOptionsWithHeap(Role.REGION, settings.dimension(), paths.size(), heapSize);
      }
      return paths.size() == 1 && config.getTrainer().isPresent()
          ? createOptionsWithHeap(
              Role.SITE, settings.dimension(), 1, computeStreamingHeapSize(settings.unit(), 1))
          : createOptions(config.getSelf().role(), settings, paths.size());
    } catch (ConfigException _) {
      return List.of();
    }
  }

  /**
   * Returns the mutable command line of a child JVM that has this JVM's runtime and class path.
   * Further JVM options can be inserted at index 1.
   *
   * @param nodeCount the nodes of {@code role} that the process hosts
   */
  public static List<String> create(
      Role role, int dimension, int nodeCount, Class<?> mainClass, List<String> arguments) {
    return createCommand(createOptions(role, dimension, nodeCount), mainClass, arguments);
  }

  public static List<String> createCommand(
      List<String> options, Class<?> mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(CompilerWorkaround.JVM_OPTIONS);
    command.addAll(options);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    command.addAll(arguments);
    return command;
  }

  public static List<String> createOptions(Role role, Settings settings, int nodeCount) {
    return createOptionsWithHeap(
        role, settings.dimension(), nodeCount, computeHeapSize(role, settings, nodeCount));
  }

  /** For a federation without CSV records. */
  static List<String> createOptions(Role role, int dimension, int nodeCount) {
    return createOptionsWithHeap(
        role, dimension, nodeCount, computeHeapSize(role, dimension, nodeCount));
  }

  private static List<String> createOptionsWithHeap(
      Role role, int dimension, int nodeCount, long heapSize) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    // A thread that serves several sites finds work without a wake-up more often.
    int sharedThreadCount = Math.ceilDiv(nodeCount, NODES_PER_IO_THREAD);
    int streamCount =
        Math.min(
            dimension / VALUES_PER_IO_THREAD,
            role.isAggregator() ? MAX_PARALLEL_STREAMS : Math.min(nodeCount, MAX_PARALLEL_STREAMS));
    if (role == Role.NATIONAL && dimension > Segment.LENGTH) {
      streamCount = MAX_PARALLEL_STREAMS; // Most regions send their summaries at once.
    }
    int ioThreadCount = Math.min(Math.max(sharedThreadCount, streamCount), coreCount / 2);
    int eventLoopCount = Math.max(role.isAggregator() ? 2 : 1, ioThreadCount);
    List<String> options = new ArrayList<>(MODULE_OPTIONS);
    options.add("-XX:+ExitOnOutOfMemoryError");
    options.addAll(IDLE_OPTIONS);
    options.addAll(ClassArchive.findOptions());
    options.addAll(createCollectorOptions(role, nodeCount));
    if (role == Role.NATIONAL && heapSize > LARGE_HEAP_SIZE) {
      options.addAll(ON_DEMAND_HEAP_OPTIONS);
    }
    // Loading classes would otherwise cause full collections.
    options.add("-XX:MetaspaceSize=128m");
    // In a smaller heap, a round's segments and vectors start one marking after another.
    long initialHeapMib = role == Role.NATIONAL && dimension > Segment.LENGTH ? 256 : 48;
    options.addAll(
        fitMemoryLimits(role, heapSize / MIB, nodeCount, eventLoopCount)
            .createOptions(initialHeapMib));
    options.add("-D" + EventLoops.THREAD_COUNT_PROPERTY + "=" + eventLoopCount);
    // Netty's default is two arenas for each core, and short-lived threads end up using them all.
    options.add("-Dio.grpc.netty.shaded.io.netty.allocator.numDirectArenas=" + eventLoopCount);
    options.add("-Dio.grpc.netty.shaded.io.netty.allocator.numHeapArenas=1");
    // Lets Netty allocate a chunk without zeroing it, so that only its used pages are resident.
    options.add("-Dio.grpc.netty.shaded.io.netty.tryReflectionSetAccessible=true");
    // Leak detection records a stack trace for one buffer in 128.
    options.add("-Dio.grpc.netty.shaded.io.netty.leakDetection.level=disabled");
    options.addAll(
        switch (role) {
          case REGION ->
              createRegionalOptions(
                  Math.min(coreCount, Math.max(REGIONAL_CARRIER_COUNT, streamCount)));
          case NATIONAL -> createNationalOptions(Math.min(coreCount, MAX_NATIONAL_CARRIER_COUNT));
          case SITE -> createSiteOptions(nodeCount, ioThreadCount, CompilerOptions.createForSite());
          case KEY_HOLDER ->
              createSiteOptions(nodeCount, ioThreadCount, CompilerOptions.createWithoutProfiles());
          case OPERATOR -> List.of();
        });
    return options;
  }

  private static MemoryLimits fitMemoryLimits(
      Role role, long heapMib, int nodeCount, int eventLoopCount) {
    long memoryMib = MemoryLimits.readMemoryMib();
    MemoryLimits limits =
        new MemoryLimits(heapMib, 1024 + 4L * nodeCount).fitInto(memoryMib, role, eventLoopCount);
    if (limits.heapMib() < heapMib) {
      System.err.printf(
          "nareva: %d MiB of memory allow a heap of %d MiB; the largest inputs need %d MiB%n",
          memoryMib, limits.heapMib(), heapMib);
    }
    return limits;
  }

  private static List<String> createCollectorOptions(Role role, int nodeCount) {
    if (nodeCount > 1) {
      // A serial collection would stop every node of a shared process while one core does the work.
      // Further threads mostly wait for each other, and spin while they do.
      return List.of("-XX:+UseG1GC", "-XX:ParallelGCThreads=2", "-XX:-G1UseConcRefinement");
    }
    if (role != Role.NATIONAL) {
      return List.of("-XX:+UseSerialGC", "-XX:CICompilerCount=2");
    }
    // The serial collector fills the heap to its limit, which is sized for the largest roster. G1
    // frees a round's vectors at its next collection. journal/performance/round-time.md has the
    // gain.
    return List.of(
        "-XX:+UseG1GC",
        "-XX:CICompilerCount=2",
        "-XX:ParallelGCThreads=2",
        "-XX:-G1UseConcRefinement", // Its thread wakes up to 20 times a second.
        "-XX:-ClassUnloadingWithConcurrentMark", // It pauses every marking for 25 ms.
        "-XX:MaxNewSize=32m",
        "-XX:GCTimeRatio=4");
  }

  private static List<String> createRegionalOptions(int carrierCount) {
    List<String> options = new ArrayList<>();
    // The serial collector otherwise gives a third of the heap limit to short-lived objects.
    options.add("-Xmn16m");
    options.add(createCarrierOption(carrierCount));
    if (IS_LINUX) {
      options.add("-XX:+UseTransparentHugePages");
      options.add(TRIM_NATIVE_HEAP);
    }
    options.add(LARGE_NETTY_CHUNKS);
    options.addAll(CompilerOptions.createWithoutProfiles());
    return options;
  }

  private static List<String> createNationalOptions(int carrierCount) {
    List<String> options = new ArrayList<>();
    options.add(createCarrierOption(carrierCount));
    if (IS_LINUX) {
      options.add(TRIM_NATIVE_HEAP);
    }
    options.add(LARGE_NETTY_CHUNKS);
    options.addAll(CompilerOptions.createForNationalTier());
    return options;
  }

  /** journal/performance/site-cost.md has the gain. */
  private static List<String> createSiteOptions(
      int siteCount, int ioThreadCount, List<String> compilerOptions) {
    List<String> options = new ArrayList<>();
    if (siteCount == 1) {
      // The serial collector otherwise gives a third of the heap to short-lived objects.
      options.add("-Xmn24m");
    } else {
      // G1 otherwise marks a small heap all the time, and fills a large one with garbage.
      options.addAll(List.of("-Xms160m", "-XX:MaxNewSize=96m"));
      options.addAll(ON_DEMAND_HEAP_OPTIONS);
      // Such a heap is 60% full of model arrays, which is no reason to mark it.
      options.addAll(List.of("-XX:-G1UseAdaptiveIHOP", "-XX:InitiatingHeapOccupancyPercent=70"));
      options.add(createCarrierOption(Math.max(SHARED_CARRIER_COUNT, ioThreadCount)));
      options.add("-XX:CICompilerCount=2");
    }
    if (IS_LINUX) {
      options.add("-XX:+UseTransparentHugePages");
      options.add("-XX:TrimNativeHeapInterval=60000");
    }
    options.addAll(compilerOptions);
    return options;
  }

  /** Few carrier threads are cheaper, because an idle one scans every queue before it parks. */
  private static String createCarrierOption(int carrierCount) {
    return "-Djdk.virtualThreadScheduler.parallelism=" + carrierCount;
  }

  /** A site holds vectors only while it computes, which at most one site for each core does. */
  private static int countBusyNodes(int nodeCount) {
    return Math.min(nodeCount, Runtime.getRuntime().availableProcessors());
  }

  /** Returns a regional replica's heap for the sites that it may serve, also as a standby. */
  private static long computeSiteHeapSize(NodeConfig replica) {
    Roster roster = replica.getRoster();
    int siteCount =
        roster.getRegionIds().stream()
            .filter(regionId -> roster.isHost(replica.getSelf(), regionId))
            .mapToInt(regionId -> roster.getSites(regionId).size())
            .sum();
    return Math.max(0, siteCount - BASE_HEAP_SITE_COUNT) * REGIONAL_HEAP_SIZE_PER_SITE;
  }

  /** Returns the heap of sites with own trainers, whose vectors stay in files at any dimension. */
  public static long computeStreamingHeapSize(PrivacyUnit unit, int siteCount) {
    long threadSize = unit == PrivacyUnit.PATIENT ? 24 * MIB : 2 * MIB;
    return (224 + 2L * siteCount) * MIB + SegmentPool.THREAD_COUNT * threadSize;
  }

  /** Allows the largest accepted CSV file for each busy site, and for one reload beside them. */
  public static long computeHeapSize(Role role, Settings settings, int nodeCount) {
    long heapSize = computeHeapSize(role, settings.dimension(), nodeCount);
    if (role == Role.NATIONAL
        && settings.initialModelSha256() != null
        && SuppliedModel.usesDeltas(settings)) {
      return nodeCount * NATIONAL_BASE_HEAP_SIZE; // Every vector is in a file.
    }
    if (role == Role.NATIONAL && settings.unit() == PrivacyUnit.PATIENT) {
      // The Nesterov state has 3 further vectors. The round, its cache store and a replay hold one.
      return heapSize + nodeCount * 3L * 3 * Float.BYTES * settings.dimension();
    }
    if (role != Role.SITE || settings.records() == null) {
      return heapSize;
    }
    if (settings.unit() == PrivacyUnit.PATIENT) {
      // No file is rejected for its feature count.
      return heapSize
          + (countBusyNodes(nodeCount) + 1L) * settings.dimension() * PATIENT_FEATURE_SIZE;
    }
    long featureCount = Math.min(settings.dimension(), EncodedRecords.MAX_FEATURE_COUNT);
    int featureSize =
        settings.training().localEpochs() == 1 ? NEWTON_FEATURE_SIZE : LBFGS_FEATURE_SIZE;
    return heapSize + (countBusyNodes(nodeCount) + 1) * featureCount * featureSize;
  }

  private static long computeHeapSize(Role role, int dimension, int nodeCount) {
    long vectorSize = (long) Integer.BYTES * dimension;
    return switch (role) {
      case SITE -> (160 + 2L * nodeCount) * MIB + countBusyNodes(nodeCount) * 13L * vectorSize;
      // Only the checksums of unfinished uploads and the fingerprint grow with the dimension.
      case REGION -> nodeCount * (104 * MIB + dimension / 4);
      case NATIONAL, OPERATOR -> nodeCount * (NATIONAL_BASE_HEAP_SIZE + 16 * vectorSize);
      case KEY_HOLDER -> nodeCount * 512L * MIB;
    };
  }
}
