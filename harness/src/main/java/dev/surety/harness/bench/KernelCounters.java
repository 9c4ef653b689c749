package dev.surety.harness.bench;

import dev.surety.harness.bench.CounterSeries.CounterKey;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/** Reads the counters of cores, disks, the loopback and threads from procfs. Not thread-safe. */
final class KernelCounters {
  static final String MACHINE_SECTION = "machine";
  static final String CORES_SUBJECT = "cluster_cores";

  private static final double TICKS_PER_SECOND = 100;
  private static final double BYTES_PER_MIB = 1 << 20;
  private static final int SECTOR_BYTES = 512;

  /** The columns of a core's line in /proc/stat. */
  private static final List<String> CORE_FIELDS =
      List.of(
          "user_s", "user_s", "system_s", "idle_s", "iowait_s", "system_s", "softirq_s", "steal_s");

  private final Path procDirectory;
  private final IntPredicate isClusterCore;
  private final Map<String, ThreadTimes> timesByThreadId = new HashMap<>();

  /** The totals of the threads, which include those that have exited. */
  private final Map<CounterKey, Double> threadTotals = new HashMap<>();

  private record ThreadTimes(double runSeconds, double queuedSeconds, double systemSeconds) {}

  KernelCounters(Path procDirectory, IntPredicate isClusterCore) {
    this.procDirectory = procDirectory;
    this.isClusterCore = isClusterCore;
  }

  /**
   * Returns every cumulative counter.
   *
   * @param elapsedSeconds the time since the last call. It counts as {@code blocked_s} for each
   *     thread that is now in uninterruptible sleep
   */
  Map<CounterKey, Double> readCounters(Map<String, Long> pidsByName, double elapsedSeconds)
      throws IOException {
    Map<CounterKey, Double> counters = new HashMap<>();
    readCores(counters);
    readDevices(counters);
    pidsByName.forEach(
        (name, pid) -> {
          File[] threads = procDirectory.resolve(pid + "/task").toFile().listFiles();
          for (File thread : Objects.requireNonNullElse(threads, new File[0])) {
            try {
              readThread(name, thread.toPath(), elapsedSeconds);
            } catch (IOException e) {
              // The thread has exited since the listing.
            }
          }
        });
    counters.putAll(threadTotals);
    return counters;
  }

  private void readCores(Map<CounterKey, Double> counters) throws IOException {
    for (String[] columns : readRows("stat")) {
      if (columns[0].matches("cpu\\d+")
          && isClusterCore.test(Integer.parseInt(columns[0].substring("cpu".length())))) {
        for (int index = 0; index < CORE_FIELDS.size(); index++) {
          counters.merge(
              new CounterKey(MACHINE_SECTION, CORES_SUBJECT, CORE_FIELDS.get(index)),
              Long.parseLong(columns[index + 1]) / TICKS_PER_SECOND,
              Double::sum);
        }
      }
    }
  }

  private void readDevices(Map<CounterKey, Double> counters) throws IOException {
    for (String[] columns : readRows("net/dev")) {
      if (columns[0].equals("lo")) {
        counters.put(
            new CounterKey(MACHINE_SECTION, "loopback", "sent_mib"),
            Long.parseLong(columns[1]) / BYTES_PER_MIB);
        counters.put(
            new CounterKey(MACHINE_SECTION, "loopback", "packet_count"),
            Double.valueOf(columns[2]));
      }
    }
    // Kernels before 5.5 have fewer columns.
    for (String[] columns : readRows("diskstats")) {
      if (columns.length >= 20) {
        Map.of(
                "read_mib", Long.parseLong(columns[5]) * SECTOR_BYTES / BYTES_PER_MIB,
                "written_mib", Long.parseLong(columns[9]) * SECTOR_BYTES / BYTES_PER_MIB,
                "busy_s", Long.parseLong(columns[12]) / 1e3,
                "flush_count", Double.valueOf(columns[18]),
                "flush_s", Long.parseLong(columns[19]) / 1e3)
            .forEach(
                (field, value) -> counters.put(new CounterKey("disks", columns[2], field), value));
      }
    }
  }

  private void readThread(String processName, Path directory, double elapsedSeconds)
      throws IOException {
    String stat = Files.readString(directory.resolve("stat"), StandardCharsets.ISO_8859_1);
    String[] schedule = Files.readString(directory.resolve("schedstat")).split(" ", -1);
    int nameEnd = stat.lastIndexOf(')');
    String[] columns = stat.substring(nameEnd + 2).split(" ", 14);
    var times =
        new ThreadTimes(
            Long.parseLong(schedule[0]) / 1e9,
            Long.parseLong(schedule[1]) / 1e9,
            Long.parseLong(columns[12]) / TICKS_PER_SECOND);
    ThreadTimes previous =
        Objects.requireNonNullElse(
            timesByThreadId.put(directory.getFileName().toString(), times),
            new ThreadTimes(0, 0, 0));
    String group =
        removeIndex(processName)
            + ":"
            + removeIndex(stat.substring(stat.indexOf('(') + 1, nameEnd));
    Map.of(
            "run_s", times.runSeconds() - previous.runSeconds(),
            "queued_s", times.queuedSeconds() - previous.queuedSeconds(),
            "system_s", times.systemSeconds() - previous.systemSeconds(),
            "blocked_s", columns[0].equals("D") ? elapsedSeconds : 0)
        .forEach(
            (field, increase) -> {
              threadTotals.merge(
                  new CounterKey("processes", processName, field), increase, Double::sum);
              threadTotals.merge(new CounterKey("threads", group, field), increase, Double::sum);
            });
  }

  /** Returns "raft-network" for "raft-network-2-". */
  private static String removeIndex(String name) {
    int end = name.length();
    while (end > 1 && !Character.isLetter(name.charAt(end - 1))) {
      end--;
    }
    return name.substring(0, end);
  }

  private List<String[]> readRows(String file) throws IOException {
    return Files.readAllLines(procDirectory.resolve(file)).stream()
        .map(line -> line.strip().split("[\\s:]+", -1))
        .toList();
  }
}
