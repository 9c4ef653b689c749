package dev.surety.harness.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.FakeNode;
import dev.surety.harness.provider.MockProviderServer;
import dev.surety.harness.provider.MockProviders;
import dev.surety.harness.provider.StandardMocks;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each rule of a fault run reports the failure that it is for. */
class ChaosRunTest {
  private static final String EXPIRED_OBLIGATION =
      """
      {"end_offset":2,"records":[
        {"offset":0,"committed_at":"2001-01-01T00:00:00Z","event":{"type":"surety.obligation.recorded",
         "data":{"obligation_id":"a","expires_at":"2001-01-01T00:00:05Z"}}},
        {"offset":1,"committed_at":"2001-01-01T00:00:05Z","event":{"type":"surety.obligation.settled",
         "data":{"obligation_id":"a","outcome":"expired","cause":"deadline"}}}]}
      """;

  private final Timeline timeline = new Timeline(new PrintWriter(new StringWriter()));

  @Test
  void checksTheHistoryOfARunThatDoesNotRecover(@TempDir Path directory) throws Exception {
    var options =
        new ChaosRun.Options(
            1,
            Duration.ZERO,
            50,
            ProviderSet.MOCK,
            CheckOptions.DEFAULT.withSettleTimeout(Duration.ZERO));
    var mockOptions =
        new MockProviderServer.Options("127.0.0.1", 0, directory.resolve("log"), 1, 1);
    try (var mocks = MockProviderServer.start(mockOptions, StandardMocks::createAll);
        var node =
            new FakeNode(
                () -> {},
                request -> request.path().contains("probe") ? "{}" : EXPIRED_OBLIGATION)) {
      var target = new UnrecoverableTarget(node.getClient(), new MockProviders(mocks.getUrl()));

      Verdict verdict =
          new ChaosRun(options, timeline, new Findings())
              .execute(target, new FaultSchedule(1, List.of(), false), directory);

      assertThat(verdict.violationCounts())
          .containsKeys(Kind.NO_RECOVERY, Kind.LOST_EVENT, Kind.TOO_MANY_EXPIRED);
    }
  }

  @Test
  void findsAnExpiryThatWasReadAndThenLostInARestore() throws Exception {
    var findings = new Findings();
    var probe = new OutcomeProbe("run", ProviderSet.MOCK, findings);
    try (var node = new FakeNode(() -> {}, _ -> EXPIRED_OBLIGATION)) {
      probe.readOutcomes(node.getClient(), node.getClient().getNodeUrls().getFirst());
    }
    JsonNode page = new ObjectMapper().readTree(EXPIRED_OBLIGATION);
    ArrayNode records = page.withArray("records");

    records.remove(0);
    probe.checkRestore(_ -> page);
    assertThat(findings.toVerdict().violationCounts()).isEmpty();

    records.removeAll();
    probe.checkRestore(_ -> page);
    assertThat(findings.toVerdict().violationCounts()).containsOnlyKeys(Kind.LOST_OUTCOME);
  }

  @Test
  void rejectsARecoveryThatEndsAfterTheDeadline() {
    recoverAfter(119);
    assertThat(timeline.listLines().getLast()).endsWith("after 119000 ms, every node is ready");
    assertThatThrownBy(() -> recoverAfter(121)).hasMessageContaining("no recovery within 120 s");
  }

  @Test
  void outageAffectsOnlyTheObligationsAroundIt() {
    var outages = new Outages();
    outages.startOutage(Fault.Track.NODES, 20_000);
    outages.endOutage(Fault.Track.WORKERS, 25_000);
    assertThat(outages.affectsObligation("chat", 90_000)).isTrue();

    outages.endOutage(Fault.Track.NODES, 30_000);
    assertThat(
            IntStream.of(14_999, 15_000, 35_000, 35_001)
                .filter(timeMs -> outages.affectsObligation("chat", timeMs)))
        .containsExactly(15_000, 35_000);
  }

  @Test
  void providerOutageAffectsOnlyItsOwnObligations() {
    var outages = new Outages();
    outages.startOutage(Fault.Track.PROVIDERS, 20_000, "chat"::equals);
    outages.endOutage(Fault.Track.PROVIDERS, 30_000);

    assertThat(outages.affectsObligation("chat", 25_000)).isTrue();
    assertThat(outages.affectsObligation("payments", 25_000)).isFalse();
  }

  @Test
  void faultThatCouldNotBeInjectedIsNotCounted() {
    var schedule = new FaultSchedule(1, List.of(Fault.READ_ERROR), false);
    FaultInjector injector =
        (_, _, _) -> {
          throw new ClusterException("no table file");
        };

    assertThatThrownBy(
            () -> schedule.runTracks(Map.of(Fault.Track.NODES, injector), Duration.ofHours(1)))
        .hasMessage("no table file");
    assertThat(schedule.getInjectionCounts()).isEmpty();
  }

  /** The first probe ends after 110 s with a problem, and the second without one. */
  private void recoverAfter(int seconds) {
    var clockSeconds = new AtomicLong();
    RecoveryWait.waitForRecovery(
        () ->
            clockSeconds.getAndUpdate(now -> now == 0 ? 110 : seconds) == 0
                ? Optional.of("no leader")
                : Optional.empty(),
        () -> TimeUnit.SECONDS.toNanos(clockSeconds.get()),
        timeline);
  }

  private record UnrecoverableTarget(ClusterClient getClient, MockProviders getMocks)
      implements ChaosTarget {
    @Override
    public void start() {}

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
      return Map.of();
    }

    @Override
    public void injectFaults(FaultSchedule schedule, Duration duration, Clients clients) {}

    @Override
    public void waitForRecovery() {
      throw new ClusterException("no leader");
    }

    @Override
    public void reportCrashes() {}

    @Override
    public void close() {}
  }
}
