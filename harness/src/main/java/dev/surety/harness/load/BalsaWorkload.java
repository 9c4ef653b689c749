package dev.surety.harness.load;

import java.util.random.RandomGenerator;

/**
 * The traffic of a workspace automation platform; docs/performance.md gives its distributions.
 *
 * <p>An event without an effect goes to the relay processor. A relay event that is large enough
 * also replaces its host's state.
 */
public record BalsaWorkload(long seed, StreamSet streams, Route route, int maxEventBytes)
    implements Workload {
  public static final int STREAM_COUNT = 60_000;
  public static final double EVENTS_PER_SECOND = 417;

  private static final int MIN_EVENT_BYTES = 256;
  private static final int MAX_EVENT_BYTES = 4096;
  private static final int TARGET_COUNT = 8;

  /** Which processors record the obligations. */
  public enum Route {
    /** The relay alone, so that each stream has one host. */
    RELAY,
    /**
     * The chat, charge, review and sandbox processors. The relay's state is then 1 to 4 KB, because
     * workers keep, and so evict, only the larger states.
     */
    TYPED_PROCESSORS
  }

  private enum Effect {
    CHAT("chat", "message.requested"),
    CHARGE("payments", "charge.requested"),
    REVIEW("reviews", "review.requested"),
    SANDBOX("sandboxes", "sandbox.requested");

    private final String provider;
    private final String eventType;

    Effect(String provider, String eventType) {
      this.provider = provider;
      this.eventType = eventType;
    }
  }

  public BalsaWorkload(long seed, StreamSet streams, Route route) {
    this(seed, streams, route, MAX_EVENT_BYTES);
  }

  /** Every event has 256 bytes and goes to the relay, so none replaces a state. */
  public static BalsaWorkload createSmall(long seed, StreamSet streams) {
    return new BalsaWorkload(seed, streams, Route.RELAY, MIN_EVENT_BYTES);
  }

  /** Uses 60,000 streams whose names start with {@code streamPrefix}. */
  public static BalsaWorkload create(long seed, String streamPrefix, Route route) {
    return new BalsaWorkload(seed, StreamSet.createZipf(streamPrefix, STREAM_COUNT), route);
  }

  @Override
  public LoadEvent createEvent(int index) {
    RandomGenerator random = EventData.createRandom(seed, index);
    String stream = streams.sampleName(random);
    int sizeBytes = random.nextInt(MIN_EVENT_BYTES, maxEventBytes + 1);
    if (random.nextBoolean()) {
      return createRelayEvent(stream, EventData.NO_EFFECTS, sizeBytes, random);
    }
    Effect effect = sampleEffect(random);
    String target = "target-" + random.nextInt(TARGET_COUNT);
    long ttlMs = sampleTtlMs(random);
    if (route == Route.RELAY) {
      String fields = EventData.formatEffect(effect.provider, target, ttlMs);
      return createRelayEvent(stream, fields, sizeBytes, random);
    }
    String fields =
        EventData.formatTarget(target, ttlMs)
            + ",\"include_source\":true,"
            + formatFields(effect, random);
    return new LoadEvent(
        stream, effect.eventType, EventData.formatObject(fields, sizeBytes, random));
  }

  private LoadEvent createRelayEvent(
      String stream, String fields, int sizeBytes, RandomGenerator random) {
    boolean setsState = sizeBytes >= MIN_EVENT_BYTES + EventData.STATE_BYTES;
    int stateBytes = route == Route.RELAY ? EventData.STATE_BYTES : sizeBytes - MIN_EVENT_BYTES;
    String allFields =
        setsState ? fields + "," + EventData.formatState(random, stateBytes) : fields;
    return new LoadEvent(
        stream, EventData.RELAY_TYPE, EventData.formatObject(allFields, sizeBytes, random));
  }

  private static Effect sampleEffect(RandomGenerator random) {
    return switch (random.nextInt(10)) {
      case 0, 1 -> Effect.CHARGE;
      case 2, 3 -> Effect.REVIEW;
      case 4 -> Effect.SANDBOX;
      default -> Effect.CHAT;
    };
  }

  private static long sampleTtlMs(RandomGenerator random) {
    return switch (random.nextInt(10)) {
      case 0 -> 5_000;
      case 1, 2 -> 3_600_000;
      default -> 0;
    };
  }

  private static String formatFields(Effect effect, RandomGenerator random) {
    String text = EventData.createText(random, 24);
    return switch (effect) {
      case CHAT -> "\"text\":\"" + text + "\"";
      case CHARGE -> "\"amount_cents\":" + random.nextInt(100, 100_000) + ",\"currency\":\"usd\"";
      case REVIEW ->
          "\"title\":\"" + text + "\",\"branch\":\"change-" + random.nextInt(1000) + "\"";
      case SANDBOX -> "\"image\":\"runner:" + random.nextInt(100) + "\"";
    };
  }
}
