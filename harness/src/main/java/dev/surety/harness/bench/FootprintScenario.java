package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The resident memory of a node under the Balsa workload, and the heap that a host costs. */
final class FootprintScenario {
  private static final Duration MEASUREMENT = Duration.ofMinutes(3);

  /** Hosts are activated at about ten times Balsa's peak, since a burst would inflate the heaps. */
  private static final int ACTIVATIONS_PER_SECOND = 4000;

  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("Total\\s+\\d+\\s+(\\d+)");

  private FootprintScenario() {}

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(testbed -> measure(testbed, runner.getOptions(), report));
  }

  static long getMaxRssMib(List<ManagedProcess> processes) {
    return processes.stream().mapToLong(ManagedProcess::getRssBytes).max().orElseThrow() >> 20;
  }

  private static CheckOptions measure(Testbed testbed, BenchOptions options, ObjectNode report) {
    LocalCluster cluster = testbed.getCluster();
    int streamCount = options.getStreamCount(BalsaWorkload.STREAM_COUNT);
    var streams = StreamSet.createUniform(testbed.getStreamPrefix("project"), streamCount);
    activateHosts(
        testbed, StreamSet.createUniform(testbed.getStreamPrefix("warm-up"), 4000), false);
    long nodeBytes = measureLiveHeap(cluster.getNodes());
    long workerBytes = measureLiveHeap(cluster.getWorkers());
    // These hosts hold a counter and nothing else, so all of the growth is beyond their state.
    activateHosts(testbed, streams, false);
    long nodeBytesPerHost = (measureLiveHeap(cluster.getNodes()) - nodeBytes) / streamCount;
    long workerBytesPerHost = (measureLiveHeap(cluster.getWorkers()) - workerBytes) / streamCount;
    report.put("host_bytes", Math.max(0, nodeBytesPerHost) + Math.max(0, workerBytesPerHost));
    report
        .put("node_heap_bytes_per_host", nodeBytesPerHost)
        .put("worker_heap_bytes_per_host", workerBytesPerHost);

    activateHosts(testbed, streams, true);
    new BalsaProjects(testbed, options).startWorkload();
    var cpu = new CpuMeter(testbed);
    long nodeRssMib = 0;
    long workerRssMib = 0;
    for (long second = 0; second < options.getDuration(MEASUREMENT).toSeconds(); second++) {
      Waits.sleep(Duration.ofSeconds(1));
      testbed.requireHealthy();
      nodeRssMib = Math.max(nodeRssMib, getMaxRssMib(cluster.getNodes()));
      workerRssMib = Math.max(workerRssMib, getMaxRssMib(cluster.getWorkers()));
    }
    report.put("node_rss_mib", nodeRssMib).put("worker_rss_mib", workerRssMib);
    cpu.writeTo(report);
    report.put(
        "node_live_heap_mib",
        (measureLiveHeap(cluster.getNodes()) >> 20) / cluster.getNodes().size());
    report.put(
        "worker_live_heap_mib",
        (measureLiveHeap(cluster.getWorkers()) >> 20) / cluster.getWorkers().size());
    return CheckOptions.DEFAULT;
  }

  static void activateHosts(Testbed testbed, StreamSet streams, boolean setsState) {
    testbed
        .getProgress()
        .printLine(
            "Activating %,d hosts %s state", streams.getCount(), setsState ? "with" : "without");
    var run =
        testbed.startRun(
            RelayWorkload.createSequential(
                testbed.createSeed(), streams, EventData.NO_EFFECTS, setsState),
            ACTIVATIONS_PER_SECOND,
            Duration.ofMillis(Math.ceilDiv(1000L * streams.getCount(), ACTIVATIONS_PER_SECOND)));
    testbed.waitForProcessors(run.getRun());
  }

  /** Returns the bytes that survive a full collection, summed over the processes. */
  private static long measureLiveHeap(List<ManagedProcess> processes) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    long totalBytes = 0;
    for (ManagedProcess process : processes) {
      Matcher total =
          HISTOGRAM_TOTAL.matcher(Commands.run(jcmd, "" + process.getPid(), "GC.class_histogram"));
      if (!total.find()) {
        throw new ClusterException(
            "jcmd GC.class_histogram printed no total for " + process.getName());
      }
      totalBytes += Long.parseLong(total.group(1));
    }
    return totalBytes;
  }
}
