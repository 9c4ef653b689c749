package dev.surety.node.cluster;

import dev.surety.node.partition.EventLoops;
import dev.surety.protocol.HealthSignals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Reads from Linux how long the event loops ran and how long they waited for a core. A probe sees
 * only one wait of one loop. Thread-safe.
 */
final class RunQueueMeter {
  private static final int INTERVAL_COUNT = 2;

  private record Sample(long timeNs, int fileCount, long runNs, long waitNs) {}

  private final Queue<Path> files = new ConcurrentLinkedQueue<>();
  private final Deque<Sample> samples = new ArrayDeque<>();

  RunQueueMeter(EventLoops loops) {
    Stream.concat(loops.primary().stream(), loops.standby().stream())
        .forEach(loop -> loop.context().runOnContext(_ -> addCurrentThread()));
  }

  void takeSample() {
    int fileCount = 0;
    long runNs = 0;
    long waitNs = 0;
    try {
      for (Path file : files) {
        String[] fields = Files.readString(file).split(" ", -1);
        runNs += Long.parseLong(fields[0]);
        waitNs += Long.parseLong(fields[1]);
        fileCount++;
      }
    } catch (IOException | RuntimeException _) {
      fileCount = 0; // The kernel has no such statistics, or the process has no free descriptor.
    }
    addSample(new Sample(System.nanoTime(), fileCount, runNs, waitNs));
  }

  synchronized void describeLoops(HealthSignals.Builder signals) {
    if (samples.size() < 2) {
      return;
    }
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    if (first.fileCount() > 0 && first.fileCount() == last.fileCount()) {
      long intervalNs = Math.max(1, last.timeNs() - first.timeNs());
      signals
          .setLoopRunMillicores((int) (1000 * (last.runNs() - first.runNs()) / intervalNs))
          .setLoopWaitMillicores((int) (1000 * (last.waitNs() - first.waitNs()) / intervalNs));
    }
  }

  private synchronized void addSample(Sample sample) {
    if (samples.size() > INTERVAL_COUNT) {
      samples.removeFirst();
    }
    samples.addLast(sample);
  }

  private void addCurrentThread() {
    try {
      files.add(Path.of("/proc/thread-self/schedstat").toRealPath());
    } catch (IOException _) {
      // Only the probes of HealthProbes can find a starved node on this system.
    }
  }
}
