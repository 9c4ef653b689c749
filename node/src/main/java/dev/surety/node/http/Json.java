package dev.surety.node.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;

/** Writes responses without a tree. A field without a value is written as null. */
public final class Json {
  public interface Content {
    void writeTo(JsonGenerator json) throws IOException;
  }

  public interface Fields<T> {
    void writeFields(JsonGenerator json, T item) throws IOException;
  }

  private static final JsonFactory FACTORY = new JsonFactory().setRootValueSeparator(null);

  private Json() {}

  static ByteBuf renderObject(Content fields) {
    return renderContent(
        json -> {
          json.writeStartObject();
          fields.writeTo(json);
          json.writeEndObject();
        });
  }

  public static ByteBuf renderContent(Content content) {
    ByteBuf bytes = Unpooled.buffer(128);
    OutputStream output = new ByteBufOutputStream(bytes);
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      content.writeTo(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  public static <T> void writeObjects(
      JsonGenerator json, String field, Iterable<T> items, Fields<T> fields) throws IOException {
    json.writeArrayFieldStart(field);
    for (T item : items) {
      json.writeStartObject();
      fields.writeFields(json, item);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  public static <T> void writeObject(
      JsonGenerator json, String field, boolean present, T item, Fields<T> fields)
      throws IOException {
    if (present) {
      json.writeObjectFieldStart(field);
      fields.writeFields(json, item);
      json.writeEndObject();
    } else {
      json.writeNullField(field);
    }
  }

  public static void writeStrings(JsonGenerator json, String field, Iterable<String> values)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (String value : values) {
      json.writeString(value);
    }
    json.writeEndArray();
  }

  /** Writes null for an empty {@code value}. */
  public static void writeText(JsonGenerator json, String field, String value) throws IOException {
    json.writeStringField(field, value.isEmpty() ? null : value);
  }

  /** Writes null for a {@code timeMs} of zero, which is how protobuf reads an absent time. */
  public static void writeTime(JsonGenerator json, String field, long timeMs) throws IOException {
    json.writeStringField(field, timeMs == 0 ? null : Instant.ofEpochMilli(timeMs).toString());
  }

  /**
   * Writes a figure that is a lower bound unless it is {@code complete}. A lower bound of zero says
   * nothing, so it is written as null.
   */
  public static void writeLowerBound(JsonGenerator json, String field, boolean complete, long value)
      throws IOException {
    writeNumber(json, field, complete || value > 0, value);
  }

  public static void writeFlag(JsonGenerator json, String field, boolean present, boolean value)
      throws IOException {
    json.writeObjectField(field, present ? value : null);
  }

  public static void writeNumber(JsonGenerator json, String field, boolean present, long value)
      throws IOException {
    if (present) {
      json.writeNumberField(field, value);
    } else {
      json.writeNullField(field);
    }
  }
}
