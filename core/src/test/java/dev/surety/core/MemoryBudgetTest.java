package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.ResourceBudget;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Work waits while a budget of the node is exhausted, and continues by itself. */
class MemoryBudgetTest {
  private static final int PAYLOAD_BYTES = 100_000;
  private static final int OBLIGATION_COUNT = 40;

  /** Has 4 MiB for calls. */
  private final PartitionMemory memory = new PartitionMemory((64 << 20) / 3);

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
  void streamWithSlowCallsLeavesMemoryForTheCallOfAnother() {
    fixture.processor = event -> List.of(PartitionFixture.createObligation(event.getId()).build());
    fixture.stallsCall = call -> true;
    for (int index = 0; index < 100; index++) {
      fixture.append("s", PartitionFixture.createEvent("target-" + index, "t"));
    }
    int slowCount = fixture.calls.size();
    assertThat(slowCount).isBetween(55, 62); // 4 MiB hold 63 calls.

    fixture.append("other", PartitionFixture.createEvent("target", "t"));

    assertThat(fixture.calls).hasSize(slowCount + 1);
  }

  @Test
  void countsTheObjectsOfACommitWithManySmallOutputs() {
    fixture.workerResponds = false;
    fixture.append("s", PartitionFixture.createEvent("a", "x"));
    fixture.commitsStalled = true;
    DeliveryResult.Builder result = createResult();
    result
        .addOutputsBuilder()
        .addAllTimerChanges(
            Collections.nCopies(10_000, TimerChange.newBuilder().setName("t").build()));

    fixture.partition.handleDeliveryResult(fixture, result.build());

    assertThat(memory.commands.getUsed()).isGreaterThan(1 << 20);
    fixture.resumeCommits();
    assertThat(memory.commands.getUsed()).isZero();
  }

  @Test
  void countsAResultWhileItsStateChangesAreValidated() {
    fixture.workerResponds = false;
    fixture.append("s", PartitionFixture.createEvent("a", "x"));
    var change = StateEntry.newBuilder().setKey("k").setValueJson(ByteString.copyFromUtf8("1"));
    ByteString changes =
        EncodedStateEntries.encodeEntries(Collections.nCopies(20_000, change.build()));

    fixture.partition.handleDeliveryResult(
        fixture, createResult().setEncodedStateChanges(changes).build());

    assertThat(memory.commands.getUsed()).isGreaterThan(changes.size());
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(memory.commands.getUsed()).isZero();
  }

  private DeliveryResult.Builder createResult() {
    return DeliveryResult.newBuilder()
        .setEpoch(fixture.deliveries.getLast().getEpoch())
        .setProcessedCount(1);
  }

  @Test
  void deliveriesWaitWhileOtherPartitionsHoldTheBudget() {
    var socket = new BudgetReservation("test");
    socket.forceReserve(memory.deliveries, memory.deliveries.getLimit());
    fixture.append("s", PartitionFixture.createEvent("a", "x"));
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.deliveries).isEmpty();

    socket.close();
    fixture.advanceTime(Duration.ofMillis(ResourceBudget.RETRY_INTERVAL_MS));
    assertThat(fixture.deliveries).isNotEmpty();
  }

  @Test
  void leadersOfOneNodeCommitALargeConfigurationOneAtATime() {
    var other =
        new PartitionFixture(
            PartitionFixture.KEYS_ONLY, PartitionSettings.DEFAULT.withMemory(memory));
    Map<String, AccountDefinition> accounts = new HashMap<>();
    for (int index = 0; index < 10_000; index++) {
      accounts.put(
          "a" + index, AccountDefinition.newBuilder().putSettings("token", "env:TOKEN").build());
    }
    fixture.commitsStalled = true;
    fixture.changeProvider(provider -> provider.putAllAccounts(accounts));

    other.changeProvider(provider -> provider.putAllAccounts(accounts));
    other.advanceTime(Duration.ofSeconds(1));
    assertThat(other.partition.getConfiguration().getVersion()).isOne();

    fixture.resumeCommits();
    fixture.advanceTime(Duration.ofSeconds(1));
    other.advanceTime(Duration.ofSeconds(1));
    assertThat(other.partition.getConfiguration().getVersion()).isEqualTo(2);
  }
}
