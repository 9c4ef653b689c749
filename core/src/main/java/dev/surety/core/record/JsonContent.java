package dev.surety.core.record;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The content of an event's JSON data. The order of keys and the escapes of strings are not
 * content. The spelling of a number is, because a processor can observe its scale.
 */
public final class JsonContent {
  private static final int MAX_PATH_LENGTH = 200;
  private static final Pattern MEDIA_TYPE = Pattern.compile("(?is)[^;]*[/+]json\\s*(;.*)?");

  /** Has no symbol table, whose overflow would depend on a random seed. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  private record Scalar(JsonToken token, String text) {}

  private JsonContent() {}

  /** An empty {@code contentType} means JSON. */
  public static boolean isJsonType(String contentType) {
    return contentType.isEmpty() || MEDIA_TYPE.matcher(contentType).matches();
  }

  /** Returns false if either document is malformed or ambiguous. */
  public static boolean areEqual(ByteString first, ByteString second) {
    try {
      return parseDocument("data", first).equals(parseDocument("data", second));
    } catch (IOException | InvalidInputException e) {
      return false;
    }
  }

  /**
   * Throws InvalidInputException if an object has two values for one key. A repeat of the same
   * value is valid: Jackson writes one for a type id that is also a property.
   */
  public static void checkKeys(String field, ByteString json) throws IOException {
    var unused = parseDocument(field, json);
  }

  private static Object parseDocument(String field, ByteString json) throws IOException {
    try (JsonParser parser = FACTORY.createParser(json.toStringUtf8())) {
      return parser.nextToken() == null ? "" : parseValue(field, parser);
    }
  }

  private static Object parseValue(String field, JsonParser parser) throws IOException {
    if (parser.isExpectedStartArrayToken()) {
      List<Object> elements = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(parseValue(field, parser));
      }
      return elements;
    }
    if (!parser.isExpectedStartObjectToken()) {
      return new Scalar(parser.currentToken(), parser.getText());
    }
    Map<String, Object> members = new HashMap<>();
    for (String key; (key = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      Object value = parseValue(field, parser);
      Object previous = members.put(key, value);
      if (previous != null && !previous.equals(value)) {
        String path = parser.getParsingContext().pathAsPointer().toString().replace('/', '.');
        throw new InvalidInputException(
            field
                + InputValidator.truncateMessage(path, MAX_PATH_LENGTH)
                + ": occurs twice, with different values");
      }
    }
    return members;
  }
}
