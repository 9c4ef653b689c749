package dev.surety.connectors.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.surety.connectors.HttpStatuses;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.InvalidSettingException;
import dev.surety.sdk.connector.ProviderRequest;
import dev.surety.sdk.connector.ProviderResponse;
import dev.surety.sdk.connector.Setting;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Surety's own wire protocol, as in docs/connectors.md. The operator states the contract. */
public final class HttpConnector implements Connector {
  private static final String SIGNING_SECRET = "secret";
  private static final String BEARER_TOKEN = "token";

  private static final Setting SUCCESS = Setting.optional(ReplyDeclarations.SUCCESS);
  private static final Setting THROTTLE_SCOPE = Setting.optional("throttle_scope");
  private static final Map<String, Evidence.Scope> THROTTLE_SCOPES =
      Map.of(
          "account",
          Evidence.Scope.ACCOUNT,
          "target",
          Evidence.Scope.TARGET,
          "provider",
          Evidence.Scope.PROVIDER);
  private static final JsonPointer STATE_POINTER = JsonPointer.compile("/state");
  private static final Set<String> UNAPPLIED_STATES =
      Set.of("pending", "declined", "aborted", "absent", "invalid");

  /** Parsing the setting for each send would cost as much as reading its response. */
  private static final int MAX_CACHED_RULE_COUNT = 1_024;

  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  private final Map<String, SuccessRule> rulesByText = new ConcurrentHashMap<>();

  @Override
  public String getName() {
    return "http";
  }

  @Override
  public List<Setting> getSettings() {
    return List.of(
        Setting.optional(SIGNING_SECRET).asSecret(),
        Setting.optional(BEARER_TOKEN).asSecret(),
        SUCCESS,
        THROTTLE_SCOPE);
  }

  @Override
  public void validateSetting(Setting setting, String value) {
    if (setting.equals(SUCCESS)) {
      SuccessRule.parse(value);
    } else if (setting.equals(THROTTLE_SCOPE) && !THROTTLE_SCOPES.containsKey(value)) {
      throw new InvalidSettingException("expected provider, account or target, actual " + value);
    }
  }

  @Override
  public boolean selectsAccount(Setting secret) {
    return secret.name().equals(BEARER_TOKEN);
  }

  @Override
  public Contract declareContract(Contract configured) {
    return configured;
  }

  @Override
  public Exchange buildSend(Call call) {
    SuccessRule rule = getSuccessRule(call);
    var body = new StringBuilder(call.payloadJson().length() + 128).append("{\"stream\":\"");
    JsonStringEncoder.getInstance().quoteAsString(call.stream(), body);
    body.append("\",\"target\":\"");
    JsonStringEncoder.getInstance().quoteAsString(call.target(), body);
    body.append("\",\"payload\":").append(call.payloadJson()).append('}');
    ProviderRequest request =
        ProviderRequest.post("")
            .setHeader("Idempotency-Key", '"' + call.idempotencyKey() + '"')
            .setBody("application/json", body.toString());
    call.notAfterMs().ifPresent(time -> request.setHeader("Surety-Not-After", Long.toString(time)));
    return new Exchange(
        addCredentials(call, request, call.idempotencyKey()),
        response -> readSendResponse(call, rule, response));
  }

  @Override
  public Exchange buildLookup(Call call) {
    ProviderRequest request =
        ProviderRequest.get(getKeyPath(call)).setHeader("Cache-Control", "no-cache");
    return new Exchange(
        addCredentials(call, request, createMessageId(call, "lookup")),
        response -> readState(call, response, true));
  }

  @Override
  public Exchange buildAbort(Call call) {
    ProviderRequest request = ProviderRequest.post(getKeyPath(call) + "/abort");
    return new Exchange(
        addCredentials(call, request, createMessageId(call, "abort")),
        response -> readState(call, response, false));
  }

  private SuccessRule getSuccessRule(Call call) {
    String text = call.settings().get(SUCCESS.name());
    if (text == null) {
      throw new InvalidSettingException("success: is not set. " + ReplyDeclarations.SUCCESS_REMEDY);
    }
    if (rulesByText.size() > MAX_CACHED_RULE_COUNT) {
      rulesByText.clear();
    }
    return rulesByText.computeIfAbsent(text, SuccessRule::parse);
  }

  private static String getKeyPath(Call call) {
    return '/' + ProviderRequest.encodeComponent(call.idempotencyKey());
  }

  /** A receiver may drop every request whose webhook-id it has seen, whatever the route. */
  private static String createMessageId(Call call, String callName) {
    return call.idempotencyKey() + '_' + callName + '_' + UUID.randomUUID();
  }

  private static ProviderRequest addCredentials(
      Call call, ProviderRequest request, String messageId) {
    String token = call.settings().get(BEARER_TOKEN);
    if (token != null) {
      request.setHeader("Authorization", "Bearer " + token);
    }
    String secret = call.settings().get(SIGNING_SECRET);
    if (secret != null) {
      WebhookSignature.signRequest(request, secret, messageId, call.nowMs());
    }
    return request;
  }

