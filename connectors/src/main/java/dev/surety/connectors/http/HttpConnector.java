package dev.surety.connectors.http;

import static dev.surety.connectors.http.HttpReplies.THROTTLE_SCOPE;
import static dev.surety.connectors.http.HttpReplies.addThrottleScope;
import static dev.surety.connectors.http.HttpReplies.createUnconfirmed;
import static dev.surety.connectors.http.HttpReplies.describeResponse;
import static dev.surety.connectors.http.HttpReplies.isCutOff;
import static dev.surety.connectors.http.HttpReplies.readResult;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.connectors.HttpStatuses;
import dev.surety.connectors.JsonTexts;
import dev.surety.connectors.ParseCache;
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
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Surety's own wire protocol, as in docs/reference/connectors.md. The operator states the contract.
 *
 * <p>A 2xx whose declared field contradicts its protocol state is unconfirmed. A state that
 * contradicts the status, and a body that is cut off, are unknown. A 409 with the state {@code
 * applied} is applied, and a 408 with the state {@code absent} is sent again. A lookup proves
 * something only with status 200, and its {@code absent} never does if it comes from a cache.
 *
 * <p>An unconfirmed send that no lookup finds is sent again while its key window is open. Without
 * keys it waits for {@code doubt_timeout}, because the 2xx may have queued it. While an account is
 * paused for unconfirmed sends, a probe without keys can end as outcome_unknown, so probes are 10 s
 * to 5 minutes apart.
 */
public final class HttpConnector implements Connector {
  private static final String SIGNING_SECRET = "secret";
  private static final String PREVIOUS_SECRET = "previous_secret";
  private static final List<String> SIGNING_SECRETS = List.of(SIGNING_SECRET, PREVIOUS_SECRET);
  private static final String BEARER_TOKEN = "token";

  private static final Setting SUCCESS = Setting.optional(ReplyDeclarations.SUCCESS);
  private static final JsonPointer STATE_POINTER = JsonPointer.compile("/state");
  private static final Set<String> UNAPPLIED_STATES =
      Set.of("pending", "declined", "aborted", "absent", "invalid");
  private static final Pattern UNAPPLIED_STATE_FIELD =
      Pattern.compile("\"state\"\\s*:\\s*\"(?:" + String.join("|", UNAPPLIED_STATES) + ")\"");

  private final ParseCache<SuccessRule> rules = new ParseCache<>(SuccessRule::parse);

  @Override
  public String getName() {
    return "http";
  }

  @Override
  public List<Setting> getSettings() {
    return List.of(
        Setting.optional(SIGNING_SECRET).asSecret(),
        Setting.optional(PREVIOUS_SECRET).asSecret(),
        Setting.optional(BEARER_TOKEN).asSecret(),
        SUCCESS,
        THROTTLE_SCOPE,
        HttpReplies.NEVER_QUEUES);
  }

  @Override
  public void validateSetting(Setting setting, String value) {
    if (setting.equals(SUCCESS)) {
      SuccessRule.parse(value);
    } else if (setting.equals(THROTTLE_SCOPE)) {
      HttpReplies.validateThrottleScope(value);
    } else if (setting.equals(HttpReplies.NEVER_QUEUES)) {
      HttpReplies.validateFlag(value);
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
    if (call.notAfterMs().isPresent()) {
      request.setHeader("Surety-Not-After", Long.toString(call.notAfterMs().getAsLong()));
    }
    return new Exchange(
        addCredentials(call, request, call.idempotencyKey()),
        response -> HttpReplies.applyNeverQueues(call, readSendResponse(call, rule, response)));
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
    return rules.parseText(text);
  }

  private static String getKeyPath(Call call) {
    return '/' + ProviderRequest.encodeComponent(call.idempotencyKey());
  }

  /** A receiver may drop every request whose webhook-id it has seen, whatever the route. */
  private static String createMessageId(Call call, String callName) {
    boolean isSigned =
        call.settings().containsKey(SIGNING_SECRET) || call.settings().containsKey(PREVIOUS_SECRET);
    return isSigned ? call.idempotencyKey() + '_' + callName + '_' + UUID.randomUUID() : "";
  }

  private static ProviderRequest addCredentials(
      Call call, ProviderRequest request, String messageId) {
    String token = call.settings().get(BEARER_TOKEN);
    if (token != null) {
      request.setHeader("Authorization", "Bearer " + token);
    }
    WebhookSignature.signRequest(
        request, call.settings(), SIGNING_SECRETS, messageId, call.nowMs());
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
      return HttpReplies.createCutOff(response);
    }
    if (response.isPruned() && JsonTexts.hasUnreadableJson(response)) {
      return Evidence.unknown("the connector cannot read the state in a body of this size");
    }
    return switch (state) {
      case "pending" -> Evidence.pending("");
      case "absent" -> Evidence.unknown(describeResponse(response));
      default ->
          rule.matches(response) && !hasUnreadableState(response)
              ? Evidence.applied(readResult(response))
              : createUnconfirmed(response);
    };
  }

  private static boolean hasUnreadableState(ProviderResponse response) {
    return !response.getBody().isEmpty()
        && response.getJson().isMissingNode()
        && UNAPPLIED_STATE_FIELD.matcher(response.getBody()).find();
  }

  /** A body that the rule has matched may have the state "applied" without being a document. */
  private static JsonNode getProtocolResult(JsonNode body) {
    return body.has("result") ? body.get("result") : body;
  }

  private static Evidence readFailure(Call call, ProviderResponse response, String state) {
    int status = response.getStatus();
    String message = describeResponse(response);
    if (state.equals("applied") || state.equals("pending")) {
      return Evidence.unknown(message);
    }
    // In Standard Webhooks, a receiver disables its endpoint with this status.
    if (status == 410 && call.settings().containsKey(SIGNING_SECRET)) {
      return Evidence.misconfigured(message);
    }
    return (status == 408 && state.equals("absent"))
            || call.contract().notAppliedStatuses().contains(status)
        ? Evidence.notApplied(message)
        : addThrottleScope(call, HttpStatuses.readFailure(status, message));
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
      evidence = HttpReplies.readAbsence(response);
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
}
