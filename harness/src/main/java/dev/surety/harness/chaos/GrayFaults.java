package dev.surety.harness.chaos;

import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.CpuAffinity;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Injects each {@link GrayFault}. It needs Linux and gcc, and no privileges. */
public final class GrayFaults implements AutoCloseable {
  private static final int MAX_NODE_COUNT = 6;
  private static final long PAUSE_PERIOD_MICROS = 800_000;
  private static final long PAUSE_MICROS = 700_000;
  private static final Duration SYNC_DELAY = Duration.ofMillis(200);
  private static final int BUSY_LOOP_COUNT = 16;

  /** Ends by itself if this process is killed. */
  private static final String BUSY_LOOP = "while kill -0 $PPID; do :; done";

  private final LocalCluster cluster;
  private final DiskShim diskShim;
  private final PeerLinks peerLinks;
  private final List<NodeLinks> nodeLinks = new ArrayList<>();

  /** Routes every connection of a cluster that has not started through a proxy. */
  public GrayFaults(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    int nodeCount = cluster.getNodes().size();
    if (nodeCount < 3 || nodeCount > MAX_NODE_COUNT) {
      throw new ClusterException(
          "--nodes: expected 3 to %d, actual %d".formatted(MAX_NODE_COUNT, nodeCount));
    }
    diskShim = new DiskShim(cluster.getOptions().directory(), cluster);
    PreloadLibrary.installLibrary("port_redirect", cluster.getOptions().directory(), cluster);
    peerLinks = new PeerLinks(cluster);
    for (int index = 0; index < nodeCount; index++) {
      nodeLinks.add(new NodeLinks(cluster, index, nodeCount * (nodeCount - 1) + 2 * index));
    }
  }

  /** Injects {@code fault}, holds it for {@code duration}, and removes it. */
  public void injectFault(GrayFault fault, int nodeIndex, Duration duration) throws IOException {
    ManagedProcess node = cluster.getNodes().get(nodeIndex);
    NodeLinks links = nodeLinks.get(nodeIndex);
    switch (fault) {
      case FREEZE -> {
        node.pause();
        Waits.sleep(duration);
        node.resume();
      }
      case ISOLATION -> {
        peerLinks.isolateNode(nodeIndex, true, true);
        links.blockClients();
        links.blockProviders();
        Waits.sleep(duration);
        peerLinks.healLinks(false);
      }
      case INTERMITTENT_PAUSE -> pauseIntermittently(node, duration);
      case CPU_STARVATION -> starveProcess(node, duration);
      case SLOW_FSYNC -> {
        diskShim.setSyncDelay(nodeIndex, SYNC_DELAY);
        Waits.sleep(duration);
        diskShim.clearFault(nodeIndex);
      }
      case COLD_RESTART -> {
        node.kill();
        Waits.sleep(duration);
        node.start();
      }
      case PROVIDER_REFUSAL -> {
        links.refuseProviderConnections();
        Waits.sleep(duration);
      }
      case PROVIDER_TIMEOUT -> {
        links.blockProviders();
        Waits.sleep(duration);
      }
      case LOSSY_LINK -> {
        peerLinks.setLossy(nodeIndex, true);
        links.setLossy(true);
        Waits.sleep(duration);
        peerLinks.setLossy(nodeIndex, false);
        links.setLossy(false);
      }
    }
    links.healLinks();
  }

  @Override
  public void close() throws IOException {
    peerLinks.close();
    for (NodeLinks links : nodeLinks) {
      links.close();
    }
  }

  static void pauseIntermittently(ManagedProcess node, Duration duration) {
    long startMicros = WallClock.getEpochMicros();
    long endMicros = startMicros + 1000 * duration.toMillis();
    for (long micros = startMicros; micros < endMicros; micros += PAUSE_PERIOD_MICROS) {
      node.pause();
      Waits.sleep(WallClock.getDurationUntil(micros + PAUSE_MICROS));
      node.resume();
      Waits.sleep(WallClock.getDurationUntil(micros + PAUSE_PERIOD_MICROS));
    }
  }

  /** Confines the process to one of its cores, which it shares with busy loops. */
  private static void starveProcess(ManagedProcess node, Duration duration) throws IOException {
    String cores = CpuAffinity.readCores(node.getPid()).orElseThrow();
    String firstCore = cores.split("[-,]", -1)[0];
    List<Process> busyLoops = new ArrayList<>();
    try {
      while (busyLoops.size() < BUSY_LOOP_COUNT) {
        busyLoops.add(
            new ProcessBuilder("taskset", "-c", firstCore, "sh", "-c", BUSY_LOOP).start());
      }
      CpuAffinity.setCores(node.getPid(), firstCore);
      Waits.sleep(duration);
    } finally {
      busyLoops.forEach(Process::destroyForcibly);
    }
    CpuAffinity.setCores(node.getPid(), cores);
  }
}