  private static Evidence readSendResponse(Call call, SuccessRule rule, ProviderResponse response) {
    int status = response.getStatus();
    JsonNode body = response.getJson();
    String state = body.path("state").asText();
    boolean isSuccessStatus = status / 100 == 2;
    if (isSuccessStatus && rule instanceof SuccessRule.Field field) {
      // If the declared field and a protocol state contradict each other, neither is proof.
      if (field.matches(response)) {
        return field.pointer().equals(STATE_POINTER) || !UNAPPLIED_STATES.contains(state)
            ? Evidence.applied(state.equals("applied") ? getProtocolResult(body) : body)
            : createUnconfirmed(response);
      }
      if (state.equals("applied") && !body.at(field.pointer()).isMissingNode()) {
        return createUnconfirmed(response);
      }
    }
    if (isSuccessStatus || status / 100 == 4) {
      switch (state) {
        case "declined" -> {
          return createDecline(response);
        }
        case "aborted" -> {
          return Evidence.aborted();
        }
        case "invalid" -> {
          return Evidence.invalid(describeResponse(response)).withCode(readCode(body));
        }
        default -> {}
      }
    }
    if (state.equals("applied") && (isSuccessStatus || status == 409)) {
      return Evidence.applied(
          isSuccessStatus && rule.matches(response)
              ? getProtocolResult(body)
              : body.path("result"));
    }
    if (!isSuccessStatus) {
      return readFailure(call, response, state);
    }
    if (isCutOff(response)) {
      return Evidence.unknown(
          "the connection closed within the body of " + describeResponse(response));
    }
    return switch (state) {
      case "pending" -> Evidence.pending("");
      case "absent" -> Evidence.unknown(describeResponse(response));
      default ->
          rule.matches(response)
              ? Evidence.applied(readResult(response))
              : createUnconfirmed(response);
    };
  }

  /** Only its syntax shows that a body without framing is incomplete. Its rest may be a state. */
  private static boolean isCutOff(ProviderResponse response) {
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
  private static JsonNode readResult(ProviderResponse response) {
    return response.getJson().isMissingNode() && !response.getBody().isBlank()
        ? TextNode.valueOf(response.getBody())
        : response.getJson();
  }

  /** A body that the rule has matched may have the state "applied" without being a document. */
  private static JsonNode getProtocolResult(JsonNode body) {
    return body.has("result") ? body.get("result") : body;
  }

  private static Evidence createUnconfirmed(ProviderResponse response) {
    return Evidence.unconfirmed(
        "The reply does not match the provider's success setting: " + describeResponse(response));
  }

  private static Evidence readFailure(Call call, ProviderResponse response, String state) {
    int status = response.getStatus();
    String message = describeResponse(response);
    if (state.equals("applied") || state.equals("pending")) {
      return Evidence.unknown(message);
    }
    return (status == 408 && state.equals("absent"))
            || call.contract().notAppliedStatuses().contains(status)
        ? Evidence.notApplied(message)
        : addThrottleScope(call, HttpStatuses.readFailure(status, message));
  }

  /** A 429 does not say what it limits. */
  private static Evidence addThrottleScope(Call call, Evidence evidence) {
    if (evidence.kind() != Evidence.Kind.THROTTLED) {
      return evidence;
    }
    String name = call.settings().getOrDefault(THROTTLE_SCOPE.name(), "");
    return evidence.withScope(THROTTLE_SCOPES.getOrDefault(name, Evidence.Scope.UNKNOWN));
  }

  private static Evidence readState(Call call, ProviderResponse response, boolean lookup) {
    if (response.getStatus() != 200) {
      return addThrottleScope(
          call, Evidence.fromStatus(response.getStatus(), describeResponse(response)));
    }
    JsonNode body = response.getJson();
    String state = body.path("state").asText();
    Evidence evidence;
    if (state.equals("applied")) {
      evidence = Evidence.applied(body.path("result"));
    } else if (state.equals("declined")) {
      evidence = createDecline(response);
    } else if (state.equals("aborted")) {
      evidence = Evidence.aborted();
    } else if ((lookup || call.contract().lookupLag().isEmpty()) && state.equals("pending")) {
      evidence = Evidence.pending("");
    } else if (lookup && state.equals("absent")) {
      boolean cached = response.getHeader("Age").filter(age -> !age.equals("0")).isPresent();
      evidence = cached ? Evidence.unknown("a cache answered the lookup") : Evidence.absent();
    } else {
      return Evidence.unknown("unexpected state in " + describeResponse(response));
    }
    JsonNode nowMs = body.path("now_ms");
    return nowMs.isNumber() && nowMs.canConvertToLong()
        ? evidence.withProviderTimeMs(nowMs.longValue())
        : evidence;
  }

  private static Evidence createDecline(ProviderResponse response) {
    JsonNode body = response.getJson();
    return Evidence.declined(body.path("message").asText(describeResponse(response)))
        .withCode(readCode(body));
  }

  private static String readCode(JsonNode body) {
    return body.path("code").asText("");
  }

  private static String describeResponse(ProviderResponse response) {
    JsonNode body = response.getJson();
    String detail = body.path("message").asText(body.path("detail").asText(null));
    if (detail == null) {
      detail = body.isMissingNode() ? response.getBody() : body.toString();
    }
    return "HTTP " + response.getStatus() + (detail.isEmpty() ? "" : ": " + detail);
  }
}
