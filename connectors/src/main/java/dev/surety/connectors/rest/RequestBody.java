package dev.surety.connectors.rest;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.sdk.connector.InvalidObligationException;
import dev.surety.sdk.connector.ProviderRequest;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * How a send's body is made from the payload.
 *
 * @param field the one field of the payload that is the body, or empty for all of it
 * @param keyPointer where the idempotency key is added
 */
record RequestBody(Format format, String field, Optional<JsonPointer> keyPointer) {
  enum Format {
    JSON,
    FORM,
    NONE
  }

  static RequestBody parse(Section operation, String method, Optional<JsonPointer> keyPointer) {
    Format format =
        operation
            .getChild("body")
            .parseText(RequestBody::parseFormat)
            .orElse(method.equals("GET") || method.equals("DELETE") ? Format.NONE : Format.JSON);
    String field = operation.getChild("body_field").parseText(text -> text).orElse("");
    if (format != Format.NONE && method.equals("GET")) {
      throw operation.getChild("body").createError("expected none with the method GET");
    }
    if (format == Format.NONE && (!field.isEmpty() || keyPointer.isPresent())) {
      throw operation
          .getChild("body")
          .createError("expected json or form, for body_field or a key in the body");
    }
    return new RequestBody(format, field, keyPointer);
  }

  /** Whether the body has every field of the payload. */
  boolean isWholePayload() {
    return format != Format.NONE && field.isEmpty();
  }

  void setBody(ProviderRequest request, CallValues values) {
    if (format == Format.NONE) {
      return;
    }
    if (format == Format.JSON
        && field.isEmpty()
        && keyPointer.isEmpty()
        && values.usesWholePayload()) {
      request.setBody("application/json", values.call.payloadJson());
      return;
    }
    JsonNode body = field.isEmpty() ? values.getPayload() : values.getPayload().path(field);
    if (body.isMissingNode()) {
      throw CallValues.createMismatch("body_field: the payload has no field \"" + field + '"');
    }
    if (!body.isObject() && (format == Format.FORM || keyPointer.isPresent())) {
      throw CallValues.createMismatch("payload: expected a JSON object for the body");
    }
    keyPointer.ifPresent(
        pointer -> addKey((ObjectNode) body, pointer, values.call.idempotencyKey()));
    if (format == Format.JSON) {
      request.setJsonBody(body).setHeader("Content-Type", "application/json");
    } else {
      Map<String, String> fields = new LinkedHashMap<>();
      addFormFields("", body, fields);
      request.setFormBody(fields);
    }
  }

  private static void addKey(ObjectNode body, JsonPointer pointer, String key) {
    ObjectNode parent = body;
    for (JsonPointer rest = pointer; !rest.matches(); rest = rest.tail()) {
      String name = rest.getMatchingProperty();
      JsonNode child = parent.path(name);
      boolean isFree = child.isMissingNode() || child.isNull();
      if (isFree && rest.tail().matches()) {
        parent.put(name, key);
      } else if (isFree) {
        parent = parent.putObject(name);
      } else if (child.isObject() && !rest.tail().matches()) {
        parent = (ObjectNode) child;
      } else {
        throw new InvalidObligationException(
            "payload: has a value where the idempotency key goes, at " + pointer);
      }
    }
  }

  /** Nests with brackets, as in {@code items[0][id]}. A form has no null, so those are omitted. */
  private static void addFormFields(String name, JsonNode value, Map<String, String> fields) {
    if (value.isObject() && (name.isEmpty() || !value.isEmpty())) {
      for (Map.Entry<String, JsonNode> child : value.properties()) {
        String key = child.getKey();
        if (key.isEmpty() || key.contains("[") || key.contains("]")) {
          throw new InvalidObligationException(
              "payload: a form cannot have a field name that is empty or has a bracket. Nest objects");
        }
        addFormFields(name.isEmpty() ? key : name + '[' + key + ']', child.getValue(), fields);
      }
    } else if (value.isArray() && !value.isEmpty()) {
      for (int index = 0; index < value.size(); index++) {
        addFormFields(name + '[' + index + ']', value.get(index), fields);
      }
    } else if (!value.isNull()) {
      fields.put(name, value.asText());
    }
  }

  private static Format parseFormat(String text) {
    if (!text.matches("json|form|none")) {
      throw new IllegalArgumentException("expected json, form or none, actual " + text);
    }
    return Format.valueOf(text.toUpperCase(Locale.ROOT));
  }
}
