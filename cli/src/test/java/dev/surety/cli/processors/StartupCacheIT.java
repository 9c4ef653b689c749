package dev.surety.cli.processors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.cluster.ManagedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartupCacheIT {
  private static final String FROM_CACHE = " source: shared objects file";

  @TempDir Path directory;

  @Test
  void firstStartBuildsACacheThatServesAChangedJar() throws IOException {
    Path cacheDirectory = directory.resolve("cache");
    Path classLog = directory.resolve("classes.log");
    try (var cluster = new ProcessorCluster(directory, 1, ScriptedProcessor.Faulty.class)) {
      List<ManagedProcess> workers = cluster.processes.getWorkers();
      for (ManagedProcess worker : workers) {
        worker.getSpec().setEnvironment("SURETY_CACHE_DIR", cacheDirectory.toString());
      }
      cluster.processes.start();
      cluster.waitUntil("the cache", () -> listExtensions(cacheDirectory).equals(List.of("aot")));

      workers
          .getFirst()
          .getSpec()
          .setEnvironment(
              "SURETY_JAVA_OPTS",
              "-XX:+AOTAdapterCaching -Xlog:class+load,aot+codecache+init:" + classLog);
      cluster.deploy(ScriptedProcessor.Fixed.class);
      cluster.processes.waitUntilReady();
      cluster.append("s", "e", List.of("throw"), "");
      cluster.awaitEffects("s", List.of("e0"));
    }

    assertThat(Files.readString(classLog))
        // Machine code would crash a worker on another processor.
        .contains("AOT Code Cache is empty")
        .contains("dev.surety.worker.Worker" + FROM_CACHE)
        .contains(ScriptedProcessor.class.getName() + FROM_CACHE)
        .contains(ScriptedProcessor.Fixed.class.getName() + " source: file:");
  }

  @Test
  void restartedNodeUsesTheCacheOfItsFirstStartUnlessThatIsDamaged() throws IOException {
    Path cacheDirectory = directory.resolve("cache");
    Path classLog = directory.resolve("classes.log");
    try (var cluster = new ProcessorCluster(directory, 1, ScriptedProcessor.Fixed.class)) {
      ManagedProcess node = cluster.processes.getNodes().getFirst();
      node.getSpec()
          .setEnvironment("SURETY_CACHE_DIR", cacheDirectory.toString())
          .setEnvironment("SURETY_JAVA_OPTS", "-Xlog:class+load:" + classLog);
      cluster.processes.start();
      cluster.waitUntil("the cache", () -> listExtensions(cacheDirectory).equals(List.of("jsa")));

      node.restart();
      cluster.processes.waitUntilReady();
      assertThat(Files.readString(classLog))
          .contains("dev.surety.core.partition.Partition" + FROM_CACHE);

      ManagedProcess.killAll(List.of(node));
      Path cache = cacheDirectory.toFile().listFiles()[0].toPath();
      byte[] bytes = Files.readAllBytes(cache);
      bytes[bytes.length / 4] ^= 1;
      Files.write(cache, bytes);
      node.start();
      cluster.processes.waitUntilReady();
      assertThat(Files.readString(classLog))
          .contains("dev.surety.core.partition.Partition source: file:");
    }
  }

  private static List<String> listExtensions(Path directory) {
    return Stream.of(directory.toFile().list())
        .map(name -> name.substring(name.lastIndexOf('.') + 1))
        .toList();
  }
}
