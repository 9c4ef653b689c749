package dev.surety.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.apply.StateMachine;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Event;
import dev.surety.protocol.FeatureVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaxEventIdTest {
  private final MemoryStore store = new MemoryStore();
  private StateMachine machine = new StateMachine(store, 1);
  private int featureVersion = FeatureVersions.LATEST;

  @Test
  void ascendingIdsNeedNoRead() {
    appendEvents(List.of("9"));
    machine.flushChanges();
    long readCount = machine.getState().getBaseReadCount();

    assertThat(appendEvents(List.of("10", "11"))).containsExactly(1L, 2L);
    assertThat(machine.getState().getBaseReadCount()).isEqualTo(readCount);
    assertThat(getMaxId()).isEqualTo("11");
  }

  @Test
  void streamOfAnEarlierVersionStillFindsItsRepeats() {
    featureVersion = 2;
    appendEvents(List.of("c"));
    featureVersion = FeatureVersions.LATEST;
    appendEvents(List.of("a"));

    assertThat(getMaxId()).isEmpty();
    assertThat(appendEvents(List.of("c"))).containsExactly(0L);
  }

  @Test
  void longIdEndsTheTracking() {
    String longId = "x".repeat(129);
    appendEvents(List.of("a", longId, "b"));

    assertThat(getMaxId()).isEmpty();
    assertThat(appendEvents(List.of(longId))).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void findsEveryRepeatAmongMostlyAscendingIds(long seed) {
    var random = new SplittableRandom(seed);
    Map<String, Long> offsetsById = new HashMap<>();
    for (int step = 0; step < 2_000; step++) {
      List<String> ids = new ArrayList<>();
      List<Long> expectedOffsets = new ArrayList<>();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        ids.add(Integer.toString(3 * step + random.nextInt(8)));
        expectedOffsets.add(
            offsetsById.computeIfAbsent(ids.getLast(), id -> (long) offsetsById.size()));
      }
      assertThat(appendEvents(ids)).isEqualTo(expectedOffsets);
      if (random.nextInt(50) == 0) {
        machine.flushChanges();
        machine = new StateMachine(store, 1);
      }
    }
  }

  private String getMaxId() {
    return machine.getState().getHead(new StreamKeys("stream")).getMaxEventId();
  }

  private List<Long> appendEvents(List<String> ids) {
    AppendRequest.Builder request = AppendRequest.newBuilder();
    ids.forEach(id -> request.addEvents(Event.newBuilder().setId(id).setSource("s").setType("t")));
    CommandBatch batch =
        CommandBatch.newBuilder()
            .setFeatureVersion(featureVersion)
            .addCommands(Command.newBuilder().setStream("stream").setAppend(request))
            .build();
    long index = machine.getState().getAppliedIndex() + 1;
    CommandResult result = machine.applyBatch(index, batch, StateObserver.NONE).getFirst();
    return ((CommandResult.Applied) result).offsets();
  }
}
