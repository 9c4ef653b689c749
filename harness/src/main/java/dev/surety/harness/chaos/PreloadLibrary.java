package dev.surety.harness.chaos;

import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A C library from this package's resources that replaces system calls in the nodes. */
final class PreloadLibrary {
  private PreloadLibrary() {}

  /**
   * Builds {@code name}.c in {@code directory}, and preloads it into each node from its next start.
   *
   * @throws dev.surety.harness.cluster.ClusterException if there is no working gcc
   */
  static void installLibrary(
      String name, Path directory, LocalCluster cluster, String... compilerOptions)
      throws IOException {
    Path source = directory.resolve(name + ".c");
    Path library = directory.resolve(name + ".so");
    try (InputStream input = PreloadLibrary.class.getResourceAsStream(name + ".c")) {
      Files.copy(Objects.requireNonNull(input), source);
    }
    var command = new ArrayList<>(List.of("gcc", "-O2", "-shared", "-fPIC"));
    command.addAll(List.of(compilerOptions));
    command.addAll(List.of("-o", library.toString(), source.toString(), "-ldl"));
    Commands.run(command.toArray(String[]::new));
    cluster.getNodes().forEach(node -> node.getSpec().addPreloadLibrary(library));
  }
}
