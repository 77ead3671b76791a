package org.nareva.cli;

import java.util.ArrayList;
import java.util.List;

/**
 * The JVM options that select which classes the optimizing compiler, C2, compiles in each role. The
 * other classes stay with C1. A method over its node limit is never offered to C2 again; unlike a
 * compiler directive, that limit needs no file.
 *
 * <p>The JVM ignores a pattern that matches no class, so {@code CompilerPatternsTest} checks them.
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

  /** The classes that loop over vectors or records. Elsewhere C2 costs more than it saves. */
  private static final List<String> SITE_C2_CLASSES =
      List.of(
          "org/nareva/masking/*",
          "org/nareva/privacy/*",
          "org/nareva/tensors/*",
          "org/nareva/records/*",
          "org/nareva/model/*",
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

  /** The loops over one block. Inlined, each would be compiled again for every caller. */
  private static final List<String> SITE_LOOP_METHODS =
      List.of(
          "*Block*",
          "*Range*",
          "*Chunk",
          "apply*",
          "fill*",
          "*Squares",
          "addErrors",
          "checkResidues",
          "computeDotProduct",
          "findAbove",
          "refillWords");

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
          "org/apache/*",
          "org/eclipse/*",
          "org/nareva/aggregator/*",
          "org/nareva/config/*",
          "org/nareva/derivation/*",
          "org/nareva/documents/*",
          "org/nareva/protocol/*",
          "org/nareva/replication/*",
          "org/nareva/transport/*",
          "sun/nio/*",
          "tools/*");

  private CompilerOptions() {}

  static List<String> createForRegion() {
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
    NATIONAL_C1_CLASSES.forEach(pattern -> options.add(createNodeLimit(pattern, 1)));
    return options;
  }

  /** Profiles stay on: the masking code needs them. */
  static List<String> createForSite() {
    List<String> options = restrictC2(SITE_C2_CLASSES);
    SITE_LOOP_METHODS.forEach(
        method -> options.add("-XX:CompileCommand=dontinline,org/nareva/*." + method));
    return options;
  }

  /** Returns a mutable list of the options that keep every other class from C2. */
  private static List<String> restrictC2(List<String> classPatterns) {
    List<String> options = new ArrayList<>(List.of(QUIET, createNodeLimit("*", 1)));
    classPatterns.forEach(pattern -> options.add(createNodeLimit(pattern, DEFAULT_C2_NODE_LIMIT)));
    return options;
  }

  private static String createNodeLimit(String classPattern, int nodeLimit) {
    return createCommand("MaxNodeLimit", classPattern, Integer.toString(nodeLimit));
  }

  private static String createCommand(String name, String classPattern, String value) {
    return "-XX:CompileCommand=" + name + "," + classPattern + ".*," + value;
  }
}
