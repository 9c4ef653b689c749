package dev.surety.core.record;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import java.io.IOException;

/** JSON text that a worker or a connector produced, and that responses embed as it is. */
public final class StoredJson {
  private StoredJson() {}

  /** Returns whether {@code json} is empty, or exactly one JSON value in UTF-8. */
  public static boolean isValid(ByteString json) {
    return json.isEmpty() || (json.isValidUtf8() && JsonSyntax.isOneValue(json));
  }

  /**
   * Writes {@code json} as the value of {@code field}. Empty text is null. Malformed text, which
   * releases before 0.3.0 could store, becomes a string, so that the enclosing document is valid.
   */
  public static void writeField(JsonGenerator generator, String field, ByteString json)
      throws IOException {
    if (isValid(json)) {
      writeValidField(generator, field, json);
    } else {
      generator.writeStringField(field, json.toStringUtf8());
    }
  }

  /** Writes text for which {@link #isValid} is known to hold. */
  public static void writeValidField(JsonGenerator generator, String field, ByteString json)
      throws IOException {
    generator.writeFieldName(field);
    // In JSON a line break can only be whitespace, and it would end a server-sent event's data.
    generator.writeRawValue(
        json.isEmpty() ? "null" : json.toStringUtf8().replace('\n', ' ').replace('\r', ' '));
  }
}
