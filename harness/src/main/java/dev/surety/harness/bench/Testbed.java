package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.check.Checker;
import dev.surety.harness.check.ClockOffsets;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.RecordCopies;
import dev.surety.harness.check.SendLog;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Seeds;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.AppendHistory;
import dev.surety.harness.load.EventSender;
import dev.surety.harness.load.LoadGenerator;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.Workload;
import dev.surety.harness.provider.MockProviders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A running cluster with its mock providers, the load on it, and the checker. Not thread-safe. */
public final class Testbed implements AutoCloseable {
  private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(10);
  private static final long MIN_FREE_BYTES = 1L << 30;

  private final ClusterClient client;
  private final MockProviders providers;
  private final @Nullable LocalCluster cluster;
  private final Path directory;
  private final Progress progress;
  private final SendLog sendLog;
  private final LoadGenerator generator;
  private final EffectTracker tracker;
  private final Findings findings = new Findings();
  private @Nullable LoadRun abandonedRun;
  private @Nullable RecordCopies copies;
  private final Duration initialClockLag;
  private final SplittableRandom seeds = Seeds.createGenerator();
  private final String streamPrefix = HexFormat.of().toHexDigits(seeds.nextInt());

  /**
   * @param cluster the cluster's processes, or null if this program did not start them
   * @param directory holds the checker's files
   */
  public Testbed(
      ClusterClient client,
      MockProviders providers,
      @Nullable LocalCluster cluster,
      LoadGenerator generator,
      Path directory,
      Progress progress)
      throws IOException {
    this.client = client;
    this.providers = providers;
    this.cluster = cluster;
    this.generator = generator;
    this.directory = directory;
    this.progress = progress;
    sendLog = new SendLog(directory.resolve("sent-events.bin"));
    tracker = new EffectTracker(providers);
    initialClockLag = cluster == null ? ClockOffsets.measureMaxLag(client) : Duration.ZERO;
  }

  public ClusterClient getClient() {
    return client;
  }

  public MockProviders getProviders() {
    return providers;
  }

  public EffectTracker getTracker() {
    return tracker;
  }

  public Progress getProgress() {
    return progress;
  }

  public LocalCluster getCluster() {
    if (cluster == null) {
      throw new IllegalStateException("The processes of an existing cluster cannot be controlled");
    }
    return cluster;
  }

  /** Returns the processes that this program started: none for an existing cluster. */
  List<ManagedProcess> getProcesses() {
    return cluster == null ? List.of() : cluster.getProcesses();
  }

  /** Returns whether the nodes and the providers are all reached over TLS. */
  boolean usesTls() throws IOException {
    return client.getNodeUrls().stream().allMatch(url -> client.findTlsContext(url) != null)
        && providers.getConfigurationYaml().contains("url: https://");
  }

  public long createSeed() {
    return seeds.nextLong();
  }

  /** Returns a prefix of stream names that no earlier run on this cluster has used. */
  public String getStreamPrefix(String role) {
    return streamPrefix + "-" + role;
  }

  public TrackedRun startRun(Workload workload, double eventsPerSecond, Duration duration) {
    return tracker.trackRun(generator.startRun(workload, eventsPerSecond, duration));
  }

  TrackedRun startRun(
      Workload workload, double eventsPerSecond, Duration duration, EventSender sender) {
    return tracker.trackRun(generator.startRun(workload, eventsPerSecond, duration, sender));
  }

  TrackedRun startBurst(Workload workload, int eventCount) {
    return tracker.trackRun(generator.startBurst(workload, eventCount));
  }

