package dev.surety.sdk.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.Json;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The obligation and the configuration from which a connector builds one request.
 *
 * @param idempotencyKey the same for every call of the obligation, on every node
 * @param payloadJson the obligation's frozen payload
 * @param account empty if the obligation names none
 * @param recordedAtMs epoch milliseconds before which no request for the obligation existed
 * @param nowMs this node's clock, in epoch milliseconds
 * @param handle from {@link Evidence#prepared} or {@link Evidence#pending}, or empty
 * @param pageCursor the cursor from {@link Evidence#morePages}, or empty
 * @param notAfterMs for a send, its deadline if the contract has a request lifetime
 * @param sendAges for a lookup, if this node has timed every request that is in doubt
 * @param settings the account's settings over the provider's, with secrets resolved
 * @param operation one of {@link Connector#listOperations}, or empty if the obligation names none
 */
public record Call(
    String idempotencyKey,
    String stream,
    String target,
    String payloadJson,
    String account,
    long recordedAtMs,
    long nowMs,
    String handle,
    String pageCursor,
    OptionalLong notAfterMs,
    Optional<SendAges> sendAges,
    Contract contract,
    Map<String, String> settings,
    String operation) {

  /** Creates a call without an {@code operation}. */
  public Call(
      String idempotencyKey,
      String stream,
      String target,
      String payloadJson,
      String account,
      long recordedAtMs,
      long nowMs,
      String handle,
      String pageCursor,
      OptionalLong notAfterMs,
      Optional<SendAges> sendAges,
      Contract contract,
      Map<String, String> settings) {
    this(
        idempotencyKey,
        stream,
        target,
        payloadJson,
        account,
        recordedAtMs,
        nowMs,
        handle,
        pageCursor,
        notAfterMs,
        sendAges,
        contract,
        settings,
        "");
  }

  /** Creates a call without {@code sendAges} and {@code operation}. */
  public Call(
      String idempotencyKey,
      String stream,
      String target,
      String payloadJson,
      String account,
      long recordedAtMs,
      long nowMs,
      String handle,
      String pageCursor,
      OptionalLong notAfterMs,
      Contract contract,
      Map<String, String> settings) {
    this(
        idempotencyKey,
        stream,
        target,
        payloadJson,
        account,
        recordedAtMs,
        nowMs,
        handle,
        pageCursor,
        notAfterMs,
        Optional.empty(),
        contract,
        settings);
  }

  /**
   * Bounds how long before the provider answers this call the requests in doubt were written. A
   * step of a wall clock cannot narrow the range.
   */
  public record SendAges(Duration minimum, Duration maximum) {}

  /** Throws InvalidObligationException if the payload has two values for one key. */
  public JsonNode parsePayload() {
    try {
      return Json.decodeTree("payload", payloadJson.getBytes(UTF_8));
    } catch (IllegalArgumentException e) {
      throw new InvalidObligationException(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the value of a required setting. */
  public String getSetting(String name) {
    String value = settings.get(name);
    if (value == null) {
      throw new InvalidSettingException(name + ": is not set");
    }
    return value;
  }

  /** Leaves out the settings, which hold secrets. */
  @Override
  public String toString() {
    return "Call[idempotencyKey=" + idempotencyKey + ", target=" + target + "]";
  }
}
