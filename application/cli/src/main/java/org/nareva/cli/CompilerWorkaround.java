package org.nareva.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.nareva.config.ConfigException;

/**
 * Disables the intrinsic of {@code Unsafe.copyMemory}, which C2 of JDK 25.0.3 miscompiles.
 *
 * <p>C2 hoists the destination address of a bulk copy out of a loop and omits it from the oop map.
 * After a collection moves the array, the copy overwrites whatever is at the old address. {@code
 * CompilerWorkaroundTest} shows whether a JDK still needs this. See
 * journal/performance/jit-heap-corruption.md.
 */
public final class CompilerWorkaround {
  private static final String INTRINSIC = "_copyMemory";

  /** {@code bin/nareva} and the root {@code pom.xml} repeat these. */
  public static final List<String> JVM_OPTIONS =
      List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:DisableIntrinsic=" + INTRINSIC);

  private CompilerWorkaround() {}

  /** Throws {@link ConfigException} unless this JVM runs with the workaround. */
  public static void requireEnabled() {
    if (!isEnabled()) {
      throw new ConfigException(
          "this JVM lacks the options '%s', without which its compiler can corrupt the heap; start the node with bin/nareva, or add them"
              .formatted(String.join(" ", JVM_OPTIONS)));
    }
  }

  private static boolean isEnabled() {
    var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    try {
      String intrinsics = diagnostics.getVMOption("DisableIntrinsic").getValue();
      return List.of(intrinsics.split("[,\\s]")).contains(INTRINSIC);
    } catch (IllegalArgumentException _) {
      return false; // Diagnostic options do not exist until they are unlocked.
    }
  }
}
