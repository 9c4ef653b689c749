package dev.surety.node.http.provider;

import dev.surety.connectors.ConfigurationException;
import dev.surety.connectors.Units;
import dev.surety.node.http.RequestFields;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.Rate;
import java.util.List;

/** The text form of a provider's limits. */
final class CallLimits {
  private static final String UNLIMITED = "unlimited";

  private CallLimits() {}

  /** Returns a limit that inherits each half that {@code field} does not give. */
  static CallLimit parseChange(RequestFields body, String field) {
    RequestFields change =
        RequestFields.parseFields(
            field, body.getJson(field).toByteArray(), List.of("rate", "concurrency"));
    CallLimit.Builder limit =
        CallLimit.newBuilder()
            .setInheritsRate(!change.hasField("rate"))
            .setInheritsConcurrency(!change.hasField("concurrency"));
    if (change.getText("rate").equals(UNLIMITED)) {
      limit.clearRate();
    } else if (change.hasField("rate")) {
      limit.setRate(parseRate(change.getText("rate")));
    }
    if (change.getJson("concurrency").toStringUtf8().equals('"' + UNLIMITED + '"')) {
      limit.clearConcurrency();
    } else if (change.hasField("concurrency")) {
      limit.setConcurrency((int) change.getLong("concurrency", 1, 1_000_000));
    }
    return limit.build();
  }

  static String formatRate(Rate rate) {
    String period =
        switch (Math.clamp(rate.getPeriodMs(), 0, Integer.MAX_VALUE)) {
          case 1000 -> "s";
          case 60_000 -> "m";
          case 3_600_000 -> "h";
          default -> rate.getPeriodMs() + "ms";
        };
    return rate.getRequestCount() + "/" + period;
  }

  static double getPerSecond(Rate rate) {
    return rate.getRequestCount() * 1000.0 / rate.getPeriodMs();
  }

  private static Rate parseRate(String text) {
    try {
      return Units.parseRate(text);
    } catch (ConfigurationException e) {
      throw Refusals.createUnexpected("rate", "a rate such as 200/s or 80/m, or unlimited", text);
    }
  }
}
