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

/** Many lanes that wait, for a permit or for their not_before time. */
class BacklogTest {
  /** More than a leader tracks for one provider. */
  private static final int EXCESSIVE_LANE_COUNT = 201_000;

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
    recordLanes(EXCESSIVE_LANE_COUNT, 201, fixture.getWallMs() + Duration.ofDays(30).toMillis());

    recordOneLane("due");

    assertThat(fixture.calls).extracting(call -> call.id().stream()).containsExactly("due");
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
  void queuesAnotherAccountHoweverManyLanesWaitForOne() {
    fixture.permitsAvailable = false;
    recordLanes(260_000, 260, 0); // Small streams, which also fill the reserve.
    fixture.processor =
        event -> List.of(createObligation("t").setAccount("other").setTtlMs(6_500).build());

    fixture.append("z-last-in-key-order", createEvent("a", "t"));
    assertThat(countQueuedRequests("other")).isEqualTo(1);
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(6));

    assertThat(countQueuedRequests("other")).isEqualTo(1);
    long blockedCount = countQueuedRequests("");
    assertThat(blockedCount).isBetween(250_000L, 256_000L);

    // The lane's next head is of the full account, so the lane gives up its slot.
    recordOneLane("z-last-in-key-order");
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(countQueuedRequests("other")).isZero();
    assertThat(countQueuedRequests("")).isEqualTo(blockedCount);
  }

  private long countQueuedRequests(String account) {
    return fixture.queuedRequests.values().stream()
        .filter(queued -> queued.request().account().equals(account))
        .count();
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
