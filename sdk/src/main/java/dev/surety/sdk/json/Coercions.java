package dev.surety.sdk.json;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Calendar;
import java.util.Currency;
import java.util.Date;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;

/** Decides whether the value that Jackson made of a JSON scalar is the one that its text states. */
final class Coercions {
  private static final Set<Class<?>> SCALARS =
      Set.of(
          Boolean.class,
          AtomicBoolean.class,
          Character.class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class,
          UUID.class,
          Currency.class);

  /** The start of the year 10000. A larger number is a count of milliseconds or a smaller unit. */
  private static final long MAX_EPOCH_SECONDS = 253_402_300_800L;

  /** Every decimal with at most this many digits has its own float, or double. */
  private static final int FLOAT_DIGIT_COUNT = 6;

  private static final int DOUBLE_DIGIT_COUNT = 15;

  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d{1,9})?");
  private static final Pattern DATE_OR_MIDNIGHT = Pattern.compile("[^T]++(T[0:.]++Z?)?");
  private static final Pattern SUB_MILLISECOND = Pattern.compile(":\\d\\d\\.\\d{3}0*+[1-9]");

  private static final Pattern TEXT_AFTER_RFC_1123_DATE =
      Pattern.compile("\\w{3}, \\d++ \\w{3} \\d++ [\\d:]++ \\S++\\s.*");

  private Coercions() {}

  static boolean canBeLossy(Class<?> type) {
    return ValueFields.isOpaque(type)
        && (type.isPrimitive()
            || SCALARS.contains(type)
            || Number.class.isAssignableFrom(type)
            || TemporalAccessor.class.isAssignableFrom(type)
            || TemporalAmount.class.isAssignableFrom(type)
            || ZoneId.class.isAssignableFrom(type)
            || TimeZone.class.isAssignableFrom(type)
            || Calendar.class.isAssignableFrom(type)
            || Date.class.isAssignableFrom(type));
  }

  /**
   * {@code input} is the text of the JSON number, string or key that {@code value} was read from.
   */
  static boolean isExact(String input, Object value) {
    String text = input.trim();
    return switch (value) {
      case Number number -> isExactNumber(text, number);
      case Enum<?> constant -> !isDecimal(text) || isWrittenAs(text, constant);
      case LocalDate date -> !isDecimal(text) && DATE_OR_MIDNIGHT.matcher(text).matches();
      case LocalDateTime time -> !text.endsWith("Z");
      case LocalTime time -> !text.contains("T");
      case Temporal time when time.isSupported(ChronoField.INSTANT_SECONDS) ->
          text.indexOf(':') >= 0 || isExactEpochTime(text, time);
      case Duration duration ->
          !isDecimal(text) || isExactSeconds(text, duration.getSeconds(), duration.getNano());
      case Date date -> isExactDate(text);
      case Calendar calendar -> isExactDate(text);
      case TimeZone zone -> !zone.getID().equals("GMT") || text.equals("GMT");
      case Boolean flag -> isBoolean(text);
      case AtomicBoolean flag -> isBoolean(text);
      case OptionalInt number -> number.isPresent() && isExactNumber(text, number.getAsInt());
      case OptionalLong number -> number.isPresent() && isExactNumber(text, number.getAsLong());
      case OptionalDouble number -> number.isPresent() && isExactNumber(text, number.getAsDouble());
      default -> true;
    };
  }

  /** Java's parsers also accept the digits of other scripts, hexadecimal and type suffixes. */
  private static boolean isDecimal(String text) {
    return !text.isEmpty()
        && !Character.isLetter(text.charAt(0))
        && DECIMAL.matcher(text).matches();
  }

  private static boolean isExactDate(String text) {
    return !SUB_MILLISECOND.matcher(text).find()
        && !TEXT_AFTER_RFC_1123_DATE.matcher(text).matches();
  }

  private static boolean isBoolean(String text) {
    return !isDecimal(text) || text.equals("0") || text.equals("1");
  }

  /** Jackson reads any number as an ordinal, which changes when the constants are reordered. */
  private static boolean isWrittenAs(String text, Enum<?> constant) {
    return DataCodec.decodeTree("enum", DataCodec.encode("enum", constant)).asText().equals(text);
  }

  private static boolean isExactEpochTime(String text, Temporal time) {
    long seconds = time.getLong(ChronoField.INSTANT_SECONDS);
    return Math.abs(seconds) < MAX_EPOCH_SECONDS
        && isExactSeconds(text, seconds, time.getLong(ChronoField.NANO_OF_SECOND));
  }

  private static boolean isExactSeconds(String text, long seconds, long nanos) {
    return isExactNumber(text, BigDecimal.valueOf(seconds).add(BigDecimal.valueOf(nanos, 9)));
  }

  private static boolean isExactNumber(String text, Number number) {
    if (!(number instanceof Double || number instanceof Float)) {
      return isDecimal(text)
          && new BigDecimal(text).compareTo(new BigDecimal(number.toString())) == 0;
    }
    if (!Double.isFinite(number.doubleValue())) {
      return text.equals(number.toString());
    }
    if (isShortDecimal(text, number instanceof Float ? FLOAT_DIGIT_COUNT : DOUBLE_DIGIT_COUNT)) {
      return true;
    }
    if (!isDecimal(text)) {
      return false;
    }
    // A producer prints a binary number with its shortest digits, or with a fixed count of them.
    var stated = new BigDecimal(text);
    var precision = new MathContext(stated.precision(), RoundingMode.HALF_EVEN);
    return stated.compareTo(new BigDecimal(number.toString())) == 0
        || stated.compareTo(new BigDecimal(number.doubleValue(), precision)) == 0;
  }

  private static boolean isShortDecimal(String text, int maxLength) {
    for (int index = 0; index < text.length(); index++) {
      if (index == maxLength || text.charAt(index) > '9') {
        return false;
      }
    }
    return true;
  }
}
