package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.PartitionMemory;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlineQueueTest {
  /**
   * With the smallest write buffer, the limit is 1,953. An expiry marks its neighbours in the lane,
   * so those have no deadline.
   */
  @ParameterizedTest
  @CsvSource({"63, 200", "1000, 122"})
  void holdsFewerDeadlinesOfALongStreamAndLeavesTheRestToARescan(
      int nameLength, int expectedHeldCount) {
    var memory = new PartitionMemory(256 << 20);
    memory.setReplicaCount(1000);
    var fixture =
        new PartitionFixture(
            PartitionFixture.KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));
    fixture.permitsAvailable = false;
    String stream = "s".repeat(nameLength);
    fixture.processor =
        event ->
            IntStream.range(0, 400)
                .mapToObj(
                    index ->
                        index % 2 == 0
                            ? createObligation("t").build()
                            : createObligation("t").setTtlMs(1_000).build())
                .toList();
    fixture.append(stream, createEvent("a", "t"));

    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(countExpired(fixture)).isEqualTo(expectedHeldCount);
    fixture.advanceTime(Duration.ofSeconds(31));
    assertThat(countExpired(fixture)).isEqualTo(200);
  }

  private static long countExpired(PartitionFixture fixture) {
    return fixture
        .getStatistics()
        .getProvidersOrThrow(PartitionFixture.PROVIDER)
        .getCounts()
        .getExpiredCount();
  }
}
