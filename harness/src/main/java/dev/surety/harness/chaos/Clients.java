package dev.surety.harness.chaos;

import dev.surety.harness.check.Findings;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.load.AppendHistory;
import dev.surety.harness.load.LoadGenerator;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.PlatformWorkload;
import dev.surety.harness.load.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The load and the probes of a run. They stop for a restore, and then use the restored cluster. */
final class Clients implements AutoCloseable {
  private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofMinutes(2);

  /** The load goes on until the last fault is removed, for at most this much longer. */
  private static final Duration MAX_OVERRUN = Duration.ofSeconds(40);

  private final ChaosRun.Options options;
  private final String streamPrefix;
  private final AppendHistory appends;
  private final Findings findings;
  private final Workload workload;
  private final List<OutcomeProbe> outcomeProbes = new ArrayList<>();
  private @Nullable LoadGenerator generator;
  private final List<Consumer<ClusterClient>> restoreChecks = new ArrayList<>();
  private volatile @Nullable ClusterClient activeClient;
  private @Nullable LoadRun load;
  private @Nullable ReadProbes probes;
  private int nextEventIndex;

  Clients(ChaosRun.Options options, String streamPrefix, AppendHistory appends, Findings findings) {
    this.options = options;
    this.streamPrefix = streamPrefix;
    this.appends = appends;
    this.findings = findings;
    workload =
        options.providers() == ProviderSet.PLATFORM
            ? new PlatformWorkload(options.seed(), streamPrefix)
            : new ChaosWorkload(options.seed(), streamPrefix, options.providers());
  }

  String getStreamPrefix() {
    return streamPrefix;
  }

  AppendHistory getAppends() {
    return appends;
  }

  /** Reads need not agree across a restore, so the probes take new streams. */
  synchronized void startClients(ClusterClient client) {
    generator = new LoadGenerator(client);
    activeClient = client;
    String probePrefix = streamPrefix + "/" + outcomeProbes.size();
    probes = new ReadProbes(client, probePrefix, appends, findings);
    outcomeProbes.add(new OutcomeProbe(probePrefix, options.providers(), findings));
    probes.startOutcomeProbe(outcomeProbes.getLast());
    startLoad(options.duration().plus(MAX_OVERRUN));
  }

  /** Returns null during a restore. */
  @Nullable ClusterClient getActiveClient() {
    return activeClient;
  }

  synchronized void addRestoreCheck(Consumer<ClusterClient> check) {
    restoreChecks.add(check);
  }

  synchronized void checkRestoredOutcomes(ClusterClient restored) {
    outcomeProbes.forEach(probe -> probe.checkRestore(restored::getJson));
    restoreChecks.forEach(check -> check.accept(restored));
  }

  /** Continues the workload where it has stopped. */
  synchronized void startLoad(Duration duration) {
    stopLoad();
    if (generator != null) {
      int firstIndex = nextEventIndex;
      load =
          generator.startRun(
              index -> workload.createEvent(firstIndex + index),
              options.eventsPerSecond(),
              duration);
    }
  }

  /** Events that were sent are still repeated until they are acknowledged. */
  synchronized void stopLoad() {
    if (load != null) {
      load.stop();
      nextEventIndex += load.getSentCount();
      load = null;
    }
  }

  /** Does nothing during a restore. */
  synchronized void startBurst(Workload burst, int eventCount) {
    if (generator != null) {
      generator.startBurst(burst, eventCount);
    }
  }

  synchronized void stopProbes() {
    if (probes != null) {
      probes.close();
      probes = null;
    }
  }

  /** Waits for every acknowledgement, and compares what the probes saw with the streams. */
  synchronized void finishClients() {
    if (generator != null) {
      for (LoadRun run : generator.getRuns()) {
        run.stop();
        run.waitForCompletion(ACKNOWLEDGEMENT_TIMEOUT);
        run.reportFailedAppends(findings);
      }
      recordRuns(generator);
    }
    if (probes != null) {
      probes.finishProbes();
    }
  }

  /** Abandons the requests in flight. No request follows until {@link #startClients}. */
  synchronized void stopClients() {
    stopProbes();
    if (generator != null) {
      generator.getRuns().forEach(run -> run.reportRejections(findings));
      recordRuns(generator);
    }
  }

  @Override
  public void close() {
    stopClients();
    appends.flushAppends();
  }

  private void recordRuns(LoadGenerator ending) {
    stopLoad();
    ending.close();
    generator = null;
    activeClient = null;
    ending
        .getRuns()
        .forEach(run -> findings.addCount("repeated_append_count", run.getRefusedCount()));
    appends.addRuns(ending.getRuns());
  }
}
