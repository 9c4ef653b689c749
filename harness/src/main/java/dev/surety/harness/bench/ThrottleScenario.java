package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.Behavior;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** How closely the calls for a backlog follow a provider's real limit, which moves at random. */
final class ThrottleScenario {
  static final String NAME = "throttle";

  private static final String PROVIDER = StandardMocks.PAYMENTS;
  private static final double CONFIGURED_PER_SECOND = Behavior.BALSA.requestsPerSecond();
  private static final double MIN_SHARE = 0.2;
  private static final double RECOVERED_SHARE = 0.9;

  /** During a burst the provider's bucket never gets another token. Zero would mean no limit. */
  private static final double BURST_PER_SECOND = 1e-9;

  private static final int PHASES_PER_BURST = 3;
  private static final int MIN_PHASE_MS = 5000;
  private static final int MAX_PHASE_MS = 15_000;
  private static final int STREAM_COUNT = 10_000;
  private static final int TARGET_COUNT = 64;
  private static final long SECOND_MICROS = 1_000_000;
  private static final Duration WARM_UP = Duration.ofSeconds(10);
  private static final Duration BURST = Duration.ofSeconds(1);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration MEASUREMENT = Duration.ofMinutes(2);

  private record Phase(long startMicros, long endMicros, double limitPerSecond) {}

  private final Testbed testbed;
  private final List<ProviderLogEntry> entries = new ArrayList<>();

  private ThrottleScenario(Testbed testbed) {
    this.testbed = testbed;
    testbed.getTracker().addListener(entries::add);
  }

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    Duration duration = runner.getOptions().getDuration(MEASUREMENT);
    runner.runMeasurement(testbed -> new ThrottleScenario(testbed).measure(duration, report));
  }

  private CheckOptions measure(Duration duration, ObjectNode report) throws IOException {
    loadBacklog(duration.plus(WARM_UP).plus(RECOVERY_TIMEOUT));
    runPhase(CONFIGURED_PER_SECOND, WARM_UP);
    report.put("recovery_ms", measureRecoveryMs());

    testbed.getProgress().printLine("Moving the real limit for %d s", duration.toSeconds());
    var random = new SplittableRandom(testbed.createSeed());
    // The bucket starts empty, so that no effect is paid for by the time before the measurement.
    List<Phase> phases = new ArrayList<>();
    long remainingMs = duration.toMillis();
    for (int index = 0; remainingMs > 0; index++) {
      if (index % PHASES_PER_BURST == 0) {
        phases.add(runPhase(BURST_PER_SECOND, BURST));
      }
      long phaseMs = Math.min(remainingMs, random.nextInt(MIN_PHASE_MS, MAX_PHASE_MS));
      double limit = CONFIGURED_PER_SECOND * random.nextDouble(MIN_SHARE, 1);
      phases.add(runPhase(limit, Duration.ofMillis(phaseMs)));
      remainingMs -= phaseMs;
    }
    runPhase(CONFIGURED_PER_SECOND, BURST); // The last calls take effect.
    writeFigures(report, phases);
    return CheckOptions.DEFAULT.withBacklogProviders(Set.of(PROVIDER));
  }

  private void loadBacklog(Duration duration) throws IOException {
    int count = (int) (CONFIGURED_PER_SECOND * duration.toSeconds());
    testbed.getProgress().printLine("Recording %,d obligations", count);
    testbed.setPaused(PROVIDER, true);
    // Every call that the provider admits is then one effect.
    testbed
        .getProviders()
        .updateBehavior(
            PROVIDER,
            behavior -> behavior.withAmbiguity(0, behavior.endings()).withDeclinedShare(0));
    var streams = StreamSet.createUniform(testbed.getStreamPrefix("throttled"), STREAM_COUNT);
    testbed.loadEvents(
        RelayWorkload.createSampled(testbed.createSeed(), streams, PROVIDER, TARGET_COUNT), count);
    testbed.setPaused(PROVIDER, false);
  }

  /**
   * Returns the time from a burst to the end of the first second with 90% of the limit, or null.
   */
  private @Nullable Long measureRecoveryMs() throws IOException {
    testbed.getProgress().printLine("Throttling every call for a second");
    runPhase(BURST_PER_SECOND, BURST);
    long startMicros = runPhase(CONFIGURED_PER_SECOND, Duration.ZERO).startMicros();
    for (int seconds = 1; seconds <= RECOVERY_TIMEOUT.toSeconds(); seconds++) {
      long endMicros = startMicros + seconds * SECOND_MICROS;
      testbed.waitUntil(
          Duration.ofSeconds(2), () -> WallClock.getEpochMicros() > endMicros + SECOND_MICROS / 2);
      testbed.getTracker().readLog();
      var second = new Phase(endMicros - SECOND_MICROS, endMicros, CONFIGURED_PER_SECOND);
      if (countEntries(second, ProviderLogEntry::isEffect)
          >= RECOVERED_SHARE * CONFIGURED_PER_SECOND) {
        return seconds * 1000L;
      }
    }
    return null;
  }

  private Phase runPhase(double limitPerSecond, Duration duration) throws IOException {
    long startMicros = WallClock.getEpochMicros();
    testbed
        .getProviders()
        .updateBehavior(PROVIDER, behavior -> behavior.withRequestsPerSecond(limitPerSecond));
    Waits.sleep(duration);
    return new Phase(startMicros, WallClock.getEpochMicros(), limitPerSecond);
  }

  private void writeFigures(ObjectNode report, List<Phase> phases) throws IOException {
    testbed.getTracker().readLog();
    ArrayNode details = report.putArray("phases");
    double capacity = 0;
    for (Phase phase : phases) {
      double seconds = (double) (phase.endMicros() - phase.startMicros()) / SECOND_MICROS;
      capacity += seconds * phase.limitPerSecond();
      details
          .addObject()
          .put("duration_ms", Math.round(seconds * 1000))
          .put("limit_per_second", Math.round(phase.limitPerSecond()))
          .put("effect_count", countEntries(phase, ProviderLogEntry::isEffect))
          .put("throttled_count", countEntries(phase, ThrottleScenario::isThrottled));
    }
    var all = new Phase(phases.getFirst().startMicros(), phases.getLast().endMicros(), 0);
    report
        .put(
            "quota_utilization",
            BacklogScenario.roundShare(countEntries(all, ProviderLogEntry::isEffect) / capacity))
        .put(
            "throttled_share",
            BacklogScenario.roundShare(
                (double) countEntries(all, ThrottleScenario::isThrottled)
                    / countEntries(all, ProviderLogEntry::isRequest)));
  }

  private long countEntries(Phase phase, Predicate<ProviderLogEntry> filter) {
    return entries.stream()
        .filter(entry -> entry.timeMicros() >= phase.startMicros())
        .filter(entry -> entry.timeMicros() < phase.endMicros())
        .filter(filter)
        .count();
  }

  private static boolean isThrottled(ProviderLogEntry entry) {
    return entry.result() == Result.THROTTLED;
  }
}
