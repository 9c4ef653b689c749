package dev.surety.harness.chaos;

import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.check.Checker;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.SendLog;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.LoadGenerator;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.provider.Behavior.Ending;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** One run: load and probes while the faults last, then recovery, then the checker. */
final class ChaosRun {
  private static final double AMBIGUOUS_SHARE = 0.03;
  private static final double DECLINED_SHARE = 0.02;
  private static final Duration WARM_UP = Duration.ofSeconds(2);
  private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofMinutes(2);

  /** The load goes on until the last fault is removed, for at most this much longer. */
  private static final Duration MAX_OVERRUN = Duration.ofSeconds(40);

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

  Verdict execute(ChaosTarget target, FaultSchedule schedule, Path directory)
      throws IOException, InterruptedException {
    for (String provider : options.providers().listNames()) {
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
    try (SendLog sendLog = new SendLog(directory.resolve("sent-events.log"))) {
      try (LoadGenerator generator = new LoadGenerator(target.getClient());
          ReadProbes probes = new ReadProbes(target.getClient(), streamPrefix, sendLog, findings)) {
        LoadRun load =
            generator.startRun(
                new ChaosWorkload(options.seed(), streamPrefix, options.providers()),
                options.eventsPerSecond(),
                options.duration().plus(MAX_OVERRUN));
        Waits.sleep(WARM_UP);
        target.injectFaults(schedule, options.duration());
        load.stop();
        timeline.record("the faults have stopped");
        target.waitForRecovery();
        recordLoad(load, sendLog);
        probes.finishProbes();
      } catch (ClusterException e) {
        findings.report(Kind.NO_RECOVERY, String.valueOf(e.getMessage()));
        return findings.toVerdict();
      }
      timeline.record("checking, once each stream has settled");
      CheckOptions checkOptions = options.checkOptions().withStreamPrefix(streamPrefix);
      Checker.check(target.getClient(), sendLog, target.getMocks(), checkOptions, findings);
      target.reportCrashes();
      timeline.record("checked");
      return findings.toVerdict();
    }
  }

  private void recordLoad(LoadRun load, SendLog sendLog) {
    if (!load.waitForCompletion(ACKNOWLEDGEMENT_TIMEOUT)) {
      throw new ClusterException(
          "%d of %d appends were acknowledged; refusals: %s"
              .formatted(
                  load.getAcknowledgedCount(), load.getSentCount(), load.getRefusalCounts()));
    }
    load.getRejections().values().forEach(reply -> findings.report(Kind.UNEXPECTED_REPLY, reply));
    findings.addCount("repeated_append_count", load.getRefusedCount());
    load.writeTo(sendLog);
  }
}
