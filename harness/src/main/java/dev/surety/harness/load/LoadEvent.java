package dev.surety.harness.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.surety.harness.check.SentEvent;
import dev.surety.harness.digest.Digests;

/** An event before it gets its id. {@code type} and the JSON text {@code data} are ASCII. */
public record LoadEvent(String stream, String type, String data) {
  /** Returns the event as the append API takes it. */
  public String formatJson(String id) {
    return "{\"id\":\"" + id + "\",\"type\":\"" + type + "\",\"data\":" + data + "}";
  }

  SentEvent toSentEvent(String id, long sentMicros, long acknowledgedMicros, long offset) {
    long dataHash = Digests.hashJson(data.getBytes(US_ASCII));
    return new SentEvent(stream, id, type, dataHash, sentMicros, acknowledgedMicros, offset);
  }
}
