package dev.surety.harness.load;

import java.util.random.RandomGenerator;

/** Events of 256 bytes, for each of which the relay processor records one obligation. */
public final class RelayWorkload {
  private static final int EVENT_BYTES = 256;

  private RelayWorkload() {}

  /** Each event goes to a stream drawn from {@code streams}, and to one of its targets. */
  public static Workload createSampled(
      long seed, StreamSet streams, String provider, int targetCount) {
    return index -> {
      RandomGenerator random = EventData.createRandom(seed, index);
      String effect = EventData.formatEffect(provider, "target-" + random.nextInt(targetCount), 0);
      return createEvent(streams.sampleName(random), effect, random);
    };
  }

  /** Event i goes to stream i modulo the stream count. It can also set the host's 1 KB of state. */
  public static Workload createSequential(
      long seed, StreamSet streams, String provider, boolean setsState) {
    String effect = EventData.formatEffect(provider, "target-0", 0);
    return index -> {
      RandomGenerator random = EventData.createRandom(seed, index);
      String fields = setsState ? effect + "," + EventData.formatState(random) : effect;
      return createEvent(streams.getName(index % streams.getCount()), fields, random);
    };
  }

  private static LoadEvent createEvent(String stream, String fields, RandomGenerator random) {
    String data = EventData.formatObject(fields, EVENT_BYTES, random);
    return new LoadEvent(stream, EventData.RELAY_TYPE, data);
  }
}
