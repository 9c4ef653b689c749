package dev.surety.harness.provider;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.digest.Digests;
import dev.surety.harness.provider.Behavior.Ending;
import dev.surety.harness.provider.ContractMock.Reply;
import dev.surety.harness.provider.EffectLedger.Report;
import dev.surety.harness.provider.EffectLedger.State;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An API of the platform example. It logs what it has understood of a send, as JSON, in {@link
 * Effect#eventId}: the body's fields, the path's parameters and the token's {@code account}.
 */
public final class PlatformMock implements ProviderMock {
  public static final String PAYMENTS = "platform-payments";
  public static final String SANDBOXES = "platform-sandboxes";
  public static final String MODEL = "platform-model";
  public static final String COMMENTS = "platform-comments";
  public static final List<String> NAMES = List.of(PAYMENTS, SANDBOXES, MODEL, COMMENTS);

  private static final Pattern LOOKUP = Pattern.compile("GET /v1/comments/(\\w+)");

  private final MockContext context;
  private final Pattern route;
  private final ContractMock provider;

  private PlatformMock(
      MockContext.Factory contexts, String name, MockContract contract, String route) {
    this.context = contexts.create(name, Behavior.BALSA);
    this.route = Pattern.compile(route);
    provider = new ContractMock(context, contract, this::formatReply);
  }

  public static List<ProviderMock> createAll(MockContext.Factory contexts) {
    return List.of(
        new PlatformMock(
            contexts,
            PAYMENTS,
            MockContract.REVIEWS,
            "POST /v1/customers/(?<customer>[^/]+)/charges"),
        new PlatformMock(
            contexts,
            SANDBOXES,
            MockContract.REVIEWS,
            "POST /v1/sandboxes|DELETE /v1/sandboxes/(?<id>[^/]+)"),
        new PlatformMock(contexts, MODEL, RestMocks.REPEATABLE, "POST /v1/completions"),
        new PlatformMock(
            contexts,
            COMMENTS,
            MockContract.CHAT_NO_DEADLINE,
            "POST /v1/repositories/(?<repository>[^/]+)/pulls/(?<number>\\d+)/comments"),
        RestMocks.createResolver(contexts));
  }

  /** Returns the model's result for a request. A template must not expand its placeholders. */
  public static String createReviewText(String key) {
    return "Review " + key + ": \"{token}\" and {payload.number}\r\nare unused \u2713";
  }

  @Override
  public MockContext getContext() {
    return context;
  }

  /** The example's own file configures these providers. */
  @Override
  public String getYaml(String baseUrl) {
    return "";
  }

  @Override
  public void handle(HttpServerRequest request, String path, byte[] body) {
    String line = request.method().name() + ' ' + path;
    Matcher send = route.matcher(line);
    Matcher lookup = LOOKUP.matcher(line);
    String account = ResolverMock.findAccount(request);
    if (account == null && !context.getName().equals(MODEL)) {
      context.reply(request, Ending.NORMAL, 401, "{\"message\":\"invalid credentials\"}");
    } else if (send.matches()) {
      handleSend(request, send, account, body);
    } else if (lookup.matches() && context.getName().equals(COMMENTS)) {
      provider.handleLookup(request, lookup.group(1));
    } else {
      request.response().setStatusCode(404).end();
    }
  }

  private void handleSend(
      HttpServerRequest request, Matcher send, @Nullable String account, byte[] body) {
    ObjectNode fields = parseFields(body);
    String key =
        switch (context.getName()) {
          case MODEL -> request.getHeader("request-id");
          case COMMENTS -> fields.path("reference").textValue();
          default -> request.getHeader("idempotency-key");
        };
    if (key == null) {
      context.log(Call.SEND, Result.INVALID, Effect.ofBody("", body));
      context.reply(request, Ending.NORMAL, 400, "{\"message\":\"expected a key\"}");
      return;
    }
    fields.put("account", account);
    for (String name : route.namedGroups().keySet()) {
      putDecoded(fields, name, send.group(name));
    }
    putDecoded(fields, "name_header", request.getHeader("sandbox-name"));
    var effect = new Effect(key, "", fields.toString(), 0, Digests.hashJson(fields), 0);
    if (EffectRequests.admit(context, request, Call.SEND, effect)) {
      provider.handleSend(request, effect);
    }
  }

  private static void putDecoded(ObjectNode fields, String name, @Nullable String encoded) {
    if (encoded != null) {
      fields.put(name, URLDecoder.decode(encoded.replace("+", "%2B"), UTF_8));
    }
  }

  private static ObjectNode parseFields(byte[] body) {
    try {
      return MockStatus.JSON.readTree(body) instanceof ObjectNode fields
          ? fields
          : JsonNodeFactory.instance.objectNode();
    } catch (IOException e) {
      throw new IllegalArgumentException("body: expected JSON", e);
    }
  }

  private Reply formatReply(Call call, String key, Report report) {
    Reply reply = RestMock.formatReply(call, key, report);
    return context.getName().equals(MODEL) && report.state() == State.APPLIED
        ? new Reply(200, new JsonObject(reply.json()).put("text", createReviewText(key)).encode())
        : reply;
  }
}
