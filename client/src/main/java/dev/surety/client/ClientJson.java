package dev.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;

/** JSON that keeps the value of every number. */
final class ClientJson {
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          // A repeated append must have the same text, whatever a map's iteration order.
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
          .addModule(new JavaTimeModule())
          .build();

  private ClientJson() {}

  static JsonNode parseTree(String json) {
    try {
      return MAPPER.readTree(json);
    } catch (JsonProcessingException e) {
      throw createUnreadable(e);
    }
  }

  static String writeValue(@Nullable Object value) {
    try {
      return MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("data: " + e.getOriginalMessage(), e);
    }
  }

  /** Returns the text of the current value of {@code parser}, which reads {@code document}. */
  static String copyValue(JsonParser parser, String document) throws IOException {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren().finishToken();
    return document.substring(start, (int) parser.currentLocation().getCharOffset());
  }

  /** Throws IllegalArgumentException unless {@code json} is exactly one JSON value. */
  static String checkValue(String field, String json) {
    try (JsonParser parser = MAPPER.createParser(json)) {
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

  static SuretyException createUnreadable(IOException cause) {
    return new SuretyException(200, "The response is not Surety's JSON", true, cause);
  }
}
