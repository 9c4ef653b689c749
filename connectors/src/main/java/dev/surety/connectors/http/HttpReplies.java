package dev.surety.connectors.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.surety.connectors.JsonTexts;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.InvalidSettingException;
import dev.surety.sdk.connector.ProviderResponse;
import dev.surety.sdk.connector.Setting;
import java.io.IOException;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * How the connectors {@code http} and {@code rest} read a response of an API that they do not know.
 */
public final class HttpReplies {
  public static final Setting THROTTLE_SCOPE = Setting.optional("throttle_scope");

  /** Declares that no request takes effect after request_lifetime, even if it got a 2xx. */
  public static final Setting NEVER_QUEUES = Setting.optional("never_queues");

  private static final Map<String, Evidence.Scope> THROTTLE_SCOPES =
      Map.of(
          "account",
          Evidence.Scope.ACCOUNT,
          "target",
          Evidence.Scope.TARGET,
          "provider",
          Evidence.Scope.PROVIDER);

  /** Content-Type is no criterion, since many servers send "OK" as text/html. */
  private static final Pattern JSON_OR_MARKUP = Pattern.compile("[{\\[]|</|^[\\s\\uFEFF]*+<");

  private HttpReplies() {}

  /** Whether the reply may have had a value at {@code pointer} that its parsed body lacks. */
  public static boolean mayHideValue(ProviderResponse response, JsonPointer pointer) {
    JsonNode node = response.getJson();
    if (node.isMissingNode()) {
      return response.isPruned() || !response.getBody().isBlank();
    }
    if (!response.isPruned() || !node.at(pointer).isMissingNode()) {
      return false;
    }
    JsonPointer ancestor = pointer.head();
    while (node.at(ancestor).isMissingNode()) {
      ancestor = ancestor.head();
    }
    // Pruning leaves at least one value in an array or object, and every field of the root.
    JsonNode container = node.at(ancestor);
    if (ancestor.matches()) {
      return container.isArray() && pointer.mayMatchElement();
    }
    return container.isContainerNode() && !container.isEmpty();
  }

  /** Whether the body is whole, and is text without markup in which no JSON document can start. */
  public static boolean isPlainText(ProviderResponse response) {
    return !response.isPruned() && !JSON_OR_MARKUP.matcher(response.getBody()).find();
  }

  public static void validateThrottleScope(String value) {
    if (!THROTTLE_SCOPES.containsKey(value)) {
      throw new InvalidSettingException("expected provider, account or target, actual " + value);
    }
  }

  public static void validateFlag(String value) {
    if (!value.equals("true") && !value.equals("false")) {
      throw new InvalidSettingException("expected true or false, actual " + value);
    }
  }

  /** Makes a 2xx that proves nothing an ordinary doubt, if it cannot stand for queued work. */
  public static Evidence applyNeverQueues(Call call, Evidence evidence) {
    return evidence.kind() == Evidence.Kind.UNCONFIRMED
            && Boolean.parseBoolean(call.settings().get(NEVER_QUEUES.name()))
            && call.contract().lookupLag().isPresent()
        ? Evidence.unknown(evidence.message())
        : evidence;
  }

  public static Evidence createCutOff(ProviderResponse response) {
    return Evidence.unknown(
        "the connection closed within the body of " + describeResponse(response));
  }

  /** Reads a lookup's response that says that there is no effect. */
  public static Evidence readAbsence(ProviderResponse response) {
    boolean cached = response.getHeader("Age").filter(age -> !age.equals("0")).isPresent();
    return cached ? Evidence.unknown("a cache answered the lookup") : Evidence.absent();
  }

  /** Only its syntax shows that a body without framing is incomplete. Its rest may be a state. */
  public static boolean isCutOff(ProviderResponse response) {
    if (!response.getJson().isMissingNode()
        || response.getHeader("Content-Length").isPresent()
        || response.getHeader("Transfer-Encoding").isPresent()) {
      return false;
    }
    String body = response.getBody().strip();
    if (!body.startsWith("{") && !JsonTexts.JSON_CONTAINER.matcher(body).lookingAt()) {
      return false;
    }
    try (JsonParser parser = JsonTexts.JSON.createParser(body)) {
      parser.nextToken();
      parser.skipChildren();
      return false;
    } catch (IOException e) {
      return e instanceof JsonEOFException || !body.endsWith(body.startsWith("{") ? "}" : "]");
    }
  }

  /** Plain text is the result as a string. Unreadable JSON gives the missing node. */
  public static JsonNode readResult(ProviderResponse response) {
    return response.getJson().isMissingNode()
            && !response.getBody().isBlank()
            && !JsonTexts.hasUnreadableJson(response)
        ? TextNode.valueOf(response.getBody())
        : response.getJson();
  }

  public static Evidence createUnconfirmed(ProviderResponse response) {
    return Evidence.unconfirmed(
        "The reply does not match the provider's success setting: " + describeResponse(response));
  }

  /** A 429 does not say what it limits. */
  public static Evidence addThrottleScope(Call call, Evidence evidence) {
    if (evidence.kind() != Evidence.Kind.THROTTLED) {
      return evidence;
    }
    String name = call.settings().getOrDefault(THROTTLE_SCOPE.name(), "");
    return evidence.withScope(THROTTLE_SCOPES.getOrDefault(name, Evidence.Scope.UNKNOWN));
  }

  public static String describeResponse(ProviderResponse response) {
    JsonNode body = response.getJson();
    String detail = body.path("message").asText(body.path("detail").asText(null));
    if (detail == null) {
      detail = body.isMissingNode() ? response.getBody() : body.toString();
    }
    return "HTTP " + response.getStatus() + (detail.isEmpty() ? "" : ": " + detail);
  }
}
