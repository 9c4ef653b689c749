package dev.surety.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.store.Key;
import dev.surety.protocol.OpenObligation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The entry of one lane in {@link Table#LANE_HEADS}, with the fields in the order of the key. It is
 * a function of the lane's stored head, and that function is a replicated rule.
 *
 * @param dueMinute the minute of the head's not-before time, or 0. It is coarse so that the lanes
 *     of one stream are adjacent
 */
public record LaneHead(
    String provider, Phase phase, String account, long dueMinute, String stream, String target) {
  /** The ordinals are stored. */
  public enum Phase {
    /** The head has an open attempt, or a reservation that a restore can turn into one. */
    STARTED,
    ACCEPTED,
    UNSENT
  }

  /** The key prefixes that end after each field but the target, from the shortest. */
  public enum Level {
    TABLE,
    PROVIDER,
    PHASE,
    ACCOUNT,
    DUE_MINUTE,
    STREAM;

    @SuppressWarnings("EnumOrdinal") // The levels are ordered.
    public Level getNext() {
      return values()[ordinal() + 1];
    }

    @SuppressWarnings("EnumOrdinal")
    public Level getPrevious() {
      return values()[ordinal() - 1];
    }
  }

  private static final long MINUTE_MS = 60_000;
  private static final Phase[] PHASES = Phase.values();

  /** Returns null unless {@code obligation} is the head of its lane. */
  public static @Nullable LaneHead findEntry(String stream, @Nullable OpenObligation obligation) {
    return obligation == null || obligation.hasPreviousOffset() ? null : of(stream, obligation);
  }

  /** Whether {@code obligation} is first in its stream's lane to {@code provider} and target. */
  public static boolean isHeadOf(OpenObligation obligation, String provider, String target) {
    return !obligation.hasPreviousOffset()
        && obligation.getProvider().equals(provider)
        && obligation.getTarget().equals(target);
  }

  public static LaneHead of(String stream, OpenObligation head) {
    Phase phase =
        head.getAccepted()
            ? Phase.ACCEPTED
            : EffectRules.mayHaveEffect(head) || head.hasReservation()
                ? Phase.STARTED
                : Phase.UNSENT;
    boolean isScheduled =
        phase == Phase.UNSENT
            && head.getNotBeforeMs() > head.getRecordedAtMs()
            && !EffectRules.isWithdrawn(head);
    long dueMinute = isScheduled ? head.getNotBeforeMs() / MINUTE_MS : 0;
    return new LaneHead(
        head.getProvider(), phase, head.getAccount(), dueMinute, stream, head.getTarget());
  }

  public static LaneHead parseKey(Key key) {
    ByteBuffer buffer = ByteBuffer.wrap(key.getBytes()).position(1);
    return new LaneHead(
        readText(buffer, buffer.getShort()),
        PHASES[buffer.get()],
        readText(buffer, buffer.getShort()),
        buffer.getLong(),
        readText(buffer, buffer.getShort()),
        readText(buffer, buffer.remaining()));
  }

  /** Returns the prefix of {@code key} at {@code level}. */
  public static Key getPrefix(Key key, Level level) {
    ByteBuffer buffer = ByteBuffer.wrap(key.getBytes());
    int length = 1;
    for (Level field : Level.values()) {
      if (field.compareTo(level) <= 0) {
        length +=
            switch (field) {
              case TABLE -> 0;
              case PHASE -> Byte.BYTES;
              case DUE_MINUTE -> Long.BYTES;
              case PROVIDER, ACCOUNT, STREAM -> Short.BYTES + buffer.getShort(length);
            };
      }
    }
    return new Key(Arrays.copyOf(key.getBytes(), length));
  }

  /** No call for the lane is due before this time. */
  public long getDueAtMs() {
    return dueMinute * MINUTE_MS;
  }

  @SuppressWarnings("EnumOrdinal") // Phase documents it.
  public Key createKey() {
    byte[] providerBytes = provider.getBytes(UTF_8);
    byte[] accountBytes = account.getBytes(UTF_8);
    byte[] streamBytes = stream.getBytes(UTF_8);
    byte[] targetBytes = target.getBytes(UTF_8);
    int textLength =
        providerBytes.length + accountBytes.length + streamBytes.length + targetBytes.length;
    return new Key(
        ByteBuffer.allocate(2 * Byte.BYTES + 3 * Short.BYTES + Long.BYTES + textLength)
            .put(Table.LANE_HEADS.getTag())
            .putShort((short) providerBytes.length)
            .put(providerBytes)
            .put((byte) phase.ordinal())
            .putShort((short) accountBytes.length)
            .put(accountBytes)
            .putLong(dueMinute)
            .putShort((short) streamBytes.length)
            .put(streamBytes)
            .put(targetBytes)
            .array());
  }

  private static String readText(ByteBuffer buffer, int length) {
    byte[] text = new byte[length];
    buffer.get(text);
    return new String(text, UTF_8);
  }
}
