package dev.surety.harness.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Base64;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds the JSON data of generated events. Every name passed in must need no JSON escaping. */
public final class EventData {
  /** The event type that the relay processor follows. */
  public static final String RELAY_TYPE = "effect.requested";

  /** The size of a host's state in the Balsa workload. */
  public static final int STATE_BYTES = 1024;

  /** The field of a relay event that records no obligation. */
  public static final String NO_EFFECTS = "\"effects\":[]";

  private static final String PADDING_FIELD = ",\"padding\":\"";

  private EventData() {}

  /** Returns the generator of one event. Different seeds and indexes give unrelated sequences. */
  public static RandomGenerator createRandom(long seed, int index) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + index).split();
  }

  /** Returns random text in which a block compressor finds no repetition. */
  public static String createText(RandomGenerator random, int length) {
    var bytes = new byte[(length + 3) / 4 * 3];
    random.nextBytes(bytes);
    return new String(Base64.getUrlEncoder().encode(bytes), 0, length, ISO_8859_1);
  }

  /** Returns the field that makes the relay record one obligation. A ttlMs of 0 is no TTL. */
  public static String formatEffect(String provider, String target, long ttlMs) {
    return "\"effects\":[" + formatEffectEntry(provider, target, ttlMs) + "]";
  }

  /** Returns the field that makes the relay record obligations, in turn on each of the targets. */
  public static String formatEffects(String provider, int effectCount, int targetCount) {
    return IntStream.range(0, effectCount)
        .mapToObj(index -> formatEffectEntry(provider, "target-" + index % targetCount, 0))
        .collect(Collectors.joining(",", "\"effects\":[", "]"));
  }

  /** Returns the field that makes the relay replace its state. */
  public static String formatState(RandomGenerator random, int sizeBytes) {
    return "\"state\":\"" + createText(random, sizeBytes) + "\"";
  }

  /** Returns a JSON object with the fields, padded with random text to {@code sizeBytes}. */
  public static String formatObject(String fields, int sizeBytes, RandomGenerator random) {
    int paddingLength = Math.max(0, sizeBytes - fields.length() - PADDING_FIELD.length() - 3);
    return "{" + fields + PADDING_FIELD + createText(random, paddingLength) + "\"}";
  }

  static String formatTarget(String target, long ttlMs) {
    return "\"target\":\"" + target + (ttlMs == 0 ? "\"" : "\",\"ttl_ms\":" + ttlMs);
  }

  private static String formatEffectEntry(String provider, String target, long ttlMs) {
    return "{\"provider\":\"" + provider + "\"," + formatTarget(target, ttlMs) + ",\"payload\":{}}";
  }
}
