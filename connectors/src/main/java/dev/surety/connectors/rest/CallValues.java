package dev.surety.connectors.rest;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.connectors.PayloadException;
import dev.surety.connectors.http.SuccessRule;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.InvalidObligationException;
import dev.surety.sdk.connector.InvalidSettingException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of the placeholders for one call. The payload is parsed only if it is needed. */
final class CallValues {
  private static final int MAX_VALUE_LENGTH = 2_048;

  final Call call;
  private final String payloadPointer;
  private @Nullable JsonNode payload;

  CallValues(Call call) {
    this.call = call;
    payloadPointer = call.settings().getOrDefault(RestConnector.PAYLOAD_POINTER.name(), "");
  }

  boolean usesWholePayload() {
    return payloadPointer.isEmpty();
  }

  /** Returns the value at payload_pointer. */
  JsonNode getPayload() {
    if (payload == null) {
      payload = call.parsePayload().at(SuccessRule.parsePointer(payloadPointer));
    }
    if (payload.isMissingNode()) {
      throw createMismatch("payload_pointer: the payload has no value at " + payloadPointer);
    }
    return payload;
  }

  String getValue(String placeholder) {
    return switch (placeholder) {
      case Template.KEY -> call.idempotencyKey();
      case Template.NOT_AFTER -> Long.toString(call.notAfterMs().orElseThrow());
      case Template.TOKEN -> {
        String token = call.settings().get(Template.TOKEN);
        if (token == null) {
          throw new InvalidSettingException("token: is not set, but a header has {token}");
        }
        yield token;
      }
      case "target" -> call.target();
      case "stream" -> call.stream();
      case "account" -> {
        if (call.account().isEmpty()) {
          throw createMismatch("{account}: the obligation names no account");
        }
        yield call.account();
      }
      default -> getField(placeholder);
    };
  }

  /** Either the template or the payload is wrong, so the obligation waits as refused. */
  static PayloadException createMismatch(String message) {
    return new PayloadException(PayloadException.Kind.MISPLACED, message);
  }

  /** Returns the field names and indexes in a placeholder of the payload. */
  static List<String> splitPath(String placeholder) {
    return List.of(placeholder.substring(Template.PAYLOAD_PREFIX.length()).split("\\.", -1));
  }

  private String getField(String placeholder) {
    JsonNode field = getPayload();
    for (String name : splitPath(placeholder)) {
      field =
          field.isArray() && name.matches("\\d{1,9}")
              ? field.path(Integer.parseInt(name))
              : field.path(name);
    }
    if (!field.isValueNode() || field.isNull()) {
      throw createMismatch(
          "{%s}: expected a string, a number or a boolean in the payload, actual %s"
              .formatted(placeholder, field.isContainerNode() ? "an object or an array" : "none"));
    }
    String text = field.asText();
    if (text.length() > MAX_VALUE_LENGTH) {
      throw new InvalidObligationException(
          "{%s}: the limit is %d characters, actual %d"
              .formatted(placeholder, MAX_VALUE_LENGTH, text.length()));
    }
    return text;
  }
}
