package dev.surety.connectors;

import dev.surety.protocol.Rate;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations and rates. Each method throws {@link ConfigurationException}. */
public final class Units {
  private static final Map<String, Long> UNIT_MS =
      Map.of(
          "ms", 1L, "s", 1_000L, "m", 60_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Pattern DURATION = Pattern.compile("(\\d{1,15}(?:\\.\\d{1,9})?) ?([a-z]+)");
  private static final Pattern RATE = Pattern.compile("(\\d{1,9}) ?/ ?(\\d{0,6}) ?([a-z]+)");

  /** Ten years. Sums of durations still fit into a long as nanoseconds. */
  private static final long MAX_DURATION_MS = 3650 * 86_400_000L;

  private Units() {}

  /** Parses a number and a unit, such as {@code 250ms}, {@code 1.5s} or {@code 24h}. */
  public static long parseDurationMs(String text) {
    Matcher matcher = DURATION.matcher(text);
    Long unitMs = matcher.matches() ? UNIT_MS.get(matcher.group(2)) : null;
    if (unitMs == null) {
      throw new ConfigurationException(
          "expected a duration with a unit (ms, s, m, h or d), such as 2s, actual \"" + text + '"');
    }
    BigDecimal valueMs = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unitMs));
    if (valueMs.stripTrailingZeros().scale() > 0
        || valueMs.compareTo(BigDecimal.valueOf(MAX_DURATION_MS)) > 0) {
      throw new ConfigurationException(
          "expected whole milliseconds up to 3650d, actual \"" + text + '"');
    }
    return valueMs.longValue();
  }

  /** The inverse of {@link #parseDurationMs}, in the largest unit that needs no fraction. */
  static String formatDuration(long valueMs) {
    for (String unit : List.of("d", "h", "m", "s")) {
      long unitMs = Objects.requireNonNull(UNIT_MS.get(unit));
      if (valueMs > 0 && valueMs % unitMs == 0) {
        return valueMs / unitMs + unit;
      }
    }
    return valueMs + "ms";
  }

  /** The inverse of {@link #parseRate}. */
  static String formatRate(Rate rate) {
    return rate.getRequestCount()
        + "/"
        + formatDuration(rate.getPeriodMs()).replaceFirst("^1(?=[a-z])", "");
  }

  /** Parses a count per period, such as {@code 200/s}, {@code 80/m} or {@code 5/10s}. */
  public static Rate parseRate(String text) {
    Matcher matcher = RATE.matcher(text);
    if (matcher.matches() && UNIT_MS.containsKey(matcher.group(3))) {
      long requestCount = Long.parseLong(matcher.group(1));
      String unitCount = matcher.group(2).isEmpty() ? "1" : matcher.group(2);
      long periodMs = parseDurationMs(unitCount + matcher.group(3));
      if (requestCount > 0 && periodMs > 0) {
        return Rate.newBuilder().setRequestCount(requestCount).setPeriodMs(periodMs).build();
      }
    }
    throw new ConfigurationException(
        "expected a positive whole number per period, such as 200/s, 80/m or 5/10s, actual \""
            + text
            + '"');
  }
}
