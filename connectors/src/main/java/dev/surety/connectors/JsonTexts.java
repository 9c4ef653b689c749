package dev.surety.connectors;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.surety.sdk.connector.ProviderResponse;
import java.io.IOException;
import java.util.regex.Pattern;

/** Tells a reply that is damaged JSON from one that is other text. */
public final class JsonTexts {
  public static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  /** Text such as "[OK] sent" is no JSON. */
  public static final Pattern JSON_CONTAINER =
      Pattern.compile(
          "\\{\\s*+(?:\"|$)|\\[\\s*+(?:[\\[{\"]|$|(?:-?\\d[\\d.eE+-]*+|true|false|null|NaN|-?Infinity)\\s*+(?:,|$))");

  private JsonTexts() {}

  /** Whether the body starts as a JSON document, or is labelled as one and contains an object. */
  public static boolean hasUnreadableJson(ProviderResponse response) {
    if (!response.getJson().isMissingNode()
        || (response.getBody().isEmpty() && !response.isPruned())) {
      return false;
    }
    String text = response.getBody().stripLeading();
    if (isJsonSequence(text)
        || response.getHeader("Content-Type").orElse("").startsWith("text/csv")) {
      return response.isPruned();
    }
    return JSON_CONTAINER.matcher(text).lookingAt()
        || (response.getHeader("Content-Type").orElse("").contains("json") && text.contains("{\""));
  }

  /** Whether {@code text} is several complete JSON values, as in JSON Lines. */
  private static boolean isJsonSequence(String text) {
    int valueCount = 0;
    try (JsonParser parser = JSON.createParser(text)) {
      for (; parser.nextToken() != null; valueCount++) {
        parser.skipChildren();
      }
      return valueCount > 1;
    } catch (IOException e) {
      return false;
    }
  }
}
