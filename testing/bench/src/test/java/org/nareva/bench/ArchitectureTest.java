package org.nareva.bench;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.AccessTarget.CodeUnitAccessTarget;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.client.ModelReader;
import org.nareva.masking.Packing;

class ArchitectureTest {
  /** From the top down. A module may use only modules in later rows. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("bench"),
          List.of("cli"),
          List.of("monitoring", "migration"),
          List.of("site", "aggregator", "keyholder", "audit"),
          List.of("replication"),
          List.of("client"),
          List.of("transport", "storage"),
          List.of("derivation"),
          List.of("documents"),
          List.of("config"),
          List.of("protocol", "model"),
          List.of("records"),
          List.of("tensors", "privacy"),
          List.of("masking"));

  private static final Set<String> IMPURE_CLASSES =
      Set.of(
          "java.lang.Thread",
          "java.lang.Runtime",
          "java.lang.ProcessBuilder",
          "java.util.Date",
          "java.util.Timer");
  private static final Set<String> IMPURE_METHODS =
      Set.of(
          "nanoTime",
          "currentTimeMillis",
          "getenv",
          "parallel",
          "parallelStream",
          "parallelSort",
          "parallelSetAll");

  private static final Pattern BULK_COPY =
      Pattern.compile("ByteBuffer\\.as(?!ReadOnly)\\w+Buffer|MemorySegment\\.copy");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.nareva");

  private static String getModule(JavaClass javaClass) {
    return javaClass.getPackageName().replaceFirst("^org\\.nareva\\.(\\w+).*", "$1");
  }

  private static List<String> findLayerViolations(List<List<String>> layers) {
    Map<String, Integer> depths = new HashMap<>();
    layers.forEach(layer -> layer.forEach(module -> depths.put(module, layers.indexOf(layer))));
    assertThat(CLASSES.stream().map(ArchitectureTest::getModule).distinct())
        .containsExactlyInAnyOrderElementsOf(depths.keySet());
    return CLASSES.stream()
        .flatMap(javaClass -> javaClass.getDirectDependenciesFromSelf().stream())
        .filter(
            dependency -> {
              String origin = getModule(dependency.getOriginClass());
              String target = getModule(dependency.getTargetClass());
              return !origin.equals(target)
                  && depths.getOrDefault(target, Integer.MAX_VALUE) <= depths.get(origin);
            })
        .map(Object::toString)
        .toList();
  }

  private static ArchRule createPurityRule(String... packages) {
    return noClasses()
        .that()
        .resideInAnyPackage(packages)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "java.io..",
                    "java.net..",
                    "java.nio.channels..",
                    "java.nio.file..",
                    "java.time..",
                    "java.util.concurrent",
                    "java.util.logging..",
                    "org.slf4j..")
                .or(
                    describe(
                        "use threads or clocks", type -> IMPURE_CLASSES.contains(type.getName()))))
        .orShould()
        .callCodeUnitWhere(
            describe(
                "reads a clock or starts threads",
                (JavaCodeUnitAccess<?> call) -> IMPURE_METHODS.contains(call.getName())));
  }

  @Test
  void modulesDependOnlyOnLowerLayers() {
    assertThat(findLayerViolations(LAYERS)).isEmpty();
  }

  @Test
  void layerCheckDetectsUpwardDependency() {
    assertThat(findLayerViolations(LAYERS.reversed())).isNotEmpty();
  }

  @Test
  void replicationIsIndependentOfProtocol() {
    noClasses()
        .that()
        .resideInAPackage("org.nareva.replication..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "org.nareva.protocol..",
            "org.nareva.config..",
            "org.nareva.documents..",
            "org.nareva.derivation..")
        .check(CLASSES);
  }

  /** A keystream's AES key yields all its earlier output, and so every erased round key. */
  @Test
  void keyHolderUsesNoKeystream() {
    noClasses()
        .that()
        .resideInAPackage("org.nareva.keyholder..")
        .should()
        .dependOnClassesThat()
        .haveFullyQualifiedName("org.nareva.masking.Keystream")
        .check(CLASSES);
  }

  /** The reader runs in its user's JVM, which lacks the options of CompilerWorkaround. */
  @Test
  void readerMakesNoBulkCopyThatTheCompilerCanCorrupt() {
    assertThat(findReachableCalls(ModelReader.class)).noneMatch(BULK_COPY.asPredicate());
    assertThat(findReachableCalls(Packing.class)).anyMatch(BULK_COPY.asPredicate());
  }

  private static Set<String> findReachableCalls(Class<?> entryClass) {
    Set<String> calls = new HashSet<>();
    Deque<JavaCodeUnit> pending = new ArrayDeque<>(CLASSES.get(entryClass).getCodeUnits());
    while (!pending.isEmpty()) {
      for (JavaAccess<?> access : pending.pop().getAccessesFromSelf()) {
        if (access.getTarget() instanceof CodeUnitAccessTarget target
            && calls.add(target.getFullName())) {
          target.resolveMember().ifPresent(pending::push);
        }
      }
    }
    return calls;
  }

  @Test
  void maskingAndPrivacyUseNoIoThreadsOrClock() {
    createPurityRule("org.nareva.masking..", "org.nareva.privacy..").check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(classes = {FileReader.class, ClockReader.class, ThreadStarter.class})
  void purityRuleDetectsViolation(Class<?> impureClass) {
    JavaClasses classes = new ClassFileImporter().importClasses(impureClass);

    assertThat(createPurityRule("org.nareva.bench").evaluate(classes).hasViolation()).isTrue();
  }

  static final class FileReader {
    boolean exists(Path file) {
      return Files.exists(file);
    }
  }

  static final class ClockReader {
    long getTime() {
      return System.nanoTime();
    }
  }

  static final class ThreadStarter {
    void startThread(Runnable task) {
      Thread.startVirtualThread(task);
    }
  }
}
