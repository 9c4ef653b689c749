package dev.surety.connectors;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Parsing a setting for each call would cost as much as reading the response. Thread-safe. */
public final class ParseCache<T> {
  private static final int MAX_COUNT = 1_024;

  private final Map<String, T> valuesByText = new ConcurrentHashMap<>();
  private final Function<String, T> parser;

  public ParseCache(Function<String, T> parser) {
    this.parser = parser;
  }

  /** Throws as the parser does. */
  public T parseText(String text) {
    if (valuesByText.size() > MAX_COUNT) {
      valuesByText.clear();
    }
    return valuesByText.computeIfAbsent(text, parser);
  }
}
