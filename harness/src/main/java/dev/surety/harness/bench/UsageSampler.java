package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.CounterSeries.CounterKey;
import dev.surety.harness.cluster.CpuAffinity;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Samples the kernel's counters on a thread of this process, until it is closed. It sends nothing
 * to the cluster. It does nothing without procfs, or for an existing cluster.
 */
final class UsageSampler implements AutoCloseable {
  private static final Path PROC_DIRECTORY = Path.of("/proc");
  private static final long INTERVAL_MS = 100;
  private static final int POINT_COUNT = 12;

  /** A thread group or disk is omitted unless one of its counters has increased by this much. */
  private static final double MIN_REPORTED_INCREASE = 0.1;

  private final List<ManagedProcess> processes;
  private final CounterSeries series = new CounterSeries();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("usage-sampler").daemon().factory());
  private final @Nullable ScheduledFuture<?> task;
  private long sampleMicros = WallClock.getEpochMicros();

  /** Returns after the first sample. The cores of the first node count as the cluster's. */
  UsageSampler(Testbed testbed) {
    processes = testbed.getProcesses();
    if (processes.isEmpty() || !Files.exists(PROC_DIRECTORY.resolve("self/schedstat"))) {
      task = null;
      return;
    }
    var counters =
        new KernelCounters(
            PROC_DIRECTORY, readCores(testbed.getCluster().getNodes().getFirst())::contains);
    takeSample(counters);
    task =
        executor.scheduleAtFixedRate(
            () -> takeSample(counters), INTERVAL_MS, INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Adds {@code usage} to the report. The arguments are epoch times in increasing order. */
  synchronized void writeTo(ObjectNode report, long startMicros, long p90Micros, long endMicros) {
    if (task == null) {
      return;
    }
    ObjectNode usage = report.putObject("usage");
    if (task.state() == Future.State.FAILED) {
      usage.put("error", task.exceptionNow().toString());
      return;
    }
    writeIncreases(usage.putObject("until_p90"), series.computeIncreases(startMicros, p90Micros));
    writeIncreases(usage.putObject("after_p90"), series.computeIncreases(p90Micros, endMicros));
    ArrayNode points = usage.putArray("ms_idle_cores");
    long stepMicros = Math.max(1, (endMicros - startMicros) / POINT_COUNT);
    for (int index = 1; index <= POINT_COUNT; index++) {
      long timeMicros = startMicros + index * stepMicros;
      Map<CounterKey, Double> increases =
          series.computeIncreases(timeMicros - stepMicros, timeMicros);
      double idleSeconds =
          getCoreSeconds(increases, "idle_s") + getCoreSeconds(increases, "iowait_s");
      points
          .addArray()
          .add(index * stepMicros / 1000)
          .add(Reports.computeRatio(idleSeconds, stepMicros / 1e6));
    }
  }

  /** Returns after a last sample, so that the series covers every earlier time. */
  @Override
  public void close() {
    long closeMicros = WallClock.getEpochMicros();
    while (task != null && !task.isDone() && getSampleMicros() < closeMicros) {
      Waits.sleep(Duration.ofMillis(INTERVAL_MS));
    }
    executor.close();
  }

  static void writeIncreases(ObjectNode report, Map<CounterKey, Double> increases) {
    Set<List<String>> activeSubjects =
        increases.entrySet().stream()
            .filter(entry -> entry.getValue() >= MIN_REPORTED_INCREASE)
            .map(entry -> List.of(entry.getKey().section(), entry.getKey().subject()))
            .collect(Collectors.toSet());
    increases.keySet().stream()
        .filter(key -> activeSubjects.contains(List.of(key.section(), key.subject())))
        .sorted(Comparator.comparing(CounterKey::toString))
        .forEach(
            key ->
                report
                    .withObjectProperty(key.section())
                    .withObjectProperty(key.subject())
                    .put(key.field(), Reports.computeRatio(increases.get(key), 1.0)));
  }

  private synchronized long getSampleMicros() {
    return sampleMicros;
  }

  private synchronized void takeSample(KernelCounters counters) {
    Map<String, Long> pidsByName = new HashMap<>();
    pidsByName.put(CpuMeter.LOAD_NAME, ProcessHandle.current().pid());
    processes.stream()
        .filter(ManagedProcess::isAlive)
        .forEach(process -> pidsByName.put(process.getName(), process.getPid()));
    long nowMicros = WallClock.getEpochMicros();
    try {
      series.addSample(
          nowMicros, counters.readCounters(pidsByName, (nowMicros - sampleMicros) / 1e6));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    sampleMicros = nowMicros;
  }

  private static double getCoreSeconds(Map<CounterKey, Double> increases, String field) {
    return increases.getOrDefault(
        new CounterKey(KernelCounters.MACHINE_SECTION, KernelCounters.CORES_SUBJECT, field), 0.0);
  }

  private static List<Integer> readCores(ManagedProcess process) {
    try {
      return CpuAffinity.readCores(process.getPid()).map(CoreLayout::parseCores).orElse(List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
