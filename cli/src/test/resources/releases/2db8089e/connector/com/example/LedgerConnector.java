package com.example;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.surety.sdk.connector.*;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A user's connector for MockLedger. With a key retention it also prepares and aborts. */
public final class LedgerConnector implements Connector {
  @Override
  public String getName() {
    return "ledger";
  }

  @Override
  public List<Setting> getSettings() {
    return List.of(Setting.required("token").asSecret(), Setting.optional("region"));
  }

  @Override
  public Contract declareContract(Contract configured) {
    Contract.Builder contract = Contract.builder().lookupLag(Duration.ZERO);
    configured.keyRetention().ifPresent(it -> contract.keyRetention(it).abort(true).prepare(true));
    configured.requestLifetime().ifPresent(it -> contract.requestLifetime(it).enforcesDeadline(true));
    return contract.cachesErrors(false).notAppliedStatuses(configured.notAppliedStatuses()).build();
  }

  @Override
  public Exchange buildPrepare(Call call) {
    ProviderRequest request =
        ProviderRequest.post(getPath(call) + "/prepare").setFormBody(Map.of("account", call.account()));
    return createExchange(call, request);
  }

  @Override
  public Exchange buildSend(Call call) {
    if (call.payloadJson().isEmpty()) {
      throw new InvalidObligationException("payload: must not be empty");
    }
    if (call.contract().prepare() && !call.handle().equals(getHandle(call))) {
      throw new InvalidObligationException("handle: expected " + getHandle(call) + ", actual " + call.handle());
    }
    var body = JsonNodeFactory.instance.objectNode().put("stream", call.stream()).put("target", call.target());
    ProviderRequest request =
        ProviderRequest.post("")
            .setHeader("Idempotency-Key", '"' + call.idempotencyKey() + '"')
            .setJsonBody(body.set("payload", call.parsePayload()));
    call.notAfterMs().ifPresent(it -> request.setHeader("Surety-Not-After", Long.toString(it)));
    return createExchange(call, request);
  }

  @Override
  public Exchange buildLookup(Call call) {
    ProviderRequest request =
        ProviderRequest.get(getPath(call))
            .addQueryParameter("since", Long.toString(Math.min(call.recordedAtMs(), call.nowMs())))
            .addQueryParameter("cursor", call.pageCursor());
    return createExchange(call, request);
  }

  @Override
  public Exchange buildAbort(Call call) {
    return createExchange(call, ProviderRequest.of("POST", getPath(call) + "/abort"));
  }

  private static String getPath(Call call) {
    return "/" + ProviderRequest.encodeComponent(call.idempotencyKey());
  }

  private static String getHandle(Call call) {
    return "draft-" + call.idempotencyKey();
  }

  private static Exchange createExchange(Call call, ProviderRequest request) {
    if (!call.settings().getOrDefault("region", "eu").equals("eu")) {
      throw new InvalidSettingException("region: expected eu");
    }
    request.setHeader("Authorization", "Bearer " + call.getSetting("token"));
    return new Exchange(request, response -> readResponse(call, response));
  }

  private static Evidence readResponse(Call call, ProviderResponse response) {
    if (response.getHeader("Retry-After").isPresent()) {
      return Evidence.throttled("throttled").withRetryAfter(Duration.ofSeconds(1)).withScope(Evidence.Scope.TARGET);
    }
    JsonNode json = response.getJson();
    return switch (json.path("state").asText()) {
      case "prepared" -> Evidence.prepared(getHandle(call));
      case "applied" -> Evidence.applied(json.required("result"));
      case "pending" -> Evidence.pending(getHandle(call));
      case "absent" -> Evidence.absent().withProviderTimeMs(json.required("now_ms").asLong());
      case "aborted" -> Evidence.aborted();
      case "declined" -> Evidence.declined(response.getBody());
      case "invalid" -> Evidence.invalid(response.getBody());
      default -> Evidence.fromStatus(response.getStatus(), response.getBody());
    };
  }
}
