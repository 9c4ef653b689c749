package dev.surety.harness.chaos;

import dev.surety.harness.check.Findings;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.load.LoadGenerator;
import dev.surety.harness.provider.MockProviders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Three nodes, two workers and the mocks as child processes, with every kind of fault. */
final class LocalTarget implements ChaosTarget {
  private final ChaosRun.Options options;
  private final Timeline timeline;
  private final Findings findings;
  private final LocalCluster cluster;
  private final MockProviders mocks;
  private final PeerLinks links;
  private final NodeFaults nodeFaults;
  private final WorkerFaults workerFaults;
  private final Map<Fault, String> unavailableFaults = new EnumMap<>(Fault.class);

  /** Starts no process. */
  LocalTarget(
      ChaosRun.Options options,
      Path directory,
      PortRange ports,
      Timeline timeline,
      Findings findings)
      throws IOException {
    this.options = options;
    this.timeline = timeline;
    this.findings = findings;
    cluster = new LocalCluster(ClusterOptions.of(directory, ports, null));
    mocks = cluster.getMocks().getProviders();
    cluster
        .getMocks()
        .getProcess()
        .getSpec()
        .setOption("--seed", options.seed())
        .addArguments(options.providers() == ProviderSet.VENDOR ? List.of("--vendor") : List.of());
    cluster
        .getNodes()
        .forEach(node -> node.getSpec().setDescriptorLimit(ClientFaults.DESCRIPTOR_LIMIT));
    if (options.providers() == ProviderSet.VENDOR) {
      unavailableFaults.put(Fault.LARGE_PAYLOADS, "the vendors take no payload of this size");
    }
    links = new PeerLinks(cluster);
    nodeFaults = new NodeFaults(cluster, links, installDiskShim(), timeline, findings);
    workerFaults = new WorkerFaults(cluster.getWorkers(), timeline, findings);
  }

  @Override
  public void start() {
    cluster.start();
  }

  @Override
  public ClusterClient getClient() {
    return cluster.getClient();
  }

  @Override
  public MockProviders getMocks() {
    return mocks;
  }

  @Override
  public String getStreamSuffix() {
    return "";
  }

  @Override
  public Duration measureClockLag() {
    return Duration.ZERO;
  }

  @Override
  public Map<Fault, String> getUnavailableFaults() {
    return unavailableFaults;
  }

  @Override
  public void injectFaults(
      FaultSchedule schedule, Duration duration, LoadGenerator generator, String streamPrefix)
      throws IOException {
    schedule.runTracks(
        Map.of(
            Fault.Track.NODES,
            nodeFaults,
            Fault.Track.WORKERS,
            workerFaults,
            Fault.Track.CLIENTS,
            new ClientFaults(cluster, generator, streamPrefix, timeline),
            Fault.Track.PROVIDERS,
            new ProviderFaults(mocks, options.providers().listNames(), timeline)),
        duration);
    findings.addCount("proxied_peer_byte_count", links.getForwardedByteCount());
  }

  @Override
  public void waitForRecovery() {
    workerFaults.restartCrashedWorkers();
    nodeFaults.waitForRecovery();
  }

  @Override
  public void reportCrashes() {
    cluster.getProcesses().stream()
        .filter(ManagedProcess::hasCrashed)
        .forEach(process -> findings.report(Kind.PROCESS_CRASH, process.describeExit()));
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    links.close();
  }

  private @Nullable DiskShim installDiskShim() throws IOException {
    String reason = "it needs Linux";
    if (System.getProperty("os.name", "").equals("Linux")) {
      try {
        return new DiskShim(cluster.getOptions().directory(), cluster);
      } catch (ClusterException e) {
        reason = String.valueOf(e.getMessage());
      }
    }
    unavailableFaults.put(Fault.SLOW_DISK, reason);
    unavailableFaults.put(Fault.FULL_DISK, reason);
    unavailableFaults.put(Fault.READ_ERROR, reason);
    return null;
  }
}
