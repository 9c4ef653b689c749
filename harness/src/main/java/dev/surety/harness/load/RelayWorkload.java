package dev.surety.harness.load;

import java.util.random.RandomGenerator;

/** Events for the relay processor, padded to 256 bytes. */
public final class RelayWorkload {
  private static final int EVENT_BYTES = 256;
  private static final int LARGE_PAYLOAD_BYTES = 1_000_000;

  private RelayWorkload() {}

  /**
   * Each event goes to a stream drawn from {@code streams}, with one effect on one of its targets.
   */
  public static Workload createSampled(
      long seed, StreamSet streams, String provider, int targetCount) {
    return index -> {
      RandomGenerator random = EventData.createRandom(seed, index);
      String effect = EventData.formatEffect(provider, "target-" + random.nextInt(targetCount), 0);
      return createEvent(streams.sampleName(random), effect, random);
    };
  }

  /**
   * Event i goes to stream i modulo the stream count.
   *
   * @param effects the field that lists each event's effects, from {@link EventData}
   * @param setsState whether each event also replaces its host's 1 KB of state
   */
  public static Workload createSequential(
      long seed, StreamSet streams, String effects, boolean setsState) {
    return index -> {
      RandomGenerator random = EventData.createRandom(seed, index);
      String state = setsState ? "," + EventData.formatState(random, EventData.STATE_BYTES) : "";
      return createEvent(streams.getName(index % streams.getCount()), effects + state, random);
    };
  }

  /** Event i gives stream i a state of {@code stateBytes}, and has no effect. */
  public static Workload createStates(long seed, StreamSet streams, int stateBytes) {
    return index -> {
      RandomGenerator random = EventData.createRandom(seed, index);
      String fields = EventData.NO_EFFECTS + "," + EventData.formatState(random, stateBytes);
      return createEvent(streams.getName(index), fields, random);
    };
  }

  /** Each event has one effect, with a payload of 1 MB and a target of its own. */
  public static Workload createLarge(long seed, StreamSet streams, String provider) {
    return index -> {
      RandomGenerator random = EventData.createRandom(seed, index);
      String data =
          "{\"effects\":[{\"provider\":\"%s\",\"target\":\"large-%d\",\"payload\":\"%s\"}]}"
              .formatted(provider, index, EventData.createText(random, LARGE_PAYLOAD_BYTES));
      return new LoadEvent(streams.sampleName(random), EventData.RELAY_TYPE, data);
    };
  }

  private static LoadEvent createEvent(String stream, String fields, RandomGenerator random) {
    String data = EventData.formatObject(fields, EVENT_BYTES, random);
    return new LoadEvent(stream, EventData.RELAY_TYPE, data);
  }
}
