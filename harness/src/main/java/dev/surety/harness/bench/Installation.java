package dev.surety.harness.bench;

import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.jar.JarFile;
import java.util.stream.Stream;

/**
 * A fresh copy of the distribution under test. No start-up cache of an earlier command reaches a
 * run, no run leaves one behind, and a rebuild does not change a run that is under way.
 */
final class Installation implements AutoCloseable {
  private static final String EXAMPLES_JAR = "examples/surety-examples.jar";
  private static final String COUNTERS_JAR = "examples/counters.jar";
  private static final Duration CACHE_BUILD_TIMEOUT = Duration.ofMinutes(1);

  private final RunDirectory directory;
  private final Path source;
  private final Path home;

  /** Copies the distribution, and builds the cache that a worker otherwise builds at its start. */
  Installation(BenchOptions options, Progress progress) throws IOException {
    source =
        Objects.requireNonNullElse(options.distributionDirectory, ProcessSpec.getHome())
            .toRealPath();
    progress.printLine("Installing a copy of %s, and preparing its start-up caches", source);
    directory = new RunDirectory(options.parentDirectory, false, progress);
    home = directory.getPath().toAbsolutePath().resolve("surety");
    Commands.run("cp", "-pRL", source.toString(), home.toString());
    Commands.run("chmod", "-R", "u+w", home.toString());
    Files.deleteIfExists(home.resolve("lib/node.aot"));
    if (options.stateChange == BenchOptions.StateChange.WHOLE || options.usesCounterProcessors) {
      installWorkspaceProcessor();
    }
    if (options.usesCounterProcessors) {
      Files.write(
          getCountersJar(), Files.readAllBytes(ProcessSpec.getHome().resolve(COUNTERS_JAR)));
    }
    for (String subcommand : options.nodeCache ? List.of("worker", "node") : List.of("worker")) {
      var spec = new ProcessSpec(subcommand).addArguments(List.of("--prepare"));
      configureProcess(spec);
      Commands.run(spec.buildCommand().toArray(String[]::new));
    }
  }

  Path getSource() {
    return source;
  }

  /**
   * Whether its nodes accept the keys success and lookup_retention, unlike releases up to 0.3.0.
   */
  boolean acceptsReplyDeclarations() throws IOException {
    try (var jar = new JarFile(home.resolve("lib/surety-connectors.jar").toFile())) {
      return jar.getEntry("dev/surety/connectors/http/SuccessRule.class") != null;
    }
  }

  /** The examples of a newer build can need a newer SDK than its workers have. */
  Path getExamplesJar() {
    return home.resolve(EXAMPLES_JAR);
  }

  Path getCountersJar() {
    return home.resolve(COUNTERS_JAR);
  }

  /** That of release 0.3.0 cannot rewrite a state, and the counter processors call this one. */
  private void installWorkspaceProcessor() throws IOException {
    try (FileSystem own = FileSystems.newFileSystem(ProcessSpec.getHome().resolve(EXAMPLES_JAR));
        FileSystem installed = FileSystems.newFileSystem(getExamplesJar());
        DirectoryStream<Path> classFiles =
            Files.newDirectoryStream(own.getPath("dev/surety/examples"), "WorkspaceProcessor*")) {
      for (Path classFile : classFiles) {
        Files.write(installed.getPath(classFile.toString()), Files.readAllBytes(classFile));
      }
    }
  }

  void configureProcess(ProcessSpec spec) {
    spec.setHome(home).setEnvironment("SURETY_CACHE_DIR", getCacheDirectory().toString());
  }

  private Path getCacheDirectory() {
    return home.resolveSibling("cache");
  }

  /** Waits for the process that builds a node's start-up cache, which can outlive the node. */
  void waitForNodeCache() {
    Waits.waitUntil(CACHE_BUILD_TIMEOUT, () -> !isBuildingCache());
  }

  private boolean isBuildingCache() {
    String[] names = getCacheDirectory().toFile().list();
    return names != null && Stream.of(names).anyMatch(name -> name.matches("node-.*\\.lock"));
  }

  @Override
  public void close() {
    waitForNodeCache();
    directory.close();
  }
}
