package dev.surety.node.http.event;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.surety.core.record.RecordEvents;
import dev.surety.protocol.Event;
import dev.surety.protocol.ReadResponse;
import dev.surety.protocol.StreamRecord;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;

/** Renders the records of one stream, each with its event in the CloudEvents JSON format. */
public final class RecordWriter {
  private final String stream;
  private final String defaultSource;
  private long lastTimeMs = -1;
  private String lastTime = "";

  public RecordWriter(String stream) {
    this.stream = stream;
    this.defaultSource = EventAttributes.getDefaultSource(stream);
  }

  /** Returns about how many bytes the records of {@code page} take as JSON. */
  public static long estimateBytes(String stream, ReadResponse page) {
    return page.getSerializedSize() + page.getRecordsCount() * (256L + 3L * stream.length());
  }

  public void writeRecord(JsonGenerator json, long offset, StreamRecord record) throws IOException {
    if (record.getTimeMs() != lastTimeMs) {
      lastTimeMs = record.getTimeMs();
      lastTime = Instant.ofEpochMilli(lastTimeMs).toString();
    }
    Event event = RecordEvents.toEvent(stream, offset, record);
    json.writeStartObject();
    json.writeNumberField("offset", offset);
    json.writeStringField("committed_at", lastTime);
    json.writeObjectFieldStart("event");
    json.writeStringField("specversion", EventAttributes.SPEC_VERSION);
    json.writeStringField("id", event.getId());
    json.writeStringField(
        "source", event.getSource().isEmpty() ? defaultSource : event.getSource());
    json.writeStringField("type", event.getType());
    if (!record.hasEvent()) {
      json.writeStringField("time", lastTime);
    }
    for (Map.Entry<String, String> attribute : event.getAttributesMap().entrySet()) {
      json.writeStringField(attribute.getKey(), attribute.getValue());
    }
    writeData(json, event.getDataContentType(), event.getData());
    json.writeEndObject();
    json.writeEndObject();
  }

  /** Writes stored JSON text as the value of {@code field}. Empty text is null. */
  public static void writeJsonField(JsonGenerator json, String field, ByteString value)
      throws IOException {
    json.writeFieldName(field);
    // In JSON a line break can only be whitespace, and it would end a server-sent event's data.
    json.writeRawValue(
        value.isEmpty() ? "null" : value.toStringUtf8().replace('\n', ' ').replace('\r', ' '));
  }

  private static void writeData(JsonGenerator json, String contentType, ByteString data)
      throws IOException {
    if (!contentType.isEmpty() || !data.isEmpty()) {
      json.writeStringField(
          "datacontenttype", contentType.isEmpty() ? MediaTypes.JSON : contentType);
    }
    if (data.isEmpty()) {
      return;
    }
    if (MediaTypes.isJson(contentType)) {
      writeJsonField(json, "data", data);
    } else if (MediaTypes.isText(contentType) && data.isValidUtf8()) {
      json.writeStringField("data", data.toStringUtf8());
    } else {
      json.writeBinaryField("data_base64", data.toByteArray());
    }
  }
}
