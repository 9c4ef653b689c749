package dev.surety.connectors.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.InvalidSettingException;
import dev.surety.sdk.connector.ProviderResponse;
import dev.surety.sdk.connector.Setting;
import java.io.IOException;
import java.util.Map;

/**
 * How the connectors {@code http} and {@code rest} read a response of an API that they do not know.
 */
public final class HttpReplies {
  public static final Setting THROTTLE_SCOPE = Setting.optional("throttle_scope");
  private static final Map<String, Evidence.Scope> THROTTLE_SCOPES =
      Map.of(
          "account",
          Evidence.Scope.ACCOUNT,
          "target",
          Evidence.Scope.TARGET,
          "provider",
          Evidence.Scope.PROVIDER);
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  private HttpReplies() {}

  public static void validateThrottleScope(String value) {
    if (!THROTTLE_SCOPES.containsKey(value)) {
      throw new InvalidSettingException("expected provider, account or target, actual " + value);
    }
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
    if (!body.startsWith("{")) {
      return false;
    }
    try (JsonParser parser = JSON.createParser(body)) {
      parser.nextToken();
      parser.skipChildren();
      return false;
    } catch (IOException e) {
      return e instanceof JsonEOFException || !body.endsWith("}");
    }
  }

  /** A body that is no JSON is the result as a string. */
  public static JsonNode readResult(ProviderResponse response) {
    return response.getJson().isMissingNode() && !response.getBody().isBlank()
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
