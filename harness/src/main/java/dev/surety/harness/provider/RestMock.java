package dev.surety.harness.provider;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.digest.Digests;
import dev.surety.harness.provider.Behavior.Ending;
import dev.surety.harness.provider.ContractMock.Reply;
import dev.surety.harness.provider.EffectLedger.Report;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A {@link ContractMock} behind an API that knows nothing of the http connector's protocol. */
final class RestMock implements ProviderMock {
  private static final Pattern SEND =
      Pattern.compile("(POST|PUT) /v1/streams/([^/]+)/targets/([^/]+)");
  private static final Pattern INQUIRY = Pattern.compile("(GET|DELETE) /v1/requests/(\\w+)");

  private static final String REPLIES =
      """
      success: {pointer: /status, values: [succeeded]}
      declined: {pointer: /error/type, values: [refusal], code: /error/code, message: /error/message%s}
      """;
  private static final String PENDING = "pending: {pointer: /status, values: [processing]}\n";
  private static final String ABORTED = "aborted: {pointer: /status, values: [cancelled]}\n";

  private final MockContext context;
  private final MockContract contract;
  private final ContractMock provider;
  private final boolean requiresTokens;

  /** With {@code requiresTokens}, the account of each obligation must be its stream's name. */
  RestMock(MockContext context, MockContract contract, boolean requiresTokens) {
    this.context = context;
    this.contract = contract;
    this.requiresTokens = requiresTokens;
    provider = new ContractMock(context, contract, RestMock::formatReply);
  }

  @Override
  public MockContext getContext() {
    return context;
  }

  @Override
  public String getYaml(String baseUrl) {
    URI resolverUrl = URI.create(baseUrl).resolve('/' + RestMocks.RESOLVER + ResolverMock.PATH);
    return "connector: rest\nurl: "
        + baseUrl
        + "\n"
        + (requiresTokens ? "credentials: {url: \"" + resolverUrl + "\"}\n" : "")
        + contract.toYaml(context.getInitialBehavior())
        + (contract.equals(RestMocks.REPEATABLE) ? "  repeatable: true\n" : "")
        + "operations:\n  create:\n"
        + describeOperation("POST", "header: Request-Id").indent(4)
        + "  update:\n"
        + describeOperation("PUT", "query: request_id").indent(4);
  }

  @Override
  public void handle(HttpServerRequest request, String path, byte[] body) {
    String line = request.method().name() + ' ' + path;
    Matcher send = SEND.matcher(line);
    Matcher inquiry = INQUIRY.matcher(line);
    String account = ResolverMock.findAccount(request);
    if (requiresTokens && account == null) {
      // It echoes the token, which must not reach the evidence.
      String message = "invalid credentials: " + request.getHeader("authorization");
      context.reply(request, Ending.NORMAL, 401, JsonObject.of("message", message).encode());
    } else if (send.matches()) {
      handleSend(request, send, requiresTokens ? account : null, body);
    } else if (inquiry.matches() && line.startsWith("GET") && contract.lookupLagMs() != null) {
      provider.handleLookup(request, inquiry.group(2));
    } else if (inquiry.matches() && line.startsWith("DELETE") && contract.abort()) {
      provider.handleAbort(request, inquiry.group(2));
    } else {
      request.response().setStatusCode(404).end();
    }
  }

  /**
   * The content hash has the token's account for the stream, so another one's token is a finding.
   */
  private void handleSend(
      HttpServerRequest request, Matcher send, @Nullable String account, byte[] body) {
    String key =
        send.group(1).equals("POST")
            ? request.getHeader("request-id")
            : request.getParam("request_id");
    JsonNode payload = parsePayload(body);
    if (key == null || payload == null) {
      context.log(Call.SEND, Result.INVALID, Effect.ofBody(String.valueOf(key), body));
      context.reply(
          request, Ending.NORMAL, 400, "{\"message\":\"expected a request id and JSON\"}");
      return;
    }
    String stream = URLDecoder.decode(send.group(2), UTF_8);
    String target = URLDecoder.decode(send.group(3), UTF_8);
    var effect =
        new Effect(
            key,
            stream,
            payload.path("event_id").asText(),
            payload.path("event_count").asLong(),
            Digests.hashBytes(body),
            Effect.hashContent(
                account == null ? stream : account, target, Digests.hashJson(payload)));
    if (EffectRequests.admit(context, request, Call.SEND, effect)) {
      provider.handleSend(request, effect);
    }
  }

  private static @Nullable JsonNode parsePayload(byte[] body) {
    try {
      return MockStatus.JSON.readTree(body);
    } catch (IOException e) {
      return null;
    }
  }

  private String describeOperation(String method, String keyPlacement) {
    boolean hasLookup = contract.lookupLagMs() != null;
    String inquiry = "path: \"/v1/requests/{key}\"\n" + REPLIES.formatted("") + PENDING + ABORTED;
    String absent = "absent: {statuses: [404], pointer: /error/type, values: [no_such_request]}\n";
    return "method: "
        + method
        + "\npath: \"/v1/streams/{stream}/targets/{target}\"\nidempotency_key: {"
        + keyPlacement
        + "}\n"
        + (contract.enforcesDeadline() ? "headers: {Surety-Not-After: \"{not_after_ms}\"}\n" : "")
        + REPLIES.formatted(contract.keyRetentionMs() == null ? "" : ", final_for_key: true")
        + (hasLookup
            ? PENDING + "lookup:\n" + (inquiry + absent + "now_ms: /time\n").indent(2)
            : "")
        + (contract.abort() ? "abort:\n" + ("method: DELETE\n" + inquiry).indent(2) : "");
  }

  static Reply formatReply(Call call, String key, Report report) {
    boolean isSend = call == Call.SEND;
    JsonObject body = JsonObject.of("id", key, "time", report.nowMs());
    return switch (report.state()) {
      case APPLIED -> new Reply(200, body.put("status", "succeeded").encode());
      case PENDING -> new Reply(isSend ? 202 : 200, body.put("status", "processing").encode());
      case ABORTED -> new Reply(isSend ? 409 : 200, body.put("status", "cancelled").encode());
      case DECLINED -> {
        var error =
            JsonObject.of(
                "type",
                "refusal",
                "code",
                "mock_decline",
                "message",
                "declined by the mock provider");
        yield new Reply(isSend ? 402 : 200, body.put("error", error).encode());
      }
      case ABSENT ->
          new Reply(
              isSend ? 408 : 404,
              body.put("error", JsonObject.of("type", "no_such_request")).encode());
    };
  }
}
