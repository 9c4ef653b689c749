package dev.surety.harness.bench;

import java.util.List;

/** One value of {@code bench scale --rates}. */
sealed interface HoldRate {
  /** As much as the cluster completes. */
  record Saturating() implements HoldRate {}

  record Absolute(int eventsPerSecond) implements HoldRate {}

  /** A percentage of the rate of the last saturating hold. */
  record Relative(int percent) implements HoldRate {}

  static List<HoldRate> parseRates(List<String> texts) {
    List<HoldRate> rates = texts.stream().map(HoldRate::parseRate).toList();
    if (rates.stream()
        .takeWhile(rate -> !(rate instanceof Saturating))
        .anyMatch(rate -> rate instanceof Relative)) {
      throw new IllegalArgumentException(
          "--rates: expected max before a percentage, actual " + texts);
    }
    return rates;
  }

  private static HoldRate parseRate(String text) {
    if (text.equals("max")) {
      return new Saturating();
    }
    if (text.matches("[1-9]\\d{0,6}")) {
      return new Absolute(Integer.parseInt(text));
    }
    if (text.matches("[1-9]\\d{0,2}%")) {
      return new Relative(Integer.parseInt(text.replace("%", "")));
    }
    throw new IllegalArgumentException(
        "--rates: expected max, events/s or a percentage, actual " + text);
  }
}