  /** Polls the condition. Fails at once if a process crashes or the disk fills up. */
  boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    return Waits.waitUntil(
        timeout,
        () -> {
          requireHealthy();
          tracker.readLog();
          return condition.getAsBoolean();
        });
  }

  /** Waits for a step that prepares a measurement, and fails if it does not finish. */
  void waitForSetup(String description, BooleanSupplier condition) {
    if (!waitUntil(SETUP_TIMEOUT, condition)) {
      throw new ClusterException(
          "Timed out after %d s waiting for %s".formatted(SETUP_TIMEOUT.toSeconds(), description));
    }
  }

  /** Returns false if an event has no acknowledgement or no effect after the timeout. */
  boolean waitForEffects(TrackedRun run, Duration timeout) {
    return waitUntil(timeout, () -> hasAllEffects(run));
  }

  /** Sends the events at once, and waits for the effect that each one has. */
  TrackedRun runBurst(Workload workload, int eventCount) {
    TrackedRun run = startBurst(workload, eventCount);
    waitForBurst(run);
    return run;
  }

  void waitForBurst(TrackedRun run) {
    waitForSetup("the effects of a burst", () -> hasAllEffects(run));
  }

  /** Sends the events at once, and waits until the processors have caught up with them. */
  void loadEvents(Workload workload, int eventCount) {
    waitForProcessors(startBurst(workload, eventCount).getRun());
  }

  /** Waits until the run is acknowledged and no processor is behind. */
  void waitForProcessors(LoadRun run) {
    waitForProcessors(run, 0);
  }

  void waitForProcessors(LoadRun run, int maxBehindHostCount) {
    waitForSetup("appends", run::isComplete);
    waitForProcessors(maxBehindHostCount);
  }

  public void waitForProcessors(int maxBehindHostCount) {
    waitForSetup(
        "the processors to catch up",
        () -> {
          JsonNode status = client.getJson("/v1/cluster");
          return status.path("complete").asBoolean()
              && status.path("behind_host_count").asLong() <= maxBehindHostCount;
        });
  }

  /** Returns the id of each partition's leader, or "" for a partition without one. */
  List<String> listLeaderIds() {
    return client
        .getJson("/v1/cluster/leaders")
        .path("leaders")
        .valueStream()
        .map(id -> id.asText(""))
        .toList();
  }

  /** The checker reads trimmed records from the result, which is closed with this testbed. */
  RecordCopies createRecordCopies() throws IOException {
    copies = new RecordCopies(directory);
    copies.attachClient(client);
    return copies;
  }

  long getOpenCount(String provider) {
    return client.getProviderStatus(provider).path("open_count").asLong();
  }

  void setPaused(String provider, boolean paused) {
    client.sendJson(
        "POST", "/v1/providers/" + provider + (paused ? "/pause" : "/resume"), new byte[0]);
  }

  public void requireHealthy() {
    for (ManagedProcess process : getProcesses()) {
      if (process.hasCrashed()) {
        throw new ClusterException(process.describeExit());
      }
    }
    if (directory.toFile().getUsableSpace() < MIN_FREE_BYTES) {
      throw new ClusterException("Less than 1 GiB is free in " + directory + ". See --data.");
    }
  }

  /**
   * Ends the load after the loss of every disk. The caller passes the appends of {@code run} on.
   */
  AppendHistory abandonRun(LoadRun run) {
    generator.close();
    abandonedRun = run;
    run.reportRejections(findings);
    var appends = new AppendHistory(sendLog, findings);
    appends.addRuns(List.of(run));
    return appends;
  }

  /** Ends the load, and checks everything that was sent. Call it once. */
  public Verdict checkPromises(CheckOptions options) throws IOException {
    progress.printLine("Waiting for the last outcomes, then checking every promise");
    List<LoadRun> runs =
        generator.getRuns().stream().filter(run -> !run.equals(abandonedRun)).toList();
    runs.forEach(LoadRun::stop);
    waitUntil(options.settleTimeout(), () -> runs.stream().allMatch(LoadRun::isComplete));
    generator.close();

    for (LoadRun run : runs) {
      run.writeTo(sendLog);
      run.reportFailedAppends(findings);
    }
    // The mock providers of an existing cluster may have served other runs, and its nodes have
    // their own clocks.
    CheckOptions scopedOptions =
        cluster == null
            ? options
                .withStreamPrefix(streamPrefix)
                .withClockTolerance(initialClockLag)
                .withClockTolerance(ClockOffsets.measureMaxLag(client))
            : options;
    // The checker waits for a provider to be idle, which one with a backlog is only when paused.
    options.backlogProviders().forEach(provider -> setPaused(provider, true));
    Verdict verdict;
    try {
      verdict = Checker.check(client, sendLog, providers, scopedOptions, findings);
    } finally {
      options.backlogProviders().forEach(provider -> setPaused(provider, false));
    }
    requireHealthy();
    return verdict;
  }

  @Override
  public void close() throws IOException {
    generator.close();
    sendLog.close();
    if (copies != null) {
      copies.close();
    }
  }

  private static boolean hasAllEffects(TrackedRun tracked) {
    LoadRun run = tracked.getRun();
    return run.isComplete() && tracked.getEffectCount() >= run.getAcknowledgedCount();
  }
}
