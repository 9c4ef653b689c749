package dev.surety.harness.digest;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Non-cryptographic 64-bit digests. A JSON digest ignores whitespace and escaping. */
public final class Digests {
  private static final JsonFactory JSON = new JsonFactory();
  private static final long FNV_OFFSET = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private Digests() {}

  /** Returns a digest that depends on the order of its arguments and is never zero. */
  public static long combine(long first, long second) {
    long mixed = Long.rotateLeft(first, 27) * 0x9e3779b97f4a7c15L + second;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    mixed ^= mixed >>> 31;
    return mixed == 0 ? 1 : mixed;
  }

  public static long hashText(String text) {
    long hash = FNV_OFFSET;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * FNV_PRIME;
    }
    return combine(hash, text.length());
  }

  public static long hashTexts(String first, String second) {
    return combine(hashText(first), hashText(second));
  }

  public static long hashBytes(byte[] bytes) {
    long hash = FNV_OFFSET;
    for (byte value : bytes) {
      hash = (hash ^ value) * FNV_PRIME;
    }
    return combine(hash, bytes.length);
  }

  public static long hashJson(byte[] json) {
    try (JsonParser parser = JSON.createParser(json)) {
      return hashTokens(parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static long hashJson(JsonNode json) {
    try (JsonParser parser = json.traverse()) {
      return hashTokens(parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long hashTokens(JsonParser parser) throws IOException {
    long hash = FNV_OFFSET;
    for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
      long value =
          switch (token) {
            case FIELD_NAME, VALUE_STRING, VALUE_NUMBER_INT -> hashText(parser.getText());
            case VALUE_NUMBER_FLOAT -> Double.doubleToLongBits(parser.getDoubleValue());
            default -> 0;
          };
      hash = combine(hash + token.id(), value);
    }
    return hash;
  }
}
