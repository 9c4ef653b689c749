package dev.surety.connectors;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.surety.protocol.Limits;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Bounds the number of values in a JSON text, because its tree takes up to 50 times its length. An
 * array or object loses values only once it is too long for a short result, or most of the bound is
 * used up. It keeps at least one, and a root object loses no field.
 */
final class JsonPruner {
  static final int MAX_VALUE_COUNT = 100_000;

  /** Has room for a whole result and the document around it. */
  private static final int MAX_WHOLE_LENGTH = Limits.MAX_RESULT_BYTES + (16 << 10);

  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  /** The rest of the bound is for the fields of the root. */
  private static final int MAX_NESTED_VALUE_COUNT = MAX_VALUE_COUNT * 9 / 10;

  /**
   * @param cutPointers the arrays and objects that have lost values
   */
  record Result(String text, List<JsonPointer> cutPointers) {}

  private final List<JsonPointer> cutPointers = new ArrayList<>();
  private final JsonParser parser;
  private final JsonGenerator generator;
  private final StringWriter output;
  private int valueCount;

  private JsonPruner(JsonParser parser, JsonGenerator generator, StringWriter output) {
    this.parser = parser;
    this.generator = generator;
    this.output = output;
  }

  /**
   * Returns nothing if {@code text} is no JSON, or cannot be made to fit, and exceeds the bound.
   */
  static Optional<Result> pruneJson(String text) {
    if (text.length() <= MAX_WHOLE_LENGTH || !isDense(text)) {
      return Optional.of(new Result(text, List.of()));
    }
    var output = new StringWriter();
    try (JsonParser parser = JSON.createParser(text);
        JsonGenerator generator = JSON.createGenerator(output)) {
      parser.nextToken();
      var pruner = new JsonPruner(parser, generator, output);
      pruner.copyValue();
      generator.flush();
      return parser.nextToken() == null
          ? Optional.of(new Result(output.toString(), pruner.cutPointers))
          : Optional.empty();
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Whether {@code text} exceeds the bound. It is still not pruned if it can be a whole result. */
  static boolean isDense(String text) {
    return text.length() > MAX_VALUE_COUNT && hasTooManyValues(text);
  }

  private static boolean hasTooManyValues(String text) {
    try (JsonParser parser = JSON.createParser(text)) {
      int count = 0;
      do {
        JsonToken token = parser.nextToken();
        count += token != null && (token.isScalarValue() || token.isStructStart()) ? 1 : 0;
      } while (count <= MAX_VALUE_COUNT && !parser.getParsingContext().inRoot());
      return count > MAX_VALUE_COUNT;
    } catch (StreamConstraintsException e) {
      return true; // The parser of a tree may have wider limits, and would read on.
    } catch (IOException e) {
      return false; // The construction of a tree fails at the same token.
    }
  }

  private void copyValue() throws IOException {
    if (++valueCount > MAX_VALUE_COUNT) {
      throw new IOException("the body has more than " + MAX_VALUE_COUNT + " JSON values");
    }
    generator.copyCurrentEventExact(parser);
    if (parser.isExpectedStartArrayToken()) {
      copyElements();
    } else if (parser.isExpectedStartObjectToken()) {
      copyFields();
    }
  }

  private void copyElements() throws IOException {
    int endIndex = getOutputLength() + Limits.MAX_SHORT_RESULT_BYTES;
    // A lookup searches the list of a page, which may use half of the bound.
    boolean isRootField = parser.getParsingContext().getNestingDepth() == 2;
    int firstCount = valueCount;
    boolean isCut = false;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if ((getOutputLength() <= endIndex && hasRoom(firstCount))
          || (isRootField && valueCount < MAX_VALUE_COUNT / 2)) {
        copyValue();
      } else {
        isCut = true;
        parser.skipChildren();
      }
    }
    generator.writeEndArray();
    recordCut(isCut);
  }

  /** Keeps further scalars than containers, so that an id after a long list survives. */
  private void copyFields() throws IOException {
    boolean isRoot = parser.getParsingContext().getNestingDepth() == 1;
    int endIndex = getOutputLength() + Limits.MAX_SHORT_RESULT_BYTES;
    int scalarLength = 0;
    int firstCount = valueCount;
    boolean isCut = false;
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      boolean scalar = parser.nextToken().isScalarValue();
      int startIndex = getOutputLength();
      if (isRoot
          || (scalar
              ? scalarLength <= Limits.MAX_SHORT_RESULT_BYTES
              : startIndex <= endIndex && hasRoom(firstCount))) {
        generator.writeFieldName(name);
        copyValue();
        scalarLength += scalar ? getOutputLength() - startIndex : 0;
      } else {
        isCut = true;
        parser.skipChildren();
      }
    }
    generator.writeEndObject();
    recordCut(isCut);
  }

  /** {@code firstCount} is the value count at the start of the current array or object. */
  private boolean hasRoom(int firstCount) {
    return valueCount == firstCount || valueCount < MAX_NESTED_VALUE_COUNT;
  }

  /** Must be called at the end of an array or object. */
  private void recordCut(boolean isCut) {
    if (isCut) {
      cutPointers.add(parser.getParsingContext().pathAsPointer());
    }
  }

  private int getOutputLength() {
    return output.getBuffer().length() + generator.getOutputBuffered();
  }
}
