package dev.surety.node.http.event;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.record.StoredJson;
import dev.surety.protocol.EncodedAttributes;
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
    Event event = EncodedAttributes.decodeEvent(RecordEvents.toEvent(stream, offset, record));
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
    writeData(json, event);
    json.writeEndObject();
    json.writeEndObject();
  }

  private static void writeData(JsonGenerator json, Event event) throws IOException {
    String contentType = event.getDataContentType();
    ByteString data = event.getData();
    if (!contentType.isEmpty() || !data.isEmpty()) {
      json.writeStringField(
          "datacontenttype", contentType.isEmpty() ? MediaTypes.JSON : contentType);
    }
    if (data.isEmpty()) {
      return;
    }
    if (MediaTypes.isJson(contentType) && event.getSource().equals(RecordEvents.PROCESSOR_SOURCE)) {
      StoredJson.writeField(json, "data", data);
    } else if (MediaTypes.isJson(contentType)) {
      StoredJson.writeValidField(json, "data", data);
    } else if (MediaTypes.isText(contentType) && data.isValidUtf8()) {
      json.writeStringField("data", data.toStringUtf8());
    } else {
      json.writeBinaryField("data_base64", data.toByteArray());
    }
  }
}
