package dev.surety.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.ResourceBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeMemoryTest {
  private static final long HEAP_BYTES = 256 << 20;
  private static final int ITEM_BYTES = 4 << 10;

  private final NodeMemory memory = new NodeMemory(HEAP_BYTES);
  private final BudgetReservation reservation = new BudgetReservation("test");

  @ParameterizedTest
  @ValueSource(longs = {64L << 20, 2L << 30, 64L << 30})
  void poolsAddUpToLessThanTheHeap(long heapBytes) {
    assertThat(Arrays.stream(MemoryPool.values()).mapToLong(pool -> pool.getBytes(heapBytes)).sum())
        .isLessThan(heapBytes);
  }

  @Test
  void stagesThatFillInAnyOrderStayWithinTheirPoolsAndEachGetsAnEighth() {
    List<NodeMemory.Stage> stages = new ArrayList<>(memory.listStages());
    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(stages, new Random(seed));
      try (var owner = new BudgetReservation("test")) {
        for (NodeMemory.Stage stage : stages) {
          fillBudget(owner, stage.budget());
          assertThat(stage.budget().getUsed())
              .as("%s, seed %d", stage.name(), seed)
              .isGreaterThanOrEqualTo(stage.pool().getBytes(HEAP_BYTES) / 8);
        }
        for (MemoryPool pool : MemoryPool.values()) {
          assertThat(sumUsedBytes(pool))
              .as("%s", pool)
              .isLessThanOrEqualTo(pool.getBytes(HEAP_BYTES));
        }
      }
    }
  }

  @Test
  void stageKeepsItsEighthWhileAnotherHoldsMoreThanThePool() {
    assertThat(reservation.tryReserve(memory.stateLoads, HEAP_BYTES)).isTrue();
    reservation.forceReserve(memory.deliveries, ITEM_BYTES);

    assertThat(memory.deliveries.isExhausted()).isFalse();
    assertThat(reservation.tryReserve(memory.deliveries, ITEM_BYTES)).isTrue();
    assertThat(reservation.tryReserve(memory.stateLoads, 1)).isFalse();
  }

  @Test
  void closingAnOwnerReleasesEveryBudgetAndIgnoresLateCallbacks() {
    var other = new BudgetReservation("other");
    other.forceReserve(memory.calls, 7);
    reservation.forceReserve(memory.calls, 100);
    reservation.forceReserve(memory.pages, 50);
    assertThat(memory.calls.getUsedByOwner()).isEqualTo(Map.of("other", 7L, "test", 100L));

    reservation.close();
    reservation.release(memory.calls, 100);
    reservation.forceReserve(memory.pages, 1);

    assertThat(reservation.tryReserve(memory.pages, 1)).isFalse();
    assertThat(memory.calls.getUsedByOwner()).isEqualTo(Map.of("other", 7L));
    assertThat(memory.calls.getUsed()).isEqualTo(7);
    assertThat(memory.pages.getUsed()).isZero();
  }

  @Test
  void ownerCannotReleaseWhatAnotherHolds() {
    new BudgetReservation("other").forceReserve(memory.calls, 100);
    reservation.forceReserve(memory.calls, 10);

    assertThatIllegalStateException()
        .isThrownBy(() -> reservation.release(memory.calls, 11))
        .withMessage("amount: expected at most the 10 that 'test' holds, actual 11");
  }

  private static void fillBudget(BudgetReservation owner, ResourceBudget budget) {
    while (owner.tryReserve(budget, ITEM_BYTES)) {}
  }

  private long sumUsedBytes(MemoryPool pool) {
    long fixedBytes =
        switch (pool) {
          case CONNECTIONS -> memory.anonymousConnectionBytes;
          case REPLICAS -> memory.writeBufferBytes;
          case REQUESTS, RESPONSES, PROCESSING, CALLS -> 0;
        };
    return fixedBytes
        + memory.listStages().stream()
            .filter(stage -> stage.pool() == pool)
            .mapToLong(stage -> stage.budget().getUsed())
            .sum();
  }
}
