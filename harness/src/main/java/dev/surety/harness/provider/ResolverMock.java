package dev.surety.harness.provider;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.harness.provider.Behavior.Ending;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonObject;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Issues tokens for any account at {@code /tokens/ACCOUNT}. They expire after a few seconds, and
 * every eighth is revoked before that. A token carries all that a provider needs to check it.
 */
final class ResolverMock implements ProviderMock {
  static final String PATH = "/tokens";

  private static final long LIFETIME_MS = 8_000;
  private static final long REVOKED_LIFETIME_MS = 1_000;
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          "Bearer "
              + Pattern.quote(RestMocks.TOKEN_PREFIX)
              + "(\\d{1,18})\\.((?:\\p{XDigit}{2})*+)");

  private final MockContext context;

  ResolverMock(MockContext context) {
    this.context = context;
  }

  /** Returns the account of the request's token, or null if it has no valid one. */
  static @Nullable String findAccount(HttpServerRequest request) {
    Matcher token = AUTHORIZATION.matcher(String.valueOf(request.getHeader("authorization")));
    return token.matches() && System.currentTimeMillis() < Long.parseLong(token.group(1))
        ? new String(HexFormat.of().parseHex(token.group(2)), UTF_8)
        : null;
  }

  @Override
  public MockContext getContext() {
    return context;
  }

  @Override
  public String getYaml(String baseUrl) {
    return "";
  }

  @Override
  public void handle(HttpServerRequest request, String path, byte[] body) {
    if (!path.startsWith(PATH + '/')) {
      request.response().setStatusCode(404).end();
      return;
    }
    String account = URLDecoder.decode(path.substring(PATH.length() + 1), UTF_8);
    switch (context.getBehavior().outage()) {
      case STATUS_503 -> request.response().setStatusCode(503).end("outage");
      // A reply that is cut off after the token shows whether errors quote it.
      case STATUS_400 -> request.response().end(createReply(account).replace('}', ','));
      case CONNECTION_CLOSED -> request.connection().close();
      case NO_REPLY -> {}
      case NONE -> {
        Ending ending = context.drawEnding();
        context.schedule(
            context.drawLatencyMs(),
            () -> context.reply(request, ending, 200, createReply(account)));
      }
    }
  }

  private String createReply(String account) {
    long nowMs = System.currentTimeMillis();
    long endMs = nowMs + (context.getRandom().nextInt(8) == 0 ? REVOKED_LIFETIME_MS : LIFETIME_MS);
    return JsonObject.of(
            "token",
                RestMocks.TOKEN_PREFIX
                    + endMs
                    + '.'
                    + HexFormat.of().formatHex(account.getBytes(UTF_8)),
            "account_id", "id-" + account,
            "expires_at", Instant.ofEpochMilli(nowMs + LIFETIME_MS).toString())
        .encode();
  }
}
