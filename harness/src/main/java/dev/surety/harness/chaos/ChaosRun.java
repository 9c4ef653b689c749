package dev.surety.harness.chaos;

import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.check.Checker;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.PlatformCheck;
import dev.surety.harness.check.SendLog;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.AppendHistory;
import dev.surety.harness.provider.Behavior.Ending;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** One run: load and probes while the faults last, then recovery, then the checker. */
final class ChaosRun {
  private static final double AMBIGUOUS_SHARE = 0.03;
  private static final double DECLINED_SHARE = 0.02;
  private static final Duration WARM_UP = Duration.ofSeconds(2);

  /** The load after the recovery, which the limit on expiries applies to in every run. */
  private static final Duration RECOVERED_LOAD_DURATION = Duration.ofSeconds(15);

  /** The parameters of a run. */
  record Options(
      long seed,
      Duration duration,
      double eventsPerSecond,
      ProviderSet providers,
      CheckOptions checkOptions) {}

  private final Options options;
  private final Timeline timeline;
  private final Findings findings;

  ChaosRun(Options options, Timeline timeline, Findings findings) {
    this.options = options;
    this.timeline = timeline;
    this.findings = findings;
  }

  Verdict execute(ChaosTarget target, FaultSchedule schedule, Path directory) throws IOException {
    for (String provider : options.providers().listLoadedNames()) {
      target
          .getMocks()
          .updateBehavior(
              provider,
              it ->
                  it.withAmbiguity(AMBIGUOUS_SHARE, Ending.AMBIGUOUS)
                      .withDeclinedShare(DECLINED_SHARE));
    }
    // An existing cluster may have the streams of an earlier run with this seed.
    String streamPrefix = "chaos-" + options.seed() + target.getStreamSuffix();
    Outages outages = schedule.getOutages();
    CheckOptions checkOptions =
        options
            .checkOptions()
            .withStreamPrefix(streamPrefix)
            .withClockTolerance(target.measureClockLag())
            .withExpiryScope(
                (stream, provider, recordedAtMs) ->
                    !ChaosWorkload.hasShortTtls(stream)
                        && !outages.affectsObligation(provider, recordedAtMs));
    try (SendLog sendLog = new SendLog(directory.resolve("sent-events.log"))) {
      var appends = new AppendHistory(sendLog, findings);
      try (var clients = new Clients(options, streamPrefix, appends, findings)) {
        clients.startClients(target.getClient());
        try {
          runLoad(target, schedule, clients);
          checkOptions = checkOptions.withClockTolerance(target.measureClockLag());
        } catch (ClusterException e) {
          findings.report(Kind.NO_RECOVERY, String.valueOf(e.getMessage()));
          timeline.record(String.valueOf(e.getMessage()));
        }
        clients.finishClients();
      } catch (ClusterException e) {
        findings.report(Kind.UNREADABLE_STREAM, String.valueOf(e.getMessage()));
      }
      timeline.record("checking, once each stream has settled");
      var platform = new PlatformCheck(target.getClient()::getJson, target.getMocks());
      try {
        platform.waitForResult(sendLog, checkOptions.settleTimeout());
      } catch (ClusterException e) {
        findings.report(Kind.UNREADABLE_STREAM, String.valueOf(e.getMessage()));
      }
      Checker.check(target.getClient(), sendLog, target.getMocks(), checkOptions, findings);
      platform.checkResult(findings);
      target.checkErasures();
      target.reportCrashes();
      timeline.record("checked");
      return findings.toVerdict();
    }
  }

  /** Throws ClusterException if the cluster does not recover from a fault. */
  private void runLoad(ChaosTarget target, FaultSchedule schedule, Clients clients)
      throws IOException {
    Waits.sleep(WARM_UP);
    target.injectFaults(schedule, options.duration(), clients);
    clients.stopLoad();
    timeline.record("the faults have stopped");
    target.waitForRecovery();
    schedule.getOutages().endOutage(Fault.Track.NODES, System.currentTimeMillis());
    timeline.record("the load continues without faults");
    clients.startLoad(RECOVERED_LOAD_DURATION);
    Waits.sleep(RECOVERED_LOAD_DURATION);
  }
}
