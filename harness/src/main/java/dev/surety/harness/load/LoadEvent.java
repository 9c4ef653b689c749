package dev.surety.harness.load;

/** An event before it gets its id. {@code type} and the JSON text {@code data} are ASCII. */
public record LoadEvent(String stream, String type, String data) {
  /** Returns the event as the append API takes it. */
  public String formatJson(String id) {
    return "{\"id\":\"" + id + "\",\"type\":\"" + type + "\",\"data\":" + data + "}";
  }
}
