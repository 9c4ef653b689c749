package dev.surety.harness.bench;

import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The memory and disk use of a local cluster at one instant. Each list has one value for each
 * process. A heap list is empty if the JVMs publish no performance counters.
 */
record ResourceSample(
    List<Long> nodeRssMib,
    List<Long> workerRssMib,
    List<Long> nodeHeapMib,
    List<Long> workerHeapMib,
    List<Long> nodeDiskMib) {

  /** The survivor spaces and the old generation, which is what the last collection left. */
  private static final Set<String> RETAINED_COLUMNS = Set.of("S0U", "S1U", "OU");

  static ResourceSample measureCluster(LocalCluster cluster) {
    return new ResourceSample(
        measureRssMib(cluster.getNodes()),
        measureRssMib(cluster.getWorkers()),
        measureHeapMib(cluster.getNodes()),
        measureHeapMib(cluster.getWorkers()),
        IntStream.range(0, cluster.getNodes().size())
            .mapToObj(index -> sumFileBytes(cluster.getDataDirectory(index)) >> 20)
            .toList());
  }

  /** Returns the heap after the last collection, given the output of {@code jstat -gc}. */
  static long parseHeapMib(String jstatOutput) {
    List<String[]> rows =
        jstatOutput
            .lines()
            .dropWhile(line -> !line.contains("S0U"))
            .map(line -> line.strip().split("\\s+", -1))
            .toList();
    if (rows.size() < 2) {
      throw new ClusterException("jstat -gc: expected a header and a row, actual " + jstatOutput);
    }
    String[] names = rows.get(0);
    String[] values = rows.get(1);
    return Math.round(
        IntStream.range(0, names.length)
            .filter(index -> RETAINED_COLUMNS.contains(names[index]) && !values[index].equals("-"))
            .mapToDouble(index -> Double.parseDouble(values[index].replace(',', '.')) / 1024)
            .sum());
  }

  private static List<Long> measureRssMib(List<ManagedProcess> processes) {
    return processes.stream().map(process -> process.getRssBytes() >> 20).toList();
  }

  /** jstat reads shared memory, so it causes neither a collection nor a safepoint. */
  private static List<Long> measureHeapMib(List<ManagedProcess> processes) {
    String jstat = Path.of(System.getProperty("java.home"), "bin", "jstat").toString();
    try {
      return processes.stream()
          .map(process -> parseHeapMib(Commands.run(jstat, "-gc", "" + process.getPid())))
          .toList();
    } catch (ClusterException e) {
      return List.of();
    }
  }

  /** Counts a file with several hard links once: a snapshot shares its files with the database. */
  static long sumFileBytes(Path directory) {
    Map<Object, Long> sizesByFileKey = new HashMap<>();
    collectFileSizes(directory.toFile(), sizesByFileKey);
    return sizesByFileKey.values().stream().mapToLong(Long::longValue).sum();
  }

  private static void collectFileSizes(File file, Map<Object, Long> sizesByFileKey) {
    File[] children = file.listFiles();
    if (children != null) {
      Arrays.stream(children).forEach(child -> collectFileSizes(child, sizesByFileKey));
      return;
    }
    try {
      BasicFileAttributes attributes =
          Files.readAttributes(file.toPath(), BasicFileAttributes.class);
      sizesByFileKey.put(Objects.requireNonNullElse(attributes.fileKey(), file), attributes.size());
    } catch (NoSuchFileException e) {
      // A compaction deleted the file during the traversal.
    } catch (IOException e) {
      throw new ClusterException("Cannot read the size of " + file + ": " + e, e);
    }
  }
}
