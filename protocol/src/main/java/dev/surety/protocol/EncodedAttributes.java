package dev.surety.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Map;

/**
 * Converts between an event's {@code attributes} and {@code encoded_attributes}. A parsed attribute
 * takes about 140 bytes of heap, while budgets count its serialized size, which can be 7 bytes.
 */
public final class EncodedAttributes {
  private EncodedAttributes() {}

  /** Returns a value for {@code encoded_attributes}. In a concatenation, the later name holds. */
  public static ByteString encodeAttributes(Map<String, String> attributes) {
    return Event.newBuilder().putAllAttributes(attributes).build().toByteString();
  }

  /** Copies each field, because a builder keeps the table of a map that was cleared. */
  public static Event encodeEvent(EventOrBuilder event, ByteString defaultAttributes) {
    return Event.newBuilder()
        .setId(event.getId())
        .setSource(event.getSource())
        .setType(event.getType())
        .setData(event.getData())
        .setDataContentType(event.getDataContentType())
        .setEncodedAttributes(
            defaultAttributes
                .concat(encodeAttributes(event.getAttributesMap()))
                .concat(event.getEncodedAttributes()))
        .build();
  }

  /** Throws {@link InvalidInputException} for a malformed encoding. */
  public static Event decodeEvent(Event event) {
    if (event.getEncodedAttributes().isEmpty()) {
      return event;
    }
    try {
      return event.toBuilder()
          .clearEncodedAttributes()
          .putAllAttributes(Event.parseFrom(event.getEncodedAttributes()).getAttributesMap())
          .build();
    } catch (InvalidProtocolBufferException e) {
      throw new InvalidInputException(
          "encoded_attributes: expected valid entries: " + e.getMessage());
    }
  }

  public static StreamRecord decodeRecord(StreamRecord record) {
    return record.getEvent().getEncodedAttributes().isEmpty()
        ? record
        : record.toBuilder().setEvent(decodeEvent(record.getEvent())).build();
  }

  public static DeliveredEvent decodeDeliveredEvent(DeliveredEvent delivered) {
    return delivered.getEvent().getEncodedAttributes().isEmpty()
        ? delivered
        : delivered.toBuilder().setEvent(decodeEvent(delivered.getEvent())).build();
  }
}
