package dev.surety.harness.chaos;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.LoadEvent;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.load.Workload;
import java.util.random.RandomGenerator;

/**
 * Half the Balsa workload, and half relay events that make faults matter: several effects in one
 * lane, TTLs shorter than a late commit, and state that is large enough to be cached and evicted.
 */
final class ChaosWorkload implements Workload {
  private static final int RELAY_STREAM_COUNT = 500;
  static final String RELAY_SUFFIX = "-relay";
  private static final int TARGET_COUNT = 2;
  private static final int STATE_BYTES = 6_000;

  private final long seed;
  private final ProviderSet providers;
  private final Workload balsa;
  private final StreamSet relayStreams;

  ChaosWorkload(long seed, String streamPrefix, ProviderSet providers) {
    this.seed = seed;
    this.providers = providers;
    this.balsa = BalsaWorkload.create(seed, streamPrefix, BalsaWorkload.Route.TYPED_PROCESSORS);
    this.relayStreams = StreamSet.createUniform(streamPrefix + RELAY_SUFFIX, RELAY_STREAM_COUNT);
  }

  /** Returns whether the stream has TTLs that are meant to pass. */
  static boolean hasShortTtls(String stream) {
    return stream.contains(RELAY_SUFFIX);
  }

  @Override
  public LoadEvent createEvent(int index) {
    if (index % 2 == 0) {
      return balsa.createEvent(index);
    }
    RandomGenerator random = EventData.createRandom(seed, index);
    String stream = relayStreams.sampleName(random);
    ObjectNode data = JsonNodeFactory.instance.objectNode();
    if (random.nextInt(10) == 0) {
      data.put("state", EventData.createText(random, STATE_BYTES));
    }
    ArrayNode entries = data.putArray("effects");
    if (random.nextInt(3) == 0) {
      String provider = providers.listNames().get(random.nextInt(providers.listNames().size()));
      int targetIndex = random.nextInt(TARGET_COUNT);
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        ObjectNode entry = providers.createEffect(random, provider, stream, targetIndex);
        entries.add(
            random.nextInt(3) == 0 ? entry.put("ttl_ms", random.nextInt(20, 4_000)) : entry);
      }
    }
    return new LoadEvent(stream, EventData.RELAY_TYPE, data.toString());
  }
}
