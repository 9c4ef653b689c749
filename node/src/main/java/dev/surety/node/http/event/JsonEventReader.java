package dev.surety.node.http.event;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.protocol.Event;
import dev.surety.protocol.Limits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads one event in the CloudEvents JSON format, or in its plain form. */
final class JsonEventReader {
  /** The keys that are tracked in a bit set, so that a usual event allocates no hash set. */
  private static final List<String> COMMON_KEYS =
      List.of("id", "type", "data", "source", "specversion", "datacontenttype", "data_base64");

  private final JsonInput input;
  private final JsonParser parser;
  private final String stream;
  private final Event.Builder event = Event.newBuilder();
  private int commonKeyBits;
  private @Nullable Set<String> otherKeys;
  private boolean hasSpecVersion;
  private boolean hasSource;
  private boolean hasContentType;
  private @Nullable ByteString dataJson;
  private @Nullable String dataBase64;

  JsonEventReader(JsonInput input, String stream) {
    this.input = input;
    this.parser = input.getParser();
    this.stream = stream;
  }

  /** With {@code plain}, specversion and source are optional. */
  Event.Builder readEvent(boolean plain) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw Refusals.createUnexpected("event", "a JSON object", parser.getText());
    }
    String key;
    while ((key = parser.nextFieldName()) != null) {
      addKey(key);
      JsonToken token = parser.nextToken();
      if (key.equals("data")) {
        dataJson = input.copyValue(key);
      } else if (token != JsonToken.VALUE_STRING && EventAttributes.isTraceAttribute(key)) {
        var unused = input.copyValue(key);
      } else if (token != JsonToken.VALUE_NULL) {
        readScalar(key, token);
      }
    }
    if (!plain && !(hasSpecVersion && hasSource)) {
      throw Refusals.createInvalid(
          hasSpecVersion ? "source" : "specversion", "is required in a CloudEvent");
    }
    return event.setData(decodeData());
  }

  /** Returns {@code bytes} as stored: JSON is validated and loses its whitespace. */
  static ByteString normalizeData(String field, String contentType, byte[] bytes) {
    return bytes.length > 0 && MediaTypes.isJson(contentType)
        ? JsonInput.readDocument(field, bytes, json -> json.copyValue(field))
        : UnsafeByteOperations.unsafeWrap(bytes);
  }

  private void addKey(String key) {
    int index = COMMON_KEYS.indexOf(key);
    boolean isNew;
    if (index >= 0) {
      isNew = (commonKeyBits & (1 << index)) == 0;
      commonKeyBits |= 1 << index;
    } else {
      EventAttributes.checkName(key);
      otherKeys = otherKeys == null ? new HashSet<>() : otherKeys;
      isNew = otherKeys.add(key);
      // Each name takes at least one byte.
      if (otherKeys.size() > Limits.MAX_ATTRIBUTE_BYTES) {
        throw Refusals.createTooLarge("attributes", Limits.MAX_ATTRIBUTE_BYTES, "bytes");
      }
    }
    if (!isNew) {
      throw Refusals.createInvalid(key, "occurs twice in the event");
    }
  }

  private void readScalar(String key, JsonToken token) throws IOException {
    String value = parser.getText();
    if (token != JsonToken.VALUE_STRING) {
      if (!isExtension(key)) {
        throw Refusals.createInvalid(key, "expected a JSON string");
      }
      if (!token.isBoolean() && token != JsonToken.VALUE_NUMBER_INT) {
        throw Refusals.createInvalid(
            key, "expected a string, an integer or a boolean; the payload belongs in \"data\"");
      }
    }
    if (key.equals("data_base64")) {
      dataBase64 = value;
      return;
    }
    hasSpecVersion |= key.equals("specversion");
    hasSource |= key.equals("source");
    hasContentType |= key.equals("datacontenttype");
    EventAttributes.setAttribute(event, stream, key, value);
  }

  private static boolean isExtension(String key) {
    return !COMMON_KEYS.contains(key)
        && !key.equals("subject")
        && !key.equals("time")
        && !key.equals("dataschema");
  }

  private ByteString decodeData() {
    if (dataBase64 != null) {
      if (dataJson != null) {
        throw Refusals.createInvalid("data_base64", "must not be combined with \"data\"");
      }
      if (!hasContentType) {
        event.setDataContentType(MediaTypes.OCTET_STREAM);
      }
      return normalizeData("data_base64", event.getDataContentType(), decodeBase64(dataBase64));
    }
    if (dataJson == null) {
      return ByteString.EMPTY;
    }
    return MediaTypes.isJson(event.getDataContentType())
        ? dataJson
        : JsonInput.readDocument("data", dataJson.toByteArray(), this::readTextData);
  }

  private ByteString readTextData(JsonInput data) throws IOException {
    if (data.getParser().hasToken(JsonToken.VALUE_NULL)) {
      return ByteString.EMPTY;
    }
    if (!data.getParser().hasToken(JsonToken.VALUE_STRING)) {
      throw Refusals.createInvalid(
          "data", "expected a string, because datacontenttype is " + event.getDataContentType());
    }
    String text = data.getParser().getText();
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw Refusals.createInvalid("data", "has an unpaired surrogate");
    }
    return ByteString.copyFromUtf8(text);
  }

  private static byte[] decodeBase64(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw Refusals.createUnexpected("data_base64", "Base64", text);
    }
  }
}
