package dev.surety.harness.provider;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.harness.digest.Digests;
import dev.surety.harness.provider.Behavior.Ending;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The parts of the http connector's wire protocol that do not depend on a contract. */
final class EffectRequests {
  static final String PATH = "/effects";

  private static final ObjectMapper JSON = new ObjectMapper();

  private EffectRequests() {}

  /** Returns the effect of a send, or null if the send was refused and has been answered. */
  static @Nullable Effect admitSend(MockContext context, HttpServerRequest request, byte[] body) {
    String header = request.getHeader("idempotency-key");
    boolean quoted = header != null && header.length() > 2 && header.startsWith("\"");
    String key = quoted && header.endsWith("\"") ? header.substring(1, header.length() - 1) : "";
    Effect effect = key.isEmpty() ? null : parseEffect(key, body);
    if (effect == null) {
      context.log(Call.SEND, Result.INVALID, Effect.ofBody(key, body));
      String error = "expected a quoted Idempotency-Key and a body with stream, target and payload";
      context.reply(
          request, Ending.NORMAL, 400, "{\"state\":\"invalid\",\"message\":\"" + error + "\"}");
      return null;
    }
    return !refuseForStreamFault(context, request, effect)
            && admit(context, request, Call.SEND, effect)
        ? effect
        : null;
  }

  private static boolean refuseForStreamFault(
      MockContext context, HttpServerRequest request, Effect effect) {
    StreamFault fault = StreamFault.findFault(effect.stream());
    if (fault == StreamFault.NO_REPLY) {
      context.log(Call.SEND, Result.UNAVAILABLE, effect);
    } else if (fault == StreamFault.STATUS_503) {
      context.log(Call.SEND, Result.UNAVAILABLE, effect);
      request.response().setStatusCode(503).end("outage");
    } else if (fault == StreamFault.STATUS_429) {
      context.log(Call.SEND, Result.THROTTLED, effect);
      sendThrottledReply(request);
    } else {
      return false;
    }
    return true;
  }

  private static void sendThrottledReply(HttpServerRequest request) {
    request.response().setStatusCode(429).putHeader("retry-after", "1").end();
  }

  static boolean admit(MockContext context, HttpServerRequest request, Call call, Effect effect) {
    return context.admit(request, call, effect, () -> sendThrottledReply(request));
  }

  private static @Nullable Effect parseEffect(String key, byte[] body) {
    JsonNode json;
    try {
      json = JSON.readTree(body);
    } catch (IOException e) {
      return null;
    }
    if (!json.path("stream").isTextual()
        || !json.path("target").isTextual()
        || !json.has("payload")) {
      return null;
    }
    String stream = json.path("stream").asText();
    JsonNode payload = json.path("payload");
    return new Effect(
        key,
        stream,
        payload.path("event_id").asText(),
        payload.path("event_count").asLong(),
        Digests.hashBytes(body),
        Effect.hashContent(stream, json.path("target").asText(), Digests.hashJson(payload)));
  }
}
