package dev.surety.node.http;

import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.Selector;
import java.time.DateTimeException;
import java.time.OffsetDateTime;

/** Parses the query parameters that several routes share. */
public final class QueryParameters {
  private QueryParameters() {}

  public static boolean parseFlag(Exchange exchange, String name) {
    String text = getNonEmpty(exchange, name);
    if (!text.isEmpty() && !text.equals("true") && !text.equals("false")) {
      throw Refusals.createUnexpected(name, "true or false", text);
    }
    return text.equals("true");
  }

  /** Returns "" if the parameter is absent. An empty value must not silently widen an action. */
  public static String getNonEmpty(Exchange exchange, String name) {
    String text = exchange.getParameter(name);
    if (text.isEmpty() && exchange.hasParameter(name)) {
      throw Refusals.createInvalid(name, "must not be empty");
    }
    return text;
  }

  public static Selector.Builder parseSelector(Exchange exchange) {
    Selector.Builder selector =
        Selector.newBuilder()
            .setProcessorId(exchange.getParameter("processor"))
            .setProvider(exchange.getParameter("provider"))
            .setStreamPrefix(exchange.getParameter("prefix"));
    if (!exchange.getParameter("version").isEmpty()) {
      selector.setProcessorVersion((int) exchange.getLong("version", 0, 0, Integer.MAX_VALUE));
    }
    if (!exchange.getParameter("since").isEmpty()) {
      selector.setSinceMs(parseTimeMs(exchange, "since", 0));
    }
    if (!exchange.getParameter("until").isEmpty()) {
      selector.setUntilMs(parseTimeMs(exchange, "until", 0));
    }
    return selector;
  }

  /** Rounds up, because records are dated in whole milliseconds. */
  public static long parseTimeMs(Exchange exchange, String parameter, long defaultMs) {
    String text = exchange.getParameter(parameter);
    if (text.isEmpty()) {
      return defaultMs;
    }
    try {
      String timestamp = text.contains(":") ? text : text + "T00:00:00Z";
      return OffsetDateTime.parse(timestamp).toInstant().plusNanos(999_999).toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw Refusals.createUnexpected(
          parameter, "a date or an RFC 3339 timestamp such as 2027-01-31T09:30:00Z", text);
    }
  }
}
