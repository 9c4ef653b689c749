package dev.surety.core.record;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The content of an event's JSON data. The order of keys and the escapes of strings are not
 * content. The spelling of a number is, because a processor can observe its scale.
 */
public final class JsonContent {
  private static final int MAX_PATH_LENGTH = 200;

  /** A longer canonical form of an array or an object is replaced by its digest. */
  private static final int MAX_CANONICAL_LENGTH = 256;

  private static final Pattern MEDIA_TYPE = Pattern.compile("(?is)[^;]*[/+]json\\s*(;.*)?");

  /** Has no symbol table, whose overflow would depend on a random seed. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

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

  /** Returns a short text that is equal for equal content. Throws as {@link #checkKeys} does. */
  public static String getCanonicalForm(ByteString json) throws IOException {
    return parseDocument("data", json);
  }

  private static String parseDocument(String field, ByteString json) throws IOException {
    try (JsonParser parser = FACTORY.createParser(json.toStringUtf8())) {
      return parser.nextToken() == null ? "" : parseValue(field, parser);
    }
  }

  /** Returns a canonical form that is no prefix of another. A tree would take 30 times the size. */
  private static String parseValue(String field, JsonParser parser) throws IOException {
    var form = new StringBuilder();
    if (parser.isExpectedStartArrayToken()) {
      form.append('[');
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        abridgeForm(form.append(parseValue(field, parser)));
      }
    } else if (parser.isExpectedStartObjectToken()) {
      form.append('{');
      parseMembers(field, parser)
          .forEach((key, value) -> abridgeForm(appendText(form, '"', key).append(value)));
    } else {
      char kind = parser.hasToken(JsonToken.VALUE_STRING) ? '"' : '=';
      return appendText(form, kind, parser.getText()).toString();
    }
    return form.append(';').toString();
  }

  private static Map<String, String> parseMembers(String field, JsonParser parser)
      throws IOException {
    Map<String, String> members = new TreeMap<>();
    for (String key; (key = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      String value = parseValue(field, parser);
      String previous = members.put(key, value);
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

  private static StringBuilder appendText(StringBuilder form, char kind, String text) {
    return form.append(kind).append(text.length()).append(':').append(text);
  }

  /** Digests UTF-16 units, because UTF-8 cannot tell unpaired surrogates apart. */
  private static void abridgeForm(StringBuilder form) {
    if (form.length() <= MAX_CANONICAL_LENGTH) {
      return;
    }
    ByteBuffer units = ByteBuffer.allocate(Character.BYTES * form.length());
    units.asCharBuffer().put(form.toString());
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(units.array());
      form.setLength(0);
      form.append('#').append(Base64.getEncoder().encodeToString(digest));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
