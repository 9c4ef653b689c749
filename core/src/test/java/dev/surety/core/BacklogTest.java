package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.PROVIDER;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.WaitReason;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many lanes that wait, for a permit or for their not_before time. */
class BacklogTest {
  /** More than a leader caches. */
  private static final int EXCESSIVE_LANE_COUNT = 100_000;

  private static final int LANES_PER_EVENT = 1_000;

  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);

  @Test
  void proposesNoLogEntryWhileLanesWaitForPermits() {
    fixture.permitsAvailable = false;
    recordLanes(50_000, 50, 0);
    int entryCount = fixture.entryCount;

    fixture.advanceTime(Duration.ofMinutes(2));
    fixture.restart();
    fixture.advanceTime(Duration.ofMinutes(2));

    assertThat(fixture.entryCount).isEqualTo(entryCount);
    assertThat(fixture.calls).isEmpty();
    assertThat(fixture.queuedRequests).hasSize(50_000);
    fixture.grantPermits();
    assertThat(fixture.calls.size()).isEqualTo(50_000);
    assertThat(getCounts().getFulfilledCount()).isEqualTo(50_000);
  }

  @Test
  void sendsADueObligationHoweverManyAreScheduledForLater() {
    recordLanes(EXCESSIVE_LANE_COUNT, 100, fixture.getWallMs() + Duration.ofDays(30).toMillis());

    recordOneLane("due");

    assertThat(fixture.calls).extracting(call -> call.id().stream()).containsExactly("due");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "100, false"})
  void newLeaderSendsDueObligationsBeforeItHasReadABacklog(int streamCount, boolean isScheduled) {
    fixture.permitsAvailable = false;
    long notBeforeMs = isScheduled ? fixture.getWallMs() + Duration.ofDays(30).toMillis() : 0;
    recordLanes(EXCESSIVE_LANE_COUNT, streamCount, notBeforeMs);
    int dueCount = 16;
    IntStream.range(0, dueCount).forEach(index -> recordOneLane("waiting-stream-" + index));

    fixture.restart();
    fixture.advanceTime(Duration.ofMillis(10L * Math.max(1, streamCount / 2)));
    fixture.grantPermits(request -> request.stream().startsWith("waiting"), dueCount);

    assertThat(fixture.calls).hasSize(dueCount);
    assertThat(fixture.queuedRequests.size()).isLessThan(EXCESSIVE_LANE_COUNT / 2);
  }

  @Test
  void sendsADistantObligationAtItsTime() {
    recordLanes(LANES_PER_EVENT, 1, fixture.getWallMs() + 3_607_000);

    fixture.advanceTime(Duration.ofSeconds(1_000));
    assertThat(fixture.getObligation("stream-0", 1).getWaitReason())
        .isEqualTo(WaitReason.WAIT_REASON_NOT_BEFORE);
    fixture.advanceTime(Duration.ofMillis(2_606_999));
    assertThat(fixture.calls).isEmpty();
    fixture.advanceTime(Duration.ofMillis(1));

    assertThat(getCounts().getFulfilledCount()).isEqualTo(LANES_PER_EVENT);
  }

  @Test
  void queuesASmallStreamForAPermitHoweverManyLanesALargeOneHas() {
    fixture.permitsAvailable = false;
    recordLanes(EXCESSIVE_LANE_COUNT, 1, 0);

    recordOneLane("small");

    assertThat(
            fixture.queuedRequests.values().stream()
                .map(queued -> queued.request().stream())
                .distinct())
        .containsExactly("stream-0", "small");
    fixture.grantPermits();
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(getCounts().getFulfilledCount()).isEqualTo(EXCESSIVE_LANE_COUNT + 1);
  }

  @Test
  void burstOfOneStreamDelaysTheReconciliationOfAnotherByOneLane() {
    fixture.permitsAvailable = false;
    recordLanes(5_000, 1, fixture.getWallMs() + 1_000);
    fixture.processor =
        event -> List.of(createObligation("t").setNotBeforeMs(fixture.getWallMs() + 1_000).build());
    fixture.append("quiet", createEvent("a", "t"));

    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(fixture.queuedRequests.values().stream().limit(2))
        .extracting(queued -> queued.request().stream())
        .containsExactly("stream-0", "quiet");
  }

  private void recordLanes(int laneCount, int streamCount, long notBeforeMs) {
    fixture.processor =
        event ->
            IntStream.range(0, LANES_PER_EVENT)
                .mapToObj(
                    index ->
                        createObligation(event.getId() + "-" + index)
                            .setNotBeforeMs(notBeforeMs)
                            .build())
                .toList();
    for (int index = 0; index < laneCount / LANES_PER_EVENT; index++) {
      fixture.append("stream-" + index % streamCount, createEvent("e" + index, "t"));
    }
  }

  private void recordOneLane(String stream) {
    fixture.processor = event -> List.of(createObligation("t").build());
    fixture.append(stream, createEvent("a", "t"));
  }

  private ProviderCounts getCounts() {
    return fixture.getStatistics().getProvidersOrThrow(PROVIDER).getCounts();
  }
}
