package dev.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;

/** The JSON of requests and responses. Values are converted by the SDK's {@link Json}. */
final class ClientJson {
  /** Has no symbol table, which keys with one hash code would overflow. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  /** A worker's output has no limit on numbers and keys, and a response adds to its depth. */
  static final JsonFactory RESPONSE_FACTORY =
      FACTORY
          .rebuild()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .build())
          .build();

  private ClientJson() {}

  static JsonNode parseTree(String json) {
    try {
      return Json.decodeStoredTree("response", json.getBytes(UTF_8));
    } catch (IllegalArgumentException e) {
      throw createUnreadable(e);
    }
  }

  static String writeValue(String field, @Nullable Object value) {
    return new String(Json.encodeData(field, value), UTF_8);
  }

  /** Returns a JSON string. Unlike data, an attribute must have no unpaired surrogate. */
  static String writeAttribute(String field, @Nullable String text) {
    if (text != null) {
      var unused = encodeUtf8(field, text);
    }
    return writeValue(field, text);
  }

  /** Returns the text of the current value of {@code parser}, which reads {@code document}. */
  static String copyValue(JsonParser parser, String document) throws IOException {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren().finishToken();
    return document.substring(start, (int) parser.currentLocation().getCharOffset());
  }

  /** Throws IllegalArgumentException unless {@code json} is exactly one JSON value. */
  static String checkValue(String field, String json) {
    try (JsonParser parser = FACTORY.createParser(json)) {
      if (parser.nextToken() == null || parser.skipChildren().nextToken() != null) {
        throw new IllegalArgumentException(field + ": expected exactly one JSON value");
      }
      return json;
    } catch (IOException e) {
      throw new IllegalArgumentException(field + ": malformed JSON: " + e.getMessage(), e);
    }
  }

  /** Unlike String.getBytes, refuses an unpaired surrogate, whose "?" would merge two names. */
  static byte[] encodeUtf8(String field, String text) {
    try {
      ByteBuffer buffer = UTF_8.newEncoder().encode(CharBuffer.wrap(text));
      byte[] bytes = new byte[buffer.remaining()];
      buffer.get(bytes);
      return bytes;
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(field + ": has an unpaired surrogate", e);
    }
  }

  static SuretyException createUnreadable(Exception cause) {
    return new SuretyException(200, "The response is not Surety's JSON", true, cause);
  }
}
