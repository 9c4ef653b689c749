package dev.surety.connectors.http;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.connectors.HttpStatuses;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.ProviderRequest;
import dev.surety.sdk.connector.ProviderResponse;
import dev.surety.sdk.connector.Setting;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Surety's own wire protocol, as in docs/connectors.md. The operator states the contract. */
public final class HttpConnector implements Connector {
  private static final String SIGNING_SECRET = "secret";
  private static final String BEARER_TOKEN = "token";

  /** Partial Content, Multi-Status, Already Reported and IM Used do not report a POST's success. */
  private static final Set<Integer> INCONCLUSIVE_SUCCESSES = Set.of(206, 207, 208, 226);

  @Override
  public String getName() {
    return "http";
  }

  @Override
  public List<Setting> getSettings() {
    return List.of(
        Setting.optional(SIGNING_SECRET).asSecret(),
        Setting.optional(BEARER_TOKEN).asSecret(),
        ResultStates.APPLIED_STATES);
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
        response -> readSendResponse(call, response));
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

  /** A state in the body takes precedence over a 2xx or 4xx status. */
  private static Evidence readSendResponse(Call call, ProviderResponse response) {
    int status = response.getStatus();
    String state = response.getJson().path("state").asText();
    boolean success = status / 100 == 2;
    if (success || status / 100 == 4) {
      switch (state) {
        case "declined" -> {
          return Evidence.declined(getDeclineMessage(response));
        }
        case "aborted" -> {
          return Evidence.aborted();
        }
        case "invalid" -> {
          return Evidence.invalid(describeResponse(response));
        }
        default -> {}
      }
    }
    if (state.equals("applied") && (success || status == 409)) {
      return Evidence.applied(response.getJson().path("result"));
    }
    return success
        ? readSuccess(call, response, state)
        : readFailure(call.contract(), response, state);
  }

  private static Evidence readSuccess(Call call, ProviderResponse response, String state) {
    Contract contract = call.contract();
    int status = response.getStatus();
    // A provider with a lookup or an abort speaks the protocol, and can be asked for the outcome.
    boolean canBeAsked = contract.lookupLag().isPresent() || contract.abort();
    if (state.equals("pending") || (status == 202 && canBeAsked && !state.equals("absent"))) {
      return Evidence.pending("");
    }
    JsonNode body = response.getJson();
    if (INCONCLUSIVE_SUCCESSES.contains(status)
        || state.equals("absent")
        || SuccessBodies.mayHideState(call, response)) {
      return Evidence.unknown(describeResponse(response));
    }
    if (!body.hasNonNull("state")) {
      return Evidence.applied(body);
    }
    if (contract.lookupLag().isPresent()) {
      return Evidence.inconclusive(describeResponse(response));
    }
    if (ResultStates.isApplied(call, body.get("state"))) {
      return Evidence.applied(body);
    }
    // An unlisted state is never pending, which would prove that there is no effect yet.
    if (!contract.abort() || ResultStates.mayBeUnfinished(call, body.get("state"))) {
      return Evidence.unknown(
          "applied_states does not list the state %s of %s"
              .formatted(body.get("state"), describeResponse(response)));
    }
    return Evidence.inconclusive(describeResponse(response));
  }

  private static Evidence readFailure(Contract contract, ProviderResponse response, String state) {
    int status = response.getStatus();
    String message = describeResponse(response);
    if (state.equals("applied") || state.equals("pending")) {
      return Evidence.unknown(message);
    }
    return (status == 408 && state.equals("absent"))
            || contract.notAppliedStatuses().contains(status)
        ? Evidence.notApplied(message)
        : HttpStatuses.readFailure(status, message);
  }

  private static Evidence readState(Call call, ProviderResponse response, boolean lookup) {
    if (response.getStatus() != 200) {
      return Evidence.fromStatus(response.getStatus(), describeResponse(response));
    }
    JsonNode body = response.getJson();
    String state = body.path("state").asText();
    Evidence evidence;
    if (state.equals("applied")) {
      evidence = Evidence.applied(body.path("result"));
    } else if (state.equals("declined")) {
      evidence = Evidence.declined(getDeclineMessage(response));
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

  private static String getDeclineMessage(ProviderResponse response) {
    return response.getJson().path("message").asText(describeResponse(response));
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
