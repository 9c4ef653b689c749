package dev.surety.harness.chaos;

import dev.surety.harness.check.Findings;
import dev.surety.harness.check.RecordCopies;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Sdk;
import dev.surety.harness.provider.MockProviders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes, two workers and the mocks as child processes, with every kind of fault. */
final class LocalTarget implements ChaosTarget {
  /** Above every pause of a node. The default of 10 minutes exceeds the settle timeout. */
  private static final Duration MAX_SENDER_PAUSE = Duration.ofSeconds(30);

  private final ChaosRun.Options options;
  private final @Nullable String archiveUrl;
  private final @Nullable DiskShim archiveShim;
  private final Timeline timeline;
  private final Findings findings;
  private final LocalCluster cluster;
  private final MockProviders mocks;
  private final PeerLinks links;
  private final NodeFaults nodeFaults;
  private final WorkerFaults workerFaults;
  private final ErasureFaults erasures;
  private final RecordCopies copies;
  private final TrimFault trims;
  private final Map<Fault, String> unavailableFaults = new EnumMap<>(Fault.class);

  /** Starts no process. */
  LocalTarget(
      ChaosRun.Options options,
      ClusterShape shape,
      List<Fault> faults,
      @Nullable String archiveUrl,
      Path directory,
      PortRange ports,
      Timeline timeline,
      Findings findings)
      throws IOException {
    this.options = options;
    this.archiveUrl = archiveUrl;
    this.timeline = timeline;
    this.findings = findings;
    cluster =
        new LocalCluster(new ClusterOptions(directory, ports, shape.getNodeCount(), 2, null, null));
    shape.configureCluster(cluster);

    mocks = cluster.getMocks().getProviders();
    cluster
        .getMocks()
        .getProcess()
        .getSpec()
        .setOption("--seed", options.seed())
        .addArguments(options.providers().listMockOptions());
    cluster
        .getNodes()
        .forEach(node -> node.getSpec().setDescriptorLimit(ClientFaults.DESCRIPTOR_LIMIT));
    if (options.providers() == ProviderSet.VENDOR) {
      unavailableFaults.put(Fault.LARGE_PAYLOADS, "the vendors take no payload of this size");
      unavailableFaults.put(
          Fault.ERASE_STREAM, "the vendor mocks do not log the stream of an effect");
    }
    if (options.providers() == ProviderSet.PLATFORM) {
      installPlatformExample();
    }
    links = new PeerLinks(cluster);
    DiskShim diskShim =
        installShim(
            "DISK", cluster::getDataDirectory, Fault.SLOW_DISK, Fault.FULL_DISK, Fault.READ_ERROR);
    nodeFaults = new NodeFaults(cluster, shape, links, diskShim, timeline, findings);
    copies = new RecordCopies(directory);
    copies.attachClient(cluster.getClient());
    trims = new TrimFault(cluster, nodeFaults, copies, timeline);
    archiveShim = installArchiveShim();
    RestoreProcedure.createWitnessDirectories(cluster);
    if (archiveUrl == null) {
      Stream.of(Fault.values())
          .filter(Fault::isDisaster)
          .forEach(fault -> unavailableFaults.put(fault, "it needs an archive"));
    } else if (faults.stream().anyMatch(Fault::isDisaster)) {
      cluster.getMocks().setMaxSenderPause(MAX_SENDER_PAUSE);
    }
    workerFaults = new WorkerFaults(cluster.getWorkers(), timeline, findings);
    erasures = new ErasureFaults(cluster, archiveUrl, options, timeline, findings);
  }

  /** Uses the distribution's jar and providers' file, with only the mocks' port changed. */
  private void installPlatformExample() throws IOException {
    Path example = ProcessSpec.getHome().resolve("examples/platform");
    cluster.addProcessors(List.of(example.resolve("platform.jar")));
    String providers =
        Files.readString(example.resolve("providers.yaml"))
            .replace("\nproviders:\n", "\n")
            .replace("http://127.0.0.1:9001", cluster.getMocks().getUrl().toString());
    cluster.getMocks().setConfigurationEditor(yaml -> yaml + providers);
  }

  void setSdk(Sdk sdk) {
    cluster.setSdk(sdk);
  }

  @Override
  public void start() {
    cluster.start();
    if (archiveUrl != null) {
      cluster.enableArchive(archiveUrl, RestoreProcedure.RETENTION);
    }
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
  public void injectFaults(FaultSchedule schedule, Duration duration, Clients clients)
      throws IOException {
    Map<Fault.Track, FaultInjector> injectors = new EnumMap<>(Fault.Track.class);
    FaultInjector nodeInjector = createNodeInjector(clients);
    FaultInjector trimInjector = trims.createInjector(clients.getStreamPrefix());
    injectors.put(
        Fault.Track.NODES,
        (fault, random, outages) ->
            (fault == Fault.TRIM ? trimInjector : nodeInjector)
                .injectFault(fault, random, outages));
    injectors.put(Fault.Track.WORKERS, workerFaults);
    injectors.put(Fault.Track.ERASURES, erasures.createInjector(clients));
    injectors.put(Fault.Track.CLIENTS, new ClientFaults(cluster, clients, timeline));
    injectors.put(
        Fault.Track.PROVIDERS,
        new ProviderFaults(mocks, options.providers().listMockNames(), timeline));
    if (archiveShim != null) {
      injectors.put(Fault.Track.ARCHIVE, new ArchiveFaults(archiveShim, timeline));
    }
    schedule.runTracks(injectors, duration);
    findings.addCount("proxied_peer_byte_count", links.getForwardedByteCount());
  }

  @Override
  public void waitForRecovery() {
    workerFaults.restartCrashedWorkers();
    nodeFaults.waitForRecovery();
    erasures.finishErasures();
    trims.finishTrims(findings);
  }

  @Override
  public void checkErasures() throws IOException {
    erasures.checkErasures();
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
    copies.close();
  }

  private FaultInjector createNodeInjector(Clients clients) {
    if (archiveUrl == null) {
      return nodeFaults;
    }
    var procedure = new RestoreProcedure(cluster, archiveUrl, clients, copies, timeline);
    var disasters = new DisasterFaults(cluster, nodeFaults, procedure, clients, timeline);
    return (fault, random, outages) ->
        (fault.isDisaster() ? disasters : nodeFaults).injectFault(fault, random, outages);
  }

  private @Nullable DiskShim installArchiveShim() throws IOException {
    Fault[] faults = {Fault.SLOW_ARCHIVE, Fault.FAILING_ARCHIVE, Fault.HUNG_ARCHIVE};
    if (archiveUrl == null || archiveUrl.contains("://")) {
      Stream.of(faults).forEach(it -> unavailableFaults.put(it, "it needs an archive directory"));
      return null;
    }
    Path directory = Files.createDirectories(Path.of(archiveUrl)).toRealPath();
    return installShim("ARCHIVE", _ -> directory, faults);
  }

  /** Returns null, and marks {@code faults} as unavailable, if the library cannot be built. */
  private @Nullable DiskShim installShim(
      String name, IntFunction<Path> faultyDirectories, Fault... faults) throws IOException {
    String reason = "it needs Linux";
    if (System.getProperty("os.name", "").equals("Linux")) {
      Path directory =
          cluster.getOptions().directory().resolve(name.toLowerCase(Locale.ROOT) + "-shim");
      try {
        return new DiskShim(directory, cluster, name, faultyDirectories);
      } catch (ClusterException e) {
        reason = String.valueOf(e.getMessage());
      }
    }
    for (Fault fault : faults) {
      unavailableFaults.put(fault, reason);
    }
    return null;
  }
}
