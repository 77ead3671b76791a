package org.nareva.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.nareva.protocol.config.ConfigException;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Role;
import org.nareva.transport.EventLoops;

/**
 * The JVM options of every node, whether {@code up}, {@code bench} or {@code bin/nareva} starts it.
 *
 * <p>Over a hundred such processes may share a machine, so each starts with a small heap and few
 * threads. The heap limit is an upper bound, not a reservation. journal/regional-cost.md has the
 * gain of each option.
 */
public final class JvmCommand {
  private static final long MIB = 1 << 20;
  private static final int MAX_REGIONAL_CARRIER_COUNT = 2;
  private static final int MAX_NATIONAL_CARRIER_COUNT = 8;
  private static final int MAX_SITE_CARRIER_COUNT = 4;
  private static final int NODES_PER_IO_THREAD = 20;
  private static final int DEFAULT_C2_NODE_LIMIT = 80_000;

  /** The classes that loop over a payload's bytes or verify signatures. */
  private static final List<String> REGIONAL_C2_CLASSES =
      List.of(
          "org/nareva/masking/*",
          "jdk/incubator/vector/*",
          "jdk/internal/vm/vector/*",
          "sun/security/provider/*",
          "sun/security/util/math/*",
          "com/sun/crypto/provider/*",
          "java/lang/StringLatin1");

  /** The classes that loop over vectors or records. Elsewhere C2 costs more than it saves. */
  private static final List<String> SITE_C2_CLASSES =
      List.of(
          "org/nareva/masking/*",
          "org/nareva/privacy/*",
          "org/nareva/model/*",
          "org/nareva/bench/node/RandomTrainer",
          "org/nareva/bench/history/SecretFingerprint",
          "de/siegmar/fastcsv/*",
          "java/lang/FdLibm*",
          "java/lang/String*",
          "java/util/regex/*",
          "jdk/internal/math/*",
          "jdk/internal/util/ArraysSupport",
          "sun/security/provider/*",
          "com/sun/crypto/provider/CounterMode",
          "org/bouncycastle/crypto/digests/KeccakDigest",
          "org/bouncycastle/crypto/kems/mlkem/Ntt",
          "org/bouncycastle/math/ec/rfc7748/X25519Field");

  /** Vector API code, which is so slow before C2 that it is cheaper to wait for the compiler. */
  private static final List<String> VECTOR_CLASSES =
      List.of(
          "org/nareva/masking/InverseNtt",
          "org/nareva/masking/Packing",
          "org/nareva/masking/Vectors");

  /** Code that runs once for a message: C2 takes longer to compile it than that saves. */
  private static final List<String> NATIONAL_C1_CLASSES =
      List.of(
          "io/*",
          "com/google/*",
          "java/lang/VirtualThread*",
          "java/lang/invoke/*",
          "java/math/*",
          "java/util/concurrent/*",
          "java/util/stream/*",
          "jdk/internal/classfile/*",
          "kotlin/*",
          "org/apache/*",
          "org/eclipse/*",
          "org/nareva/aggregator/*",
          "org/nareva/protocol/*",
          "org/nareva/replication/*",
          "org/nareva/transport/*",
          "sun/nio/*",
          "tools/*");

  private JvmCommand() {}

  /** Prints the options for {@code bin/nareva}, one on each line. */
  public static void main(String[] arguments) {
    findOptions(arguments).forEach(System.out::println);
  }

  /**
   * Returns the options for a node command with {@code arguments}, or none if they name no valid
   * node, which that command then reports.
   */
  static List<String> findOptions(String... arguments) {
    List<Path> paths = Stream.of(arguments).skip(1).map(Path::of).filter(Files::exists).toList();
    if (paths.isEmpty()) {
      return List.of();
    }
    try {
      NodeConfig config = NodeConfig.load(paths.getFirst());
      int dimension = config.getRoster().getSettings().dimension();
      return createOptions(config.getSelf().role(), dimension, paths.size());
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
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(createOptions(role, dimension, nodeCount));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    command.addAll(arguments);
    return command;
  }

  static List<String> createOptions(Role role, int dimension, int nodeCount) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int busyNodeCount = Math.min(nodeCount, coreCount);
    // A thread that serves several sites finds work without a wake-up more often.
    int ioThreadCount = Math.min(Math.ceilDiv(nodeCount, NODES_PER_IO_THREAD), coreCount / 2);
    int eventLoopCount = Math.max(role.isAggregator() ? 2 : 1, ioThreadCount);
    List<String> options = new ArrayList<>();
    options.add("--add-modules=jdk.incubator.vector");
    options.add("--enable-native-access=ALL-UNNAMED");
    options.add("--sun-misc-unsafe-memory-access=allow");
    options.add("-XX:+ExitOnOutOfMemoryError");
    options.addAll(createCollectorOptions(role, nodeCount));
    options.add("-Xms48m");
    options.add("-Xmx" + computeHeapSize(role, dimension, nodeCount, busyNodeCount) / MIB + "m");
    options.add("-XX:MaxDirectMemorySize=" + (1024 + 4 * nodeCount) + "m");
    options.add("-D" + EventLoops.THREAD_COUNT_PROPERTY + "=" + eventLoopCount);
    // Netty's default is two arenas for each core, and short-lived threads end up using them all.
    options.add("-Dio.grpc.netty.shaded.io.netty.allocator.numDirectArenas=" + eventLoopCount);
    options.add("-Dio.grpc.netty.shaded.io.netty.allocator.numHeapArenas=1");
    // Leak detection records a stack trace for one buffer in 128.
    options.add("-Dio.grpc.netty.shaded.io.netty.leakDetection.level=disabled");
    if (role == Role.REGION) {
      // The serial collector otherwise gives a third of the heap limit to short-lived objects.
      options.add("-Xmn24m");
      // An idle carrier thread scans every queue before it parks, after each chunk of an upload.
      options.add(
          "-Djdk.virtualThreadScheduler.parallelism="
              + Math.min(coreCount, MAX_REGIONAL_CARRIER_COUNT));
      if (System.getProperty("os.name").equals("Linux")) {
        options.add("-XX:+UseTransparentHugePages");
        // glibc otherwise keeps a round's freed buffers resident until the next round.
        options.add("-XX:TrimNativeHeapInterval=2000");
      }
      // Chunks of 8 MiB. gRPC's 2 MiB chunks are freed and zeroed again many times a second.
      options.add("-Dio.grpc.netty.shaded.io.netty.allocator.maxOrder=10");
      options.addAll(restrictC2(REGIONAL_C2_CLASSES));
      options.addAll(disableProfiles());
    } else if (role == Role.NATIONAL) {
      options.addAll(createNationalOptions(coreCount));
    } else if (role == Role.SITE) {
      options.addAll(createSiteOptions(Math.clamp(ioThreadCount, 2, MAX_SITE_CARRIER_COUNT)));
    }
    return options;
  }

