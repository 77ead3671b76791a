package org.nareva.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.lang.module.ModuleFinder;
import java.lang.module.ModuleReader;
import java.lang.module.ModuleReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nareva.cli.JvmCommand;
import org.nareva.config.Role;

/**
 * A class that is renamed here, in a library or in the JDK would lose its compiler options without
 * an error.
 */
class CompilerPatternsTest {
  private static final Pattern COMMAND = Pattern.compile("-XX:CompileCommand=\\w+,([^.]+)\\.");
  private static final Pattern NODE_LIMIT =
      Pattern.compile("-XX:CompileCommand=MaxNodeLimit,([^.]+)\\.\\*,(\\d+)");
  private static final List<String> RESOURCE_NAMES = new ArrayList<>();

  @BeforeAll
  static void listResources() throws IOException {
    ClassPath.from(ClassLoader.getSystemClassLoader())
        .getAllClasses()
        .forEach(info -> RESOURCE_NAMES.add(info.getResourceName()));
    for (ModuleReference module : ModuleFinder.ofSystem().findAll()) {
      try (ModuleReader reader = module.open()) {
        reader.list().forEach(RESOURCE_NAMES::add);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SITE", "REGION", "NATIONAL", "KEY_HOLDER"})
  void matchesClassWithEveryPattern(Role role) {
    List<String> patterns =
        JvmCommand.create(role, 1000, 1, BenchMain.class, List.of()).stream()
            .flatMap(option -> COMMAND.matcher(option).results())
            .map(match -> match.group(1))
            .toList();
    assertThat(patterns).isNotEmpty().allMatch(CompilerPatternsTest::matchesAnyClass);
  }

  @ParameterizedTest
  @EnumSource(names = {"SITE", "REGION", "NATIONAL", "KEY_HOLDER"})
  void keepsOnlyLibrariesAndGeneratedCodeFromC2(Role role) {
    Set<String> excludedNames = new HashSet<>();
    for (String option : JvmCommand.create(role, 1000, 1, BenchMain.class, List.of())) {
      Matcher limit = NODE_LIMIT.matcher(option);
      if (limit.matches()) {
        RESOURCE_NAMES.stream()
            .filter(name -> matchesClass(limit.group(1), name))
            .forEach(limit.group(2).equals("1") ? excludedNames::add : excludedNames::remove);
      }
    }
    assertThat(excludedNames).noneMatch(name -> name.matches("org/nareva/(?!\\w+/v1/).*"));
  }

  @Test
  void detectsPatternWithoutClass() {
    assertThat(List.of("org/nareva/masking/Vector", "org/nareva/mask/*"))
        .noneMatch(CompilerPatternsTest::matchesAnyClass);
  }

  private static boolean matchesAnyClass(String pattern) {
    return RESOURCE_NAMES.stream().anyMatch(name -> matchesClass(pattern, name));
  }

  private static boolean matchesClass(String pattern, String resourceName) {
    return resourceName.startsWith(
        pattern.endsWith("*") ? pattern.replace("*", "") : pattern + ".class");
  }
}
