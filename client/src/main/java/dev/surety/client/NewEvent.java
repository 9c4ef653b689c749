package dev.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * An event to append. Immutable. Its id makes a repeat harmless, so derive it from what happened
 * (an invoice number, say) instead of generating one for each call.
 *
 * <p>So that a repeat has the same content, {@link #of} sorts each {@code HashSet} and {@code
 * Set.of}. It cannot sort a set that has a type id, whose elements reach a
 * {@code @JsonIdentityInfo}, or whose data cannot be written twice. Use a list there.
 */
public final class NewEvent {
  private final byte[] json;

  private NewEvent(String json) {
    this.json = ClientJson.encodeUtf8("event", json);
  }

  /** Converts {@code data} by the rules of {@link dev.surety.sdk.Json#encodeData}. */
  public static NewEvent of(String id, String type, @Nullable Object data) {
    return create(id, type, ClientJson.writeValue("data", data));
  }

  /** Sends {@code dataJson} as it is. */
  public static NewEvent ofJson(String id, String type, String dataJson) {
    return create(id, type, ClientJson.checkValue("data", dataJson));
  }

  /** Takes a whole event: a CloudEvent in JSON, or an object with id, type and data. */
  public static NewEvent parse(String eventJson) {
    String json = ClientJson.checkValue("event", eventJson).strip();
    if (!json.startsWith("{")) {
      throw new IllegalArgumentException("event: expected a JSON object");
    }
    return new NewEvent(json);
  }

  /** Adds an attribute that the event does not have yet: source, subject, time, traceparent... */
  public NewEvent withAttribute(String name, String value) {
    return new NewEvent(
        "{"
            + ClientJson.writeAttribute("name", name)
            + ':'
            + ClientJson.writeAttribute(name, value)
            + ','
            + toString().substring(1));
  }

  /** Returns the event's JSON. */
  @Override
  public String toString() {
    return new String(json, UTF_8);
  }

  byte[] getBytes() {
    return json;
  }

  private static NewEvent create(String id, String type, String dataJson) {
    return new NewEvent(
        "{\"id\":"
            + ClientJson.writeAttribute("id", id)
            + ",\"type\":"
            + ClientJson.writeAttribute("type", type)
            + ",\"data\":"
            + dataJson
            + '}');
  }
}
