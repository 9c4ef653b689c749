package dev.surety.node.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.surety.node.http.event.JsonInput;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The JSON object in the body of an operator's request. An empty body has no field. */
public final class RequestFields {
  private static final int MAX_BODY_BYTES = 2 * Limits.MAX_SHORT_RESULT_BYTES;

  private final Map<String, ByteString> values = new HashMap<>();

  private RequestFields() {}

  /** Refuses a field that is not one of {@code names}. A null value is the same as none. */
  public static void readFields(
      Exchange exchange, List<String> names, Consumer<RequestFields> onFields) {
    exchange.readBody(MAX_BODY_BYTES, body -> onFields.accept(parseFields("body", body, names)));
  }

  public static RequestFields parseFields(String field, byte[] body, List<String> names) {
    var fields = new RequestFields();
    return body.length == 0
        ? fields
        : JsonInput.readDocument(field, body, input -> fields.readObject(field, input, names));
  }

  public boolean hasField(String name) {
    return !getJson(name).isEmpty();
  }

  /** Returns the value's JSON text, which is empty if the field is absent. */
  public ByteString getJson(String name) {
    return values.getOrDefault(name, ByteString.EMPTY);
  }

  /** Returns "" if the field is absent. */
  public String getText(String name) {
    String text = hasField(name) ? readField(name, in -> readString(name, in.getParser())) : "";
    if (text.length() > Limits.MAX_MESSAGE_LENGTH) {
      throw Refusals.createTooLarge(name, Limits.MAX_MESSAGE_LENGTH, "characters");
    }
    return text;
  }

  /** Returns a name within the limits of names, or "" if the field is absent. */
  public String getName(String name) {
    String text = getText(name);
    if (hasField(name)) {
      InputValidator.validateName(name, text);
    }
    return text;
  }

  public long getLong(String name, long minimum, long maximum) {
    if (!hasField(name)) {
      throw Refusals.createInvalid(name, "is required");
    }
    return Exchange.parseLong(name, getJson(name).toStringUtf8(), minimum, maximum);
  }

  public List<String> getStrings(String name) {
    if (!hasField(name)) {
      return List.of();
    }
    return readField(
        name,
        input -> {
          if (!input.getParser().isExpectedStartArrayToken()) {
            throw Refusals.createInvalid(name, "expected an array of strings");
          }
          List<String> strings = new ArrayList<>();
          while (input.getParser().nextToken() != JsonToken.END_ARRAY) {
            strings.add(readString(name, input.getParser()));
          }
          return strings;
        });
  }

  private <T> T readField(String name, JsonInput.ValueReader<T> reader) {
    return JsonInput.readDocument(name, getJson(name).toByteArray(), reader);
  }

  private RequestFields readObject(String field, JsonInput input, List<String> names)
      throws IOException {
    JsonParser parser = input.getParser();
    if (!parser.isExpectedStartObjectToken()) {
      throw Refusals.createInvalid(field, "expected a JSON object");
    }
    String name;
    while ((name = parser.nextFieldName()) != null) {
      if (!names.contains(name)) {
        throw Refusals.createUnexpected(field, "only the fields " + names, name);
      }
      boolean isNull = parser.nextToken() == JsonToken.VALUE_NULL;
      if (values.put(name, isNull ? ByteString.EMPTY : input.copyValue(name)) != null) {
        throw Refusals.createInvalid(name, "occurs twice");
      }
    }
    return this;
  }

  private static String readString(String name, JsonParser parser) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      throw Refusals.createInvalid(name, "expected a JSON string");
    }
    return parser.getText();
  }
}
