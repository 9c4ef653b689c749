package dev.surety.harness.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.cluster.PortRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The suite fails each wrong worker, and names the rule that it breaks. */
@Timeout(600)
class DistortedWorkersIT {
  private static final Duration LONG_TIME = Duration.ofMinutes(3);

  /** On idle cores, a correct worker needs less for each step. Its longest is the read timeout. */
  private static final Duration OMISSION_TIMEOUT = Duration.ofSeconds(4);

  @TempDir static Path directory;
  private static ConformanceSuite suite;

  @BeforeAll
  static void startCluster() {
    suite = new ConformanceSuite(directory, PortRange.findFreeRange());
    suite.getCluster().start();
  }

  @AfterAll
  static void stopCluster() {
    suite.getCluster().close();
  }

  static Stream<Distortion> listDistortions() {
    return Stream.of(
            Distortion.listConnectionDistortions(),
            Distortion.listEventDistortions(),
            Distortion.listStateDistortions(),
            Distortion.listSchedulingDistortions())
        .flatMap(List::stream);
  }

  /**
   * Only the expected rule has a short timeout or a long observation, so load changes no verdict.
   */
  @ParameterizedTest
  @MethodSource("listDistortions")
  void namesTheBrokenRule(Distortion distortion) {
    Rule expected = distortion.rule();
    boolean isOmission = distortion.isOmission();
    var timing =
        new Timing(
            rule -> rule == expected && isOmission ? OMISSION_TIMEOUT : LONG_TIME,
            rule ->
                rule == expected && needsObservation(rule) ? LONG_TIME : Timing.OBSERVATION_TIME);

    Optional<RuleViolation> violation = runCheck(distortion, timing);

    assertThat(violation).as("%s", distortion).isPresent();

    assertThat(violation.get().getRule())
        .as("%s: %s", distortion, violation.get())
        .isEqualTo(expected);
    assertThat(violation.get().getMessage().matches("(?s)no .* within \\d+ s.*"))
        .as("%s: %s", distortion, violation.get())
        .isEqualTo(isOmission);
  }

  @Test
  void passesTheWorkerBehindAProxyThatAltersNothing() {
    try (var worker = new DistortedWorker(directory.resolve("url"))) {
      assertThat(
              suite.runCheck(
                  Check.LOST_CONNECTION, worker.buildCommand(), Timing.withTimeout(LONG_TIME)))
          .isEmpty();
    }
  }

  @Test
  void reportsACommandThatNeverConnects() {
    RuleViolation violation =
        suite
            .runCheck(
                Check.HELLO, List.of("sleep", "600"), Timing.withTimeout(Duration.ofSeconds(1)))
            .orElseThrow();

    assertThat(violation.getRule()).isEqualTo(Rule.CONNECT);
    assertThat(violation)
        .hasMessageContainingAll("no hello from COMMAND within 1 s", "no request has arrived");
  }

  /** These distortions show as something that starts too early. */
  private static boolean needsObservation(Rule rule) {
    return rule == Rule.ONE_AT_A_TIME || rule == Rule.SERIAL || rule == Rule.EXCLUSIVE;
  }

  private static Optional<RuleViolation> runCheck(Distortion distortion, Timing timing) {
    try (var worker = new DistortedWorker(directory.resolve("url"))) {
      distortion.setUp().accept(worker);
      return suite.runCheck(distortion.check(), worker.buildCommand(), timing);
    }
  }
}
