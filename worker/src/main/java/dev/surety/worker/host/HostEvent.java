package dev.surety.worker.host;

import com.google.protobuf.ByteString;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.sdk.Event;
import java.time.Instant;
import java.util.Map;

/** Presents a delivered event to a processor. */
public record HostEvent(String stream, DeliveredEvent delivered) implements Event {
  private static final ByteString JSON_NULL = ByteString.copyFromUtf8("null");

  public HostEvent {
    delivered = EncodedAttributes.decodeDeliveredEvent(delivered);
  }

  @Override
  public long offset() {
    return delivered.getOffset();
  }

  @Override
  public Instant time() {
    return Instant.ofEpochMilli(delivered.getTimeMs());
  }

  @Override
  public String id() {
    return delivered.getEvent().getId();
  }

  @Override
  public String source() {
    return delivered.getEvent().getSource();
  }

  @Override
  public String type() {
    return delivered.getEvent().getType();
  }

  @Override
  public Map<String, String> attributes() {
    return delivered.getEvent().getAttributesMap();
  }

  @Override
  public String dataContentType() {
    String contentType = delivered.getEvent().getDataContentType();
    return contentType.isEmpty() ? "application/json" : contentType;
  }

  @Override
  public boolean hasData() {
    ByteString data = delivered.getEvent().getData();
    return !data.isEmpty() && !data.equals(JSON_NULL);
  }

  @Override
  public byte[] dataBytes() {
    return delivered.getEvent().getData().toByteArray();
  }

  @Override
  public String toString() {
    return "Event[stream=%s, offset=%d, type=%s, id=%s]".formatted(stream, offset(), type(), id());
  }
}
