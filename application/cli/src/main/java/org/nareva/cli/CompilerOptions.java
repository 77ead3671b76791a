package org.nareva.cli;

import java.util.ArrayList;
import java.util.List;

/**
 * The JVM options that keep the optimizing compiler, C2, from code for which it costs more than it
 * saves. No list can omit one of Nareva's loops: regions and key holders select methods by their
 * counters alone, and the other roles exclude only libraries and generated code.
 * journal/performance/regional-cost.md has the gains.
 *
 * <p>A method over its node limit stays with C1; unlike a compiler directive, that needs no file.
 * The JVM ignores a pattern that matches no class, so {@code CompilerPatternsTest} checks them.
 */
final class CompilerOptions {
  private static final String QUIET = "-XX:CompileCommand=quiet";
  private static final int DEFAULT_C2_NODE_LIMIT = 80_000;

  /** C1 compiles early, since interpreted code is slowest when a thread wakes with cold caches. */
  private static final List<String> EARLY_C1_OPTIONS =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=4",
          "-XX:Tier3InvocationThreshold=30",
          "-XX:Tier3MinInvocationThreshold=16",
          "-XX:Tier3CompileThreshold=300",
          "-XX:Tier3BackEdgeThreshold=2000");

  /** A loop over a payload reaches these within milliseconds, and a message's code after hours. */
  private static final List<String> LATE_C2_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=1000000",
          "-XX:Tier4MinInvocationThreshold=20",
          "-XX:Tier4CompileThreshold=1000000",
          "-XX:Tier4BackEdgeThreshold=2000000");

  /**
   * Their iterations are slow in C1, which lacks their intrinsics, so their thresholds are lower.
   */
  private static final List<String> INTRINSIC_CLASSES =
      List.of(
          "org/nareva/masking/*", "sun/security/provider/SHA*", "sun/security/provider/DigestBase");

  private static final List<String> GENERATED_CLASSES =
      List.of("org/nareva/protocol/v1/*", "org/nareva/aggregator/v1/*");

  /** Nareva's classes, and the libraries that loop over vectors or records. */
  private static final List<String> SITE_C2_CLASSES =
      List.of(
          "org/nareva/*",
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

  /** C2 takes up to a second to compile a caller with the libraries behind one of these. */
  private static final List<String> SITE_LIBRARY_METHODS =
      List.of(
          "io/grpc/netty/shaded/io/netty/channel/AbstractChannelHandlerContext.fireChannelRead",
          "io/grpc/netty/shaded/io/netty/channel/AbstractChannelHandlerContext.flush",
          "java/lang/VirtualThread.unpark",
          "java/lang/VirtualThread.parkNanos",
          "java/security/MessageDigest.getInstance",
          "java/util/concurrent/CompletableFuture.get",
          "java/util/concurrent/ThreadPoolExecutor.execute",
          "javax/crypto/Cipher.getInstance",
          "javax/crypto/Cipher.init",
          "org/bouncycastle/math/ec/rfc8032/Ed25519.verify",
          "org/sqlite/*.execute*",
          "org/sqlite/*.prepareStatement",
          "sun/nio/ch/FileChannelImpl.read",
          "sun/nio/ch/FileChannelImpl.write");

  /**
   * The loops over one block. Inlined, each would be compiled again for every caller, and could
   * exhaust its node budget, after which every SIMD vector is allocated.
   */
  private static final List<String> LOOP_METHODS =
      List.of(
          "*Block*",
          "*Range*",
          "*Chunk",
          "apply*",
          "fill*",
          "*Squares",
          "addErrors",
          "checkResidues",
          "findAbove",
          "refillWords");

  /** Code that runs once for a message: C2 takes longer to compile it than that saves. */
  private static final List<String> NATIONAL_C1_CLASSES =
      List.of(
          "io/*",
          "com/google/*",
          "java/lang/Class*",
          "java/lang/Thread*",
          "java/lang/VirtualThread*",
          "java/lang/invoke/*",
          "java/lang/reflect/*",
          "java/math/*",
          "java/security/*",
          "java/util/concurrent/*",
          "java/util/jar/*",
          "java/util/regex/*",
          "java/util/stream/*",
          "java/util/zip/Zip*",
          "jdk/internal/classfile/*",
          "jdk/internal/loader/*",
          "org/apache/*",
          "org/eclipse/*",
          "sun/invoke/*",
          "sun/nio/*",
          "sun/security/jca/*",
          "sun/util/*",
          "tools/*");

  private CompilerOptions() {}

  /** For regions and key holders, whose few loops need no profiles. */
  static List<String> createWithoutProfiles() {
    List<String> options = new ArrayList<>(List.of(QUIET));
    options.addAll(EARLY_C1_OPTIONS);
    options.addAll(LATE_C2_OPTIONS);
    INTRINSIC_CLASSES.forEach(
        pattern -> options.add(createCommand("CompileThresholdScaling", pattern, "0.02")));
    // Only C2 reads these profiles, and it compiles plain loops well without them.
    options.add("-XX:+UnlockDiagnosticVMOptions");
    for (String profile :
        List.of("Calls", "VirtualCalls", "InlinedCalls", "Branches", "Checkcasts")) {
      options.add("-XX:-C1Profile" + profile);
    }
    options.add("-XX:TypeProfileLevel=0");
    return options;
  }

  static List<String> createForNationalTier() {
    List<String> options = new ArrayList<>(List.of(QUIET));
    options.addAll(EARLY_C1_OPTIONS);
    NATIONAL_C1_CLASSES.forEach(pattern -> options.add(createNodeLimit(pattern, 1)));
    GENERATED_CLASSES.forEach(pattern -> options.add(createNodeLimit(pattern, 1)));
    options.addAll(createLoopOptions());
    return options;
  }

  /** Profiles stay on: the masking code needs them. */
  static List<String> createForSite() {
    List<String> options = new ArrayList<>(List.of(QUIET, createNodeLimit("*", 1)));
    options.addAll(EARLY_C1_OPTIONS);
    // The last matching pattern applies.
    SITE_C2_CLASSES.forEach(
        pattern -> options.add(createNodeLimit(pattern, DEFAULT_C2_NODE_LIMIT)));
    GENERATED_CLASSES.forEach(pattern -> options.add(createNodeLimit(pattern, 1)));
    SITE_LIBRARY_METHODS.forEach(method -> options.add("-XX:CompileCommand=dontinline," + method));
    options.addAll(createLoopOptions());
    return options;
  }

  private static List<String> createLoopOptions() {
    return LOOP_METHODS.stream()
        .map(method -> "-XX:CompileCommand=dontinline,org/nareva/*." + method)
        .toList();
  }

  private static String createNodeLimit(String classPattern, int nodeLimit) {
    return createCommand("MaxNodeLimit", classPattern, Integer.toString(nodeLimit));
  }

  private static String createCommand(String name, String classPattern, String value) {
    return "-XX:CompileCommand=" + name + "," + classPattern + ".*," + value;
  }
}
