package dev.surety.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.CounterSeries.CounterKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelCountersTest {
  private static final Map<String, Long> PIDS = Map.of("node-1", 7L, "exited", 8L);

  @TempDir private Path procDirectory;

  @BeforeEach
  void writeMachineCounters() throws IOException {
    writeFile(
        "stat",
        """
        cpu  9000 9000 9000 9000 9000 9000 9000 9000 0 0
        cpu0 100 100 300 400 500 100 700 800 0 0
        cpu1 100 0 0 0 0 0 0 0 0 0
        cpu2 5000 5000 5000 5000 5000 5000 5000 5000 0 0
        """);
    writeFile("net/dev", "Inter-| Receive\n    lo: 2097152 30 0 0\n  eth0: 5 5 0 0\n");
    writeFile("diskstats", " 254 0 vda 1 1 2048 1 1 1 6144 1 0 1500 1 1 1 1 1 40 250\n");
  }

  @Test
  void machineCountersCoverOnlyTheClusterCores() throws IOException {
    ObjectNode report = Reports.createObject();

    UsageSampler.writeIncreases(report, createCounters().readCounters(PIDS, 0));

    assertThat(report.at("/machine/cluster_cores"))
        .hasToString(
            "{\"idle_s\":4.0,\"iowait_s\":5.0,\"softirq_s\":7.0,\"steal_s\":8.0,\"system_s\":4.0,\"user_s\":3.0}");
    assertThat(report.at("/machine/loopback"))
        .hasToString("{\"packet_count\":30.0,\"sent_mib\":2.0}");
    assertThat(report.at("/disks/vda"))
        .hasToString(
            "{\"busy_s\":1.5,\"flush_count\":40.0,\"flush_s\":0.25,\"read_mib\":1.0,\"written_mib\":3.0}");
  }

  @Test
  void threadGroupKeepsTheTimeOfAnExitedThread() throws IOException {
    KernelCounters counters = createCounters();
    writeThread(10, "log (a) b-1", 'S', 2);
    writeThread(11, "log (a) b-2", 'R', 3);
    counters.readCounters(PIDS, 0);
    Files.delete(procDirectory.resolve("7/task/10/stat"));
    writeThread(11, "log (a) b-2", 'D', 4);

    assertThat(counters.readCounters(PIDS, 0.1))
        .containsEntry(new CounterKey("threads", "node:log (a) b", "run_s"), 6.0)
        .containsEntry(new CounterKey("threads", "node:log (a) b", "queued_s"), 3.0)
        .containsEntry(new CounterKey("threads", "node:log (a) b", "system_s"), 1.5)
        .containsEntry(new CounterKey("threads", "node:log (a) b", "blocked_s"), 0.1)
        .containsEntry(new CounterKey("processes", "node-1", "run_s"), 6.0);
  }

  @Test
  void increaseIsInterpolatedAndANewCounterStartsAtZero() {
    var oldKey = new CounterKey("processes", "node-1", "run_s");
    var newKey = new CounterKey("processes", "worker-1", "run_s");
    var series = new CounterSeries();
    series.addSample(0, Map.of(oldKey, 100.0));
    series.addSample(100, Map.of(oldKey, 104.0));
    series.addSample(200, Map.of(oldKey, 112.0, newKey, 2.0));
    series.addSample(300, Map.of(oldKey, 500.0, newKey, 500.0));

    assertThat(series.computeIncreases(25, 150)).isEqualTo(Map.of(oldKey, 7.0, newKey, 1.0));
  }

  private KernelCounters createCounters() {
    return new KernelCounters(procDirectory, core -> core < 2);
  }

  /** The thread has waited for a core for half of {@code runSeconds}. A quarter is system time. */
  private void writeThread(int id, String name, char state, long runSeconds) throws IOException {
    writeFile(
        "7/task/" + id + "/stat",
        "%d (%s) %c 1 1 1 0 -1 0 0 0 0 0 999 %d 0 0\n".formatted(id, name, state, 25 * runSeconds));
    writeFile(
        "7/task/" + id + "/schedstat",
        "%d %d 5\n".formatted(runSeconds * 1_000_000_000, runSeconds * 500_000_000));
  }

  private void writeFile(String name, String content) throws IOException {
    Path file = procDirectory.resolve(name);
    Files.createDirectories(file.resolveSibling(""));
    Files.writeString(file, content);
  }
}
