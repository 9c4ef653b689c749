package dev.surety.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.StreamHead;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class HeadCacheTest {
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
                .addCheckpoints(Checkpoint.newBuilder().setProcessorId(padding))
                .build());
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