  private static List<String> createCollectorOptions(Role role, int nodeCount) {
    if (nodeCount > 1) {
      // A serial collection would stop every node of a shared process while one core does the work.
      return List.of("-XX:+UseG1GC");
    }
    if (role != Role.NATIONAL) {
      return List.of("-XX:+UseSerialGC", "-XX:CICompilerCount=2");
    }
    // The serial collector fills the heap to its limit, which is sized for the largest roster. G1
    // frees a round's vectors at its next collection. journal/round-time.md has the gain.
    return List.of(
        "-XX:+UseG1GC",
        "-XX:CICompilerCount=2",
        "-XX:ParallelGCThreads=2",
        "-XX:MaxNewSize=32m",
        "-XX:GCTimeRatio=4");
  }

  private static List<String> createNationalOptions(int coreCount) {
    List<String> options = new ArrayList<>();
    options.add(
        "-Djdk.virtualThreadScheduler.parallelism="
            + Math.min(coreCount, MAX_NATIONAL_CARRIER_COUNT));
    if (System.getProperty("os.name").equals("Linux")) {
      options.add("-XX:TrimNativeHeapInterval=2000");
    }
    options.add("-Dio.grpc.netty.shaded.io.netty.allocator.maxOrder=10");
    options.addAll(excludeFromC2(NATIONAL_C1_CLASSES));
    return options;
  }

  private static List<String> excludeFromC2(List<String> classPatterns) {
    List<String> options = new ArrayList<>(List.of("-XX:CompileCommand=quiet"));
    classPatterns.forEach(
        pattern -> options.add("-XX:CompileCommand=MaxNodeLimit," + pattern + ".*,1"));
    return options;
  }

  /** journal/site-cost.md has the gain. Profiles stay on: the masking code needs them. */
  private static List<String> createSiteOptions(int carrierCount) {
    List<String> options = new ArrayList<>();
    options.add("-Djdk.virtualThreadScheduler.parallelism=" + carrierCount);
    if (System.getProperty("os.name").equals("Linux")) {
      options.add("-XX:+UseTransparentHugePages");
    }
    // A heap that shrinks between rounds takes page faults in each of them.
    options.add("-XX:MaxHeapFreeRatio=100");
    options.addAll(restrictC2(SITE_C2_CLASSES));
    for (String name : VECTOR_CLASSES) {
      options.add("-XX:CompileCommand=BackgroundCompilation," + name + ".*,false");
      options.add("-XX:CompileCommand=CompileThresholdScaling," + name + ".*,0.2");
    }
    return options;
  }

  /**
   * Leaves every other class to the quick compiler, C1. A method over its node limit is never
   * offered to C2 again; unlike a compiler directive, that limit needs no file.
   */
  private static List<String> restrictC2(List<String> classPatterns) {
    List<String> commands = new ArrayList<>(List.of("quiet", "MaxNodeLimit,*.*,1"));
    classPatterns.forEach(
        pattern -> commands.add("MaxNodeLimit," + pattern + ".*," + DEFAULT_C2_NODE_LIMIT));
    return commands.stream().map(command -> "-XX:CompileCommand=" + command).toList();
  }

  /** Only C2 reads these profiles, and it compiles plain loops well without them. */
  private static List<String> disableProfiles() {
    List<String> options = new ArrayList<>(List.of("-XX:+UnlockDiagnosticVMOptions"));
    Stream.of("Calls", "VirtualCalls", "InlinedCalls", "Branches", "Checkcasts")
        .forEach(profile -> options.add("-XX:-C1Profile" + profile));
    options.add("-XX:TypeProfileLevel=0");
    return options;
  }

  /** A site holds vectors only while it computes, which at most one site for each core does. */
  static long computeHeapSize(Role role, int dimension, int nodeCount, int busyNodeCount) {
    long vectorSize = (long) Integer.BYTES * dimension;
    return switch (role) {
      case SITE -> (160 + 2L * nodeCount) * MIB + busyNodeCount * 13L * vectorSize;
      case REGION -> nodeCount * (128 * MIB + 2 * vectorSize);
      case NATIONAL, OPERATOR -> nodeCount * (512 * MIB + 16 * vectorSize);
      case KEY_HOLDER -> nodeCount * 513L * MIB;
    };
  }
}
