package dev.surety.testkit;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The limit that a node's HTTP API sets on the nesting of an appended event's data. */
final class DataDepth {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  private DataDepth() {}

  static void checkDepth(byte[] json) {
    try (JsonParser parser = FACTORY.createParser(json)) {
      while (parser.nextToken() != null) {
        if (parser.getParsingContext().getNestingDepth() > Limits.MAX_JSON_DEPTH) {
          throw new InvalidInputException(
              "data: the limit is " + Limits.MAX_JSON_DEPTH + " levels of nesting");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
