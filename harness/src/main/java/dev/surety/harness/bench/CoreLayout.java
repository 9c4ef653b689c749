package dev.surety.harness.bench;

import dev.surety.harness.cluster.CpuAffinity;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ProcessSpec;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Core lists in the syntax of taskset. Null is no pinning.
 *
 * @param clusterCores shared by the nodes and the workers
 * @param loadCores shared by this process and the mock providers
 */
record CoreLayout(@Nullable String clusterCores, @Nullable String loadCores) {
  private static final int CLUSTER_CORE_COUNT = 12;
  private static final int MIN_MOCK_THREAD_COUNT = 3;

  /** A thread of the load or of the mocks handles about 25,000 requests a second. */
  private static final int MAX_THREAD_COUNT = 6;

  private static final int MIN_LOAD_CORE_COUNT = 2;

  /** Gives the cluster 12 of the cores that this process may use, if that leaves some for load. */
  static CoreLayout detectLayout() throws IOException {
    return CpuAffinity.readCores(ProcessHandle.current().pid())
        .map(CoreLayout::splitCores)
        .orElse(new CoreLayout(null, null));
  }

  static CoreLayout splitCores(String allowedCores) {
    List<Integer> cores = parseCores(allowedCores);
    if (cores.size() < CLUSTER_CORE_COUNT + MIN_LOAD_CORE_COUNT) {
      return new CoreLayout(null, null);
    }
    return new CoreLayout(
        formatCores(cores.subList(0, CLUSTER_CORE_COUNT)),
        formatCores(cores.subList(CLUSTER_CORE_COUNT, cores.size())));
  }

  /** Returns about half of the load cores; the mock providers need the rest. */
  int getLoadThreadCount() {
    return Math.clamp(countLoadCores() / 2, 1, MAX_THREAD_COUNT);
  }

  private int countLoadCores() {
    return loadCores == null
        ? Runtime.getRuntime().availableProcessors()
        : parseCores(loadCores).size();
  }

  void pinThisProcess() {
    if (loadCores != null) {
      CpuAffinity.setCores(ProcessHandle.current().pid(), loadCores);
    }
  }

  void pinCluster(LocalCluster cluster) {
    cluster.getProcesses().forEach(process -> process.getSpec().setCores(clusterCores));
    ProcessSpec mocks = cluster.getMocks().getProcess().getSpec();
    mocks.setCores(loadCores);
    mocks.setOption("--threads", Math.max(MIN_MOCK_THREAD_COUNT, getLoadThreadCount()));
  }

  static List<Integer> parseCores(String coreList) {
    if (!coreList.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
      throw new IllegalArgumentException("Expected a core list such as 0-3,8, actual " + coreList);
    }
    return Arrays.stream(coreList.split(",", -1))
        .map(range -> range.split("-", -1))
        .flatMapToInt(
            bounds ->
                IntStream.rangeClosed(
                    Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1])))
        .boxed()
        .toList();
  }

  private static String formatCores(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
