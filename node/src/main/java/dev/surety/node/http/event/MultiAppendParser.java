package dev.surety.node.http.event;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Splits a body into the appends of several streams. Throws InvalidInputException. */
public final class MultiAppendParser {
  private static final int MAX_APPEND_COUNT = 1000;

  /** {@code events} is JSON that is not validated yet, so that its errors fail only this append. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record StreamAppend(String stream, byte[] events, @Nullable String expectedOffset) {}

  private MultiAppendParser() {}

  public static List<StreamAppend> parseAppends(byte[] body) {
    return JsonInput.readDocument("body", body, MultiAppendParser::readAppends);
  }

  private static List<StreamAppend> readAppends(JsonInput input) throws IOException {
    JsonParser json = input.getParser();
    if (!json.isExpectedStartArrayToken()) {
      throw Refusals.createInvalid("body", "expected a JSON array of appends");
    }
    List<StreamAppend> appends = new ArrayList<>();
    Set<String> streams = new HashSet<>();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (appends.size() == MAX_APPEND_COUNT) {
        throw Refusals.createTooLarge("appends", MAX_APPEND_COUNT, "appends");
      }
      String field = "appends[" + appends.size() + "]";
      StreamAppend append = readAppend(input, field);
      // The appends of a request are routed independently, so two of one stream would have no
      // order.
      if (!streams.add(append.stream())) {
        throw Refusals.createInvalid(field + ".stream", "occurs twice in the request");
      }
      appends.add(append);
    }
    return appends;
  }

  private static StreamAppend readAppend(JsonInput input, String field) throws IOException {
    JsonParser json = input.getParser();
    if (!json.isExpectedStartObjectToken()) {
      throw Refusals.createUnexpected(field, "a JSON object", json.getText());
    }
    String stream = null;
    byte[] events = null;
    String expectedOffset = null;
    for (String key; (key = json.nextFieldName()) != null; ) {
      JsonToken token = json.nextToken();
      if (key.equals("stream") && stream == null && token == JsonToken.VALUE_STRING) {
        stream = json.getText();
      } else if (key.equals("events") && events == null && token == JsonToken.START_ARRAY) {
        events = input.copyContainer();
      } else if (key.equals("expected_offset") && expectedOffset == null && token.isNumeric()) {
        expectedOffset = json.getText();
      } else {
        throw Refusals.createUnexpected(
            field,
            "one string \"stream\", one array \"events\" and at most one number \"expected_offset\"",
            key);
      }
    }
    if (stream == null || events == null) {
      throw Refusals.createInvalid(field + (stream == null ? ".stream" : ".events"), "is required");
    }
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(stream)) {
      throw Refusals.createInvalid(field + ".stream", "has an unpaired surrogate");
    }
    return new StreamAppend(stream, events, expectedOffset);
  }
}
