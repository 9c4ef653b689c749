package dev.surety.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class PackageCycleTest {
  private static final String ROOT = "dev.surety.";

  @Test
  void formsNoCycle() {
    Map<String, Set<String>> dependencies = readDependencies();
    Set<Set<String>> cycles = new HashSet<>();
    for (String name : dependencies.keySet()) {
      Set<String> cycle = findReachable(dependencies, name);
      cycle.removeIf(other -> !findReachable(dependencies, other).contains(name));
      if (cycle.size() > 1) {
        cycles.add(cycle);
      }
    }
    assertThat(cycles).as("package cycles").isEmpty();
    assertThat(dependencies).containsKeys("core.state", "node.server", "worker", "sdk");
  }

  private static Map<String, Set<String>> readDependencies() {
    Map<String, Set<String>> dependencies = new TreeMap<>();
    for (JavaClass source :
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.surety")) {
      Set<String> targets =
          dependencies.computeIfAbsent(
              source.getPackageName().substring(ROOT.length()), _ -> new TreeSet<>());
      source.getDirectDependenciesFromSelf().stream()
          .map(dependency -> dependency.getTargetClass().getPackageName())
          .filter(name -> name.startsWith(ROOT))
          .forEach(name -> targets.add(name.substring(ROOT.length())));
    }
    return dependencies;
  }

  private static Set<String> findReachable(Map<String, Set<String>> dependencies, String start) {
    Set<String> visited = new TreeSet<>();
    var queue = new ArrayDeque<>(List.of(start));
    while (!queue.isEmpty()) {
      String name = queue.remove();
      if (visited.add(name)) {
        queue.addAll(dependencies.getOrDefault(name, Set.of()));
      }
    }
    return visited;
  }
}
