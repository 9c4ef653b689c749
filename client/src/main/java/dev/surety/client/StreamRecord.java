package dev.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import dev.surety.sdk.Json;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a stream.
 *
 * @param attributes every attribute of the CloudEvent, and data_base64 if its data is binary
 * @param dataJson the exact text of the event's data, or null if it has none
 * @param json the exact text of the whole record
 */
public record StreamRecord(
    long offset,
    Instant committedAt,
    Map<String, String> attributes,
    @Nullable String dataJson,
    String json) {
  public String id() {
    return attributes.getOrDefault("id", "");
  }

  public String type() {
    return attributes.getOrDefault("type", "");
  }

  public String source() {
    return attributes.getOrDefault("source", "");
  }

  /** Converts the data with {@link Json}. Throws IllegalArgumentException if it does not fit. */
  public <T> T dataAs(Class<T> type) {
    if (dataJson == null) {
      throw new IllegalArgumentException("data: the event at offset " + offset + " has none");
    }
    return Json.decode("data", dataJson.getBytes(UTF_8), type);
  }

  /** Returns the record's JSON. */
  @Override
  public String toString() {
    return json;
  }

  /** Reads the object that starts at the current token of {@code parser}. */
  static StreamRecord readRecord(JsonParser parser, String document) throws IOException {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    long offset = -1;
    Instant committedAt = Instant.EPOCH;
    Map<String, String> attributes = new HashMap<>();
    String field;
    while ((field = parser.nextFieldName()) != null) {
      parser.nextToken();
      switch (field) {
        case "offset" -> offset = parser.getLongValue();
        case "committed_at" -> committedAt = parseTime(parser.getText());
        case "event" -> readEvent(parser, document, attributes);
        default -> parser.skipChildren();
      }
    }
    String dataJson = attributes.remove("data");
    String json = document.substring(start, (int) parser.currentLocation().getCharOffset());
    return new StreamRecord(offset, committedAt, Map.copyOf(attributes), dataJson, json);
  }

  /**
   * Parses 2027-01-31T09:30:00.123Z by position, since Instant.parse is a third of a record's cost.
   */
  private static Instant parseTime(String text) {
    if (text.length() != 24) {
      return Instant.parse(text);
    }
    return LocalDateTime.of(
            Integer.parseInt(text, 0, 4, 10),
            Integer.parseInt(text, 5, 7, 10),
            Integer.parseInt(text, 8, 10, 10),
            Integer.parseInt(text, 11, 13, 10),
            Integer.parseInt(text, 14, 16, 10),
            Integer.parseInt(text, 17, 19, 10),
            Integer.parseInt(text, 20, 23, 10) * 1_000_000)
        .toInstant(ZoneOffset.UTC);
  }

  private static void readEvent(JsonParser parser, String document, Map<String, String> fields)
      throws IOException {
    String name;
    while ((name = parser.nextFieldName()) != null) {
      parser.nextToken();
      fields.put(
          name, name.equals("data") ? ClientJson.copyValue(parser, document) : parser.getText());
    }
  }
}
