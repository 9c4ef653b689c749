package dev.surety.connectors.http;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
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

/** Surety's own wire protocol, as in docs/connectors.md. The operator states the contract. */
public final class HttpConnector implements Connector {
  private static final String SIGNING_SECRET = "secret";
  private static final String BEARER_TOKEN = "token";

  /** A proxy can answer 408 or 499 after it has forwarded the whole request. */
  private static final Set<Integer> AMBIGUOUS_CLIENT_ERRORS = Set.of(408, 409, 499);

  @Override
  public String getName() {
    return "http";
  }

  @Override
  public List<Setting> getSettings() {
    return List.of(
        Setting.optional(SIGNING_SECRET).asSecret(), Setting.optional(BEARER_TOKEN).asSecret());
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
        addCredentials(call, request), response -> readSendResponse(call.contract(), response));
  }

  @Override
  public Exchange buildLookup(Call call) {
    ProviderRequest request =
        ProviderRequest.get(getKeyPath(call)).setHeader("Cache-Control", "no-cache");
    return new Exchange(addCredentials(call, request), response -> readState(response, true));
  }

  @Override
  public Exchange buildAbort(Call call) {
    ProviderRequest request = ProviderRequest.post(getKeyPath(call) + "/abort");
    return new Exchange(addCredentials(call, request), response -> readState(response, false));
  }

  private static String getKeyPath(Call call) {
    return '/' + ProviderRequest.encodeComponent(call.idempotencyKey());
  }

  private static ProviderRequest addCredentials(Call call, ProviderRequest request) {
    String token = call.settings().get(BEARER_TOKEN);
    if (token != null) {
      request.setHeader("Authorization", "Bearer " + token);
    }
    String secret = call.settings().get(SIGNING_SECRET);
    if (secret != null) {
      WebhookSignature.signRequest(request, secret, call.idempotencyKey(), call.nowMs());
    }
    return request;
  }

  private static Evidence readSendResponse(Contract contract, ProviderResponse response) {
    int status = response.getStatus();
    JsonNode body = response.getJson();
    String state = body.path("state").asText();
    if (status == 200 || status == 201 || status == 204) {
      // A state document has the same result here as in a lookup.
      return Evidence.applied(state.equals("applied") ? body.path("result") : body);
    }
    if (status == 202) {
      return Evidence.pending("");
    }
    String message = describeResponse(response);
    boolean clientError = status / 100 == 4;
    if (clientError && state.equals("aborted")) {
      return Evidence.aborted();
    }
    if (status == 402 || (clientError && state.equals("declined"))) {
      return Evidence.declined(getDeclineMessage(response));
    }
    if ((status == 408 && state.equals("absent"))
        || contract.notAppliedStatuses().contains(status)) {
      return Evidence.notApplied(message);
    }
    Evidence evidence = Evidence.fromStatus(status, message);
    return clientError
            && !AMBIGUOUS_CLIENT_ERRORS.contains(status)
            && evidence.kind() == Evidence.Kind.UNKNOWN
        ? Evidence.invalid(message)
        : evidence;
  }

  private static Evidence readState(ProviderResponse response, boolean lookup) {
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
    } else if (lookup && state.equals("pending")) {
      evidence = Evidence.pending("");
    } else if (lookup && state.equals("absent")) {
      evidence = Evidence.absent();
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
    String text = body.isMissingNode() ? response.getBody() : body.toString();
    String detail = body.path("message").asText(body.path("detail").asText(text));
    return "HTTP " + response.getStatus() + (detail.isEmpty() ? "" : ": " + detail);
  }
}
