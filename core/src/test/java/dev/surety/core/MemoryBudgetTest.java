package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.ResourceBudget;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Work waits while a budget of the node is exhausted, and continues by itself. */
class MemoryBudgetTest {
  private static final int PAYLOAD_BYTES = 100_000;
  private static final int OBLIGATION_COUNT = 40;

  private final PartitionMemory memory = new PartitionMemory(16 << 20);
  private final PartitionFixture fixture =
      new PartitionFixture(
          PartitionFixture.KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));

  @Test
  void largeCallsWaitWithoutAnAttemptWhileSmallOnesPass() {
    ByteString payload = ByteString.copyFromUtf8('"' + "x".repeat(PAYLOAD_BYTES) + '"');
    fixture.processor =
        event -> {
          var obligation = PartitionFixture.createObligation(event.getId());
          return List.of(
              (event.getType().equals("large") ? obligation.setPayloadJson(payload) : obligation)
                  .build());
        };
    fixture.stallsCall = call -> true;
    for (int index = 0; index < OBLIGATION_COUNT; index++) {
      fixture.append("s", PartitionFixture.createEvent("target-" + index, "large"));
    }
    // Three quarters of 4 MiB hold five calls of 64 KiB and five times the payload.
    assertThat(fixture.calls).hasSize(5);

    fixture.append("other", PartitionFixture.createEvent("target", "small"));
    assertThat(fixture.calls).hasSize(6);

    fixture.stallsCall = call -> false;
    fixture.finishStalledCalls();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.calls)
        .extracting(ProviderCall::id)
        .hasSize(OBLIGATION_COUNT + 1)
        .doesNotHaveDuplicates();
    assertThat(fixture.entries.stream().flatMap(entry -> entry.getCommandsList().stream()))
        .filteredOn(command -> command.hasStartAttempt())
        .hasSize(OBLIGATION_COUNT + 1);
    assertThat(memory.calls.getUsed()).isZero();
    assertThat(memory.commands.getUsed()).isZero();
  }

  @Test
  void deliveriesWaitWhileOtherPartitionsHoldTheBudget() {
    memory.deliveries.forceReserve(memory.deliveries.getLimit());
    fixture.append("s", PartitionFixture.createEvent("a", "x"));
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.deliveries).isEmpty();

    memory.deliveries.release(memory.deliveries.getLimit());
    fixture.advanceTime(Duration.ofMillis(ResourceBudget.RETRY_INTERVAL_MS));
    assertThat(fixture.deliveries).isNotEmpty();
  }
}
