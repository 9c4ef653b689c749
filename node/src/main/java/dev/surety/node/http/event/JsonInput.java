package dev.surety.node.http.event;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.core.record.JsonContent;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.regex.Pattern;

/** One JSON document in UTF-8, from which values are copied as text and never decoded. */
public final class JsonInput {
  /** Reads the value whose first token is current. */
  public interface ValueReader<T> {
    T readValue(JsonInput input) throws IOException;
  }

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private static final Pattern SETTINGS_ADVICE =
      Pattern.compile(
          ": enable `.*| \\((not recognized as one|for \\w+ starting at|consider enabling).*|, from `[^`]*`");

  // Clients choose the keys, so they are not interned, and colliding hashes are no error.
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .build();

  private static final ThreadLocal<RenewedFactory> FACTORIES =
      ThreadLocal.withInitial(RenewedFactory::new);

  /** A factory retains the keys of its documents, which saves decoding them, so it is replaced. */
  private static final class RenewedFactory {
    private static final int MAX_PARSED_BYTES = 32 << 10;

    private JsonFactory factory = FACTORY.copy();
    private int parsedBytes;

    JsonFactory getFactory(int documentBytes) {
      if (documentBytes > MAX_PARSED_BYTES) {
        return FACTORY.copy();
      }
      parsedBytes += documentBytes;
      if (parsedBytes > MAX_PARSED_BYTES) {
        factory = FACTORY.copy();
        parsedBytes = documentBytes;
      }
      return factory;
    }
  }

  private final byte[] bytes;
  private final JsonParser parser;

  private JsonInput(byte[] bytes, JsonParser parser) {
    this.bytes = bytes;
    this.parser = parser;
  }

  /** Throws InvalidInputException unless {@code document} is exactly one JSON value in UTF-8. */
  public static <T> T readDocument(String field, byte[] document, ValueReader<T> reader) {
    byte[] bytes =
        document.length >= 3 && Arrays.equals(document, 0, 3, BYTE_ORDER_MARK, 0, 3)
            ? Arrays.copyOfRange(document, 3, document.length)
            : document;
    if (!UnsafeByteOperations.unsafeWrap(bytes).isValidUtf8()) {
      throw Refusals.createInvalid(field, "expected UTF-8, actual an invalid byte sequence");
    }
    try (JsonParser parser = FACTORIES.get().getFactory(bytes.length).createParser(bytes)) {
      if (parser.nextToken() == null) {
        throw Refusals.createInvalid(field, "expected JSON, actual no content");
      }
      T value = reader.readValue(new JsonInput(bytes, parser));
      if (parser.nextToken() != null) {
        throw createMalformed(field, parser.currentTokenLocation(), "content follows the value");
      }
      return value;
    } catch (JsonEOFException e) {
      throw createMalformed(field, e.getLocation(), "unexpected end of input");
    } catch (JsonProcessingException e) {
      if (e.getLocation() == null) {
        throw Refusals.createInvalid(field, describeError(e));
      }
      throw createMalformed(field, e.getLocation(), describeError(e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the parser's message without its advice on Jackson's settings. */
  public static String describeError(JsonProcessingException error) {
    return SETTINGS_ADVICE.matcher(error.getOriginalMessage()).replaceAll("");
  }

  public JsonParser getParser() {
    return parser;
  }

  /** Returns the exact text of the current array or object. Checks only its syntax. */
  byte[] copyContainer() throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren();
    return Arrays.copyOfRange(bytes, start, (int) parser.currentLocation().getByteOffset());
  }

  /** Validates the current value, and returns its text without whitespace between tokens. */
  public ByteString copyValue(String field) throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    int depth = 0;
    var keys = new KeyHashes();
    JsonToken token = parser.currentToken();
    while (true) {
      if (token.isStructStart() && ++depth > Limits.MAX_JSON_DEPTH) {
        throw Refusals.createInvalid(
            field, "the limit is " + Limits.MAX_JSON_DEPTH + " levels of nesting");
      } else if (token.isStructEnd()) {
        depth--;
      }
      keys.addToken(parser);
      if (depth == 0) {
        parser.finishToken();
        ByteString json = removeWhitespace(start, (int) parser.currentLocation().getByteOffset());
        // Each caller refuses a larger value.
        if (json.size() <= Limits.MAX_DATA_BYTES && keys.hasCollision()) {
          JsonContent.checkKeys(field, json);
        }
        return json;
      }
      token = parser.nextToken();
    }
  }

  private ByteString removeWhitespace(int start, int end) {
    byte[] copy = new byte[end - start];
    int length = 0;
    boolean inString = false;
    int index = start;
    while (index < end) {
      byte next = bytes[index++];
      if (next == '"') {
        inString = !inString;
      } else if (next == '\\') {
        copy[length++] = next;
        next = bytes[index++];
      } else if (!inString && next <= ' ') {
        continue;
      }
      copy[length++] = next;
    }
    return UnsafeByteOperations.unsafeWrap(
        length == copy.length ? copy : Arrays.copyOf(copy, length));
  }

  private static InvalidInputException createMalformed(
      String field, JsonLocation location, String cause) {
    return Refusals.createInvalid(
        field,
        "malformed JSON at line %d, column %d: %s"
            .formatted(location.getLineNr(), location.getColumnNr(), cause));
  }
}
