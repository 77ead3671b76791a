package org.nareva.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.nareva.protocol.config.Role;
import org.nareva.transport.EventLoops;

/**
 * Builds the command line of a child JVM that has this JVM's runtime and class path.
 *
 * <p>Over a hundred such processes may share a machine, so each starts with a small heap and few
 * threads. The heap limit is an upper bound, not a reservation.
 */
public final class JvmCommand {
  private static final long MIB = 1 << 20;

  private JvmCommand() {}

  /**
   * Returns a mutable command line. Further JVM options can be inserted at index 1.
   *
   * @param nodeCount the nodes of {@code role} that the process hosts
   */
  public static List<String> create(
      Role role, int dimension, int nodeCount, Class<?> mainClass, List<String> arguments) {
    int busyNodeCount = Math.min(nodeCount, Runtime.getRuntime().availableProcessors());
    int eventLoopCount = Math.max(role.isAggregator() ? 2 : 1, busyNodeCount / 2);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--add-modules=jdk.incubator.vector");
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("-XX:+ExitOnOutOfMemoryError");
    // A serial collection would stop every node of a shared process while one core does the work.
    command.addAll(
        nodeCount == 1
            ? List.of("-XX:+UseSerialGC", "-XX:CICompilerCount=2")
            : List.of("-XX:+UseG1GC"));
    command.add("-Xms48m");
    command.add("-Xmx" + computeHeapSize(role, dimension, nodeCount, busyNodeCount) / MIB + "m");
    command.add("-XX:MaxDirectMemorySize=" + (1024 + 4 * nodeCount) + "m");
    command.add("-D" + EventLoops.THREAD_COUNT_PROPERTY + "=" + eventLoopCount);
    // Netty's default is two arenas for each core, and short-lived threads end up using them all.
    for (String prefix : List.of("io.grpc.netty.shaded", "org.apache.ratis.thirdparty")) {
      command.add("-D" + prefix + ".io.netty.allocator.numDirectArenas=" + eventLoopCount);
      command.add("-D" + prefix + ".io.netty.allocator.numHeapArenas=1");
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    command.addAll(arguments);
    return command;
  }

  /** A site holds vectors only while it computes, which at most one site for each core does. */
  static long computeHeapSize(Role role, int dimension, int nodeCount, int busyNodeCount) {
    long vectorSize = (long) Integer.BYTES * dimension;
    return switch (role) {
      case SITE -> (160 + 2L * nodeCount) * MIB + busyNodeCount * 12L * vectorSize;
      case REGION -> nodeCount * (256 * MIB + 6 * vectorSize);
      case NATIONAL, OPERATOR -> nodeCount * (512 * MIB + 16 * vectorSize);
      case KEY_HOLDER -> nodeCount * 512L * MIB;
    };
  }
}
