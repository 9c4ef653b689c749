package dev.surety.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.obligation.ObligationRecovery;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Event;
import dev.surety.protocol.PartitionHeader;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeadCacheTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cachedRecordIsAlwaysTheStoredOne(boolean isBehind) {
    var random = new SplittableRandom(1);
    var state =
        new PartitionState(
            new MemoryStore(),
            1,
            PartitionMemory.createUnlimited(),
            ObligationRecovery::accountForRecovery);
    if (isBehind) { // The processor never commits.
      var processor = ProcessorDefinition.newBuilder().setId("main");
      state.setHeader(
          PartitionHeader.newBuilder()
              .setConfiguration(ClusterConfiguration.newBuilder().addProcessors(processor))
              .build());
    }
    List<StreamRecord> expectedRecords = new ArrayList<>();
    for (long step = 1; step <= 2_000; step++) {
      var stream = new StreamWriter(state, "stream", StateObserver.NONE, step);
      stream.addOpenObligationCount(1); // The head of an idle stream has no record.
      for (int count = random.nextInt(4); count > 0; count--) {
        StreamRecord record =
            stream.createRecord(random.nextInt(1000)).setEvent(Event.getDefaultInstance()).build();
        int offset = expectedRecords.size() - random.nextInt(3);
        if (offset == expectedRecords.size()) {
          stream.appendRecord(record);
          expectedRecords.add(record);
        } else if (offset >= 0) {
          stream.replaceRecord(offset, record.toBuilder());
          expectedRecords.set(offset, record);
        }
        assertNewestRecords(state, expectedRecords);
      }
      stream.finish();
      assertThat(state.getHead(stream.keys).getBehind())
          .isEqualTo(isBehind && !expectedRecords.isEmpty());
      assertNewestRecords(state, expectedRecords);
    }
  }

  private static void assertNewestRecords(PartitionState state, List<StreamRecord> expected) {
    // The last read of one call stays cached, and is the first read of the next call.
    for (int distance : List.of(2, 4, 3, 1, 2)) {
      int offset = expected.size() - distance;
      if (offset < 0) {
        continue;
      }
      assertThat(state.log.findStoredRecord(new StreamKeys("stream"), offset))
          .isEqualTo(expected.get(offset));
    }
  }

  @Test
  void updatesEachHeadOnceForEachVersion() {
    var cache =
        new HeadCache(new BufferedStore(new MemoryStore(), 1), PartitionMemory.createUnlimited());
    var keys = new StreamKeys("stream");
    List<Long> updatedOffsets = new ArrayList<>();
    UnaryOperator<StreamHead> update =
        head -> {
          updatedOffsets.add(head.getNextOffset());
          return head.toBuilder().setGeneration(updatedOffsets.size()).build();
        };
    cache.putHead(keys, StreamHead.newBuilder().setNextOffset(1).build(), null);

    assertThat(cache.getUpdatedHead(keys, 7, update).getGeneration()).isEqualTo(1);
    assertThat(cache.getUpdatedHead(keys, 7, update).getGeneration()).isEqualTo(1);
    assertThat(cache.getUpdatedHead(keys, 8, update).getGeneration()).isEqualTo(2);
    cache.putHead(keys, StreamHead.newBuilder().setNextOffset(2).build(), null);
    assertThat(cache.getUpdatedHead(keys, 8, update).getNextOffset()).isEqualTo(2);
    assertThat(updatedOffsets).containsExactly(1L, 1L, 2L);
  }

  @Test
  void keepsTheOldestHeadsOfABacklogParsed() {
    var cache =
        new HeadCache(new BufferedStore(new MemoryStore(), 1), PartitionMemory.createUnlimited());
    StreamHead head = StreamHead.newBuilder().setNextOffset(1).setBehind(true).build();
    for (int index = 0; index < 50_000; index++) {
      cache.putHead(new StreamKeys("stream-" + index), head, null);
    }

    for (int index = 0; index < 8_000; index++) {
      assertThat(cache.getHead(new StreamKeys("stream-" + index))).isSameAs(head);
    }
    assertThat(cache.getHead(new StreamKeys("stream-10000"))).isNotSameAs(head).isEqualTo(head);
  }

  /** The heads are large enough to overflow both tiers, and often keep their size. */
  @Property(tries = 3)
  void returnsAndStoresTheLatestHeadThroughEvictions(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var store = new BufferedStore(new MemoryStore(), seed);
    var cache = new HeadCache(store, PartitionMemory.createUnlimited());
    Map<String, Long> expectedOffsets = new HashMap<>();
    for (long step = 1; step <= 2_000; step++) {
      var keys = new StreamKeys("stream-" + random.nextInt(1 + random.nextInt(300)));
      assertThat(cache.getHead(keys).getNextOffset())
          .isEqualTo(expectedOffsets.getOrDefault(keys.getStream(), 0L));
      if (random.nextBoolean()) {
        String padding = "p".repeat(random.nextBoolean() ? 50_000 : 70_000);
        cache.putHead(
            keys,
            StreamHead.newBuilder()
                .setNextOffset(step)
                .setBehind(random.nextBoolean())
                .addCheckpoints(Checkpoint.newBuilder().setProcessorId(padding))
                .build(),
            null);
        expectedOffsets.put(keys.getStream(), step);
      }
      if (step % 100 == 0) {
        cache.writeDirtyHeads();
        store.flush();
      }
    }

    var emptyCache = new HeadCache(store, PartitionMemory.createUnlimited());
    expectedOffsets.forEach(
        (stream, offset) ->
            assertThat(emptyCache.getHead(new StreamKeys(stream)).getNextOffset())
                .isEqualTo(offset));
  }
}
