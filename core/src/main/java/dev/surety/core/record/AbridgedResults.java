package dev.surety.core.record;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.surety.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reduces a provider's result to an object of its short top-level scalars, such as an id. */
public final class AbridgedResults {
  private static final int MAX_FIELD_LENGTH = 1024;
  private static final JsonFactory JSON = new JsonFactory();

  private AbridgedResults() {}

  public static ByteString abridgeResult(ByteString resultJson) {
    try (JsonParser result = JSON.createParser(resultJson.newInput())) {
      return abridgeResult(result);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each field is kept unchanged or omitted. */
  public static ByteString abridgeResult(JsonParser result) throws IOException {
    ByteString.Output output = ByteString.newOutput();
    try (JsonGenerator json = JSON.createGenerator(output)) {
      json.writeStartObject();
      boolean isObject = result.nextToken() == JsonToken.START_OBJECT;
      while (isObject
          && output.size() < Limits.MAX_SHORT_RESULT_BYTES / 2
          && result.nextToken() == JsonToken.FIELD_NAME) {
        String name = result.currentName();
        JsonToken value = result.nextToken();
        if (value.isScalarValue()
            && value != JsonToken.VALUE_EMBEDDED_OBJECT
            && name.length() + result.getTextLength() <= MAX_FIELD_LENGTH) {
          json.writeFieldName(name);
          json.copyCurrentEventExact(result);
          json.flush();
        }
        result.skipChildren();
      }
      json.writeEndObject();
    }
    return output.toByteString();
  }
}
