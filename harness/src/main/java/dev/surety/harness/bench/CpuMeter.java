package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.MockProcess;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/** The CPU time that each process has used since this object was created. */
final class CpuMeter {
  static final String LOAD_NAME = "load";

  private final Testbed testbed;
  private final Map<String, Duration> startTimes;

  CpuMeter(Testbed testbed) {
    this.testbed = testbed;
    startTimes = readCpuTimes();
  }

  /** Adds {@code cpu_seconds} to the report, and returns the sum over nodes and workers. */
  double writeTo(ObjectNode report) {
    ObjectNode secondsByProcess = report.putObject("cpu_seconds");
    double clusterSeconds = 0;
    for (var entry : readCpuTimes().entrySet()) {
      String name = entry.getKey();
      double seconds =
          entry.getValue().minus(startTimes.getOrDefault(name, Duration.ZERO)).toMillis() / 1e3;
      secondsByProcess.put(name, seconds);
      if (!name.equals(LOAD_NAME) && !name.equals(MockProcess.NAME)) {
        clusterSeconds += seconds;
      }
    }
    return clusterSeconds;
  }

  private Map<String, Duration> readCpuTimes() {
    var times = new LinkedHashMap<String, Duration>();
    for (ManagedProcess process : testbed.getProcesses()) {
      times.put(process.getName(), process.getCpuTime());
    }
    ProcessHandle.current().info().totalCpuDuration().ifPresent(time -> times.put(LOAD_NAME, time));
    return times;
  }
}
