package dev.surety.node.http.cluster;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.core.port.Clock;
import dev.surety.core.port.TimeRange;
import dev.surety.core.record.WireNames;
import dev.surety.node.auth.Principal;
import dev.surety.node.auth.Secrets;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.EnumNames;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.RequestFields;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.RotateToken;
import dev.surety.protocol.TokenRecord;
import dev.surety.protocol.TokenScope;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Creates, lists, rotates, confirms and revokes scoped tokens. A token's name is also its id. */
public final class TokenRoutes {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,127}");
  private static final long MAX_DURATION_SECONDS = Duration.ofDays(3650).toSeconds();
  private static final long DEFAULT_GRACE_SECONDS = Duration.ofHours(1).toSeconds();
  private static final long MAX_CLOCK_UNCERTAINTY_MS = 1_000;
  private static final List<TokenScope> SCOPES =
      List.of(
          TokenScope.TOKEN_SCOPE_APPEND,
          TokenScope.TOKEN_SCOPE_READ,
          TokenScope.TOKEN_SCOPE_WORKER,
          TokenScope.TOKEN_SCOPE_ADMIN);

  private final ApiContext api;

  public TokenRoutes(ApiContext api) {
    this.api = api;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.get("/v1/token", Access.ANY_TOKEN, TokenRoutes::getCurrentToken),
        Route.get("/v1/tokens", Access.ADMIN, this::listTokens),
        Route.post("/v1/tokens", Access.ADMIN, this::createToken),
        Route.post("/v1/tokens/{name}/rotate", Access.ADMIN, this::rotateToken),
        Route.post("/v1/tokens/{name}/confirm", Access.ADMIN, this::confirmToken),
        Route.delete("/v1/tokens/{name}", Access.ADMIN, this::revokeToken));
  }

  private static void getCurrentToken(Exchange exchange) {
    Principal principal = exchange.getPrincipal();
    exchange.sendJson(
        json -> {
          json.writeStringField("name", principal.name());
          Json.writeStrings(
              json,
              "scopes",
              SCOPES.stream()
                  .filter(principal.scopes()::contains)
                  .map(WireNames::getName)
                  .toList());
          Json.writeText(json, "stream_prefix", principal.streamPrefix());
        });
  }

  private void listTokens(Exchange exchange) {
    ClusterMetadata metadata = api.getMetadata();
    exchange.sendJson(json -> writeTokens(json, metadata));
  }

  private void createToken(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        List.of("name", "scopes", "stream_prefix", "ttl_seconds"),
        fields -> {
          String secret = Secrets.generateToken();
          var token = parseToken(fields).setSecretSha256(Secrets.computeDigest(secret));
          sendSecret(
              exchange, token.getId(), secret, MetadataCommand.newBuilder().setCreateToken(token));
        });
  }

  private TokenRecord.Builder parseToken(RequestFields fields) {
    String name = fields.getText("name");
    if (!NAME.matcher(name).matches() || name.equals(Principal.ROOT_NAME)) {
      throw Refusals.createUnexpected(
          "name", "1 to 128 letters, digits and ._@- other than \"root\"", name);
    }
    List<TokenScope> scopes =
        fields.getStrings("scopes").stream()
            .distinct()
            .map(scope -> EnumNames.parseName("scopes", scope, SCOPES))
            .toList();
    if (scopes.isEmpty()) {
      throw Refusals.createInvalid(
          "scopes", "expected at least one of append, read, worker, admin");
    }
    String prefix = fields.getName("stream_prefix");
    if (!prefix.isEmpty() && scopes.contains(TokenScope.TOKEN_SCOPE_WORKER)) {
      throw Refusals.createInvalid(
          "stream_prefix", "cannot limit the worker scope, because workers process every stream");
    }
    long nowMs = api.backend().clock().getNarrowedTimeRange().latestMs();
    TokenRecord.Builder token =
        TokenRecord.newBuilder()
            .setId(name)
            .setName(name)
            .addAllScopes(scopes)
            .setStreamPrefix(prefix)
            .setCreatedAtMs(nowMs);
    if (fields.hasField("ttl_seconds")) {
      token.setExpiresAtMs(
          computeExpiryMs("ttl_seconds", fields.getLong("ttl_seconds", 1, MAX_DURATION_SECONDS)));
    }
    return token;
  }

  private void rotateToken(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        List.of("grace_seconds"),
        fields -> {
          long graceSeconds =
              fields.hasField("grace_seconds")
                  ? fields.getLong("grace_seconds", 0, MAX_DURATION_SECONDS)
                  : DEFAULT_GRACE_SECONDS;
          String secret = Secrets.generateToken();
          long nowMs = api.backend().clock().getNarrowedTimeRange().latestMs();
          var rotation =
              RotateToken.newBuilder()
                  .setId(getName(exchange))
                  .setSecretSha256(Secrets.computeDigest(secret))
                  .setTimeMs(nowMs)
                  .setPreviousExpiresAtMs(
                      graceSeconds == 0 ? 0 : computeExpiryMs("grace_seconds", graceSeconds));
          sendSecret(
              exchange,
              rotation.getId(),
              secret,
              MetadataCommand.newBuilder().setRotateToken(rotation));
        });
  }

  /** Throws an ApiException if the clocks' disagreement would extend {@code durationSeconds}. */
  private long computeExpiryMs(String field, long durationSeconds) {
    Clock clock = api.backend().clock();
    TimeRange now = clock.getNarrowedTimeRange();
    if (!clock.isConfirmed() || now.getUncertaintyMs() > MAX_CLOCK_UNCERTAINTY_MS) {
      throw new ApiException(
          503,
          field
              + ": this node is starting or the nodes' clocks disagree. Correct the clocks, or start"
              + " the nodes that are down. A revocation or a grace period of 0 needs no clock");
    }
    return now.latestMs() + 1000 * durationSeconds;
  }

  private void revokeToken(Exchange exchange) {
    String name = getName(exchange);
    // The command ignores an unknown id, and a misspelled name must not look like a revocation.
    exchange.whenComplete(
        api.readCurrentMetadata(),
        metadata -> {
          requireToken(metadata, name);
          exchange.sendJson(
              api.submitCommand(exchange, MetadataCommand.newBuilder().setRevokeTokenId(name)),
              TokenRoutes::writeTokens);
        });
  }

  private void confirmToken(Exchange exchange) {
    String name = getName(exchange);
    // Only a cluster with feature version 2, which the command needs, has unconfirmed tokens.
    exchange.whenComplete(
        api.readCurrentMetadata(),
        metadata ->
            exchange.sendJson(
                requireToken(metadata, name).getUnconfirmed()
                    ? api.submitCommand(
                        exchange, MetadataCommand.newBuilder().setConfirmTokenId(name))
                    : CompletableFuture.completedFuture(metadata),
                (json, result) -> writeToken(json, requireToken(result, name))));
  }

  private static TokenRecord requireToken(ClusterMetadata metadata, String name) {
    return metadata.getTokensList().stream()
        .filter(token -> token.getId().equals(name))
        .findAny()
        .orElseThrow(
            () -> new ApiException(404, "name: no token is named " + Refusals.quoteValue(name)));
  }

  private static String getName(Exchange exchange) {
    String name = exchange.getParameter("name");
    if (name.equals(Principal.ROOT_NAME)) {
      throw Refusals.createInvalid("name", "the root token is changed in each node's token file");
    }
    return name;
  }

  private void sendSecret(
      Exchange exchange, String name, String secret, MetadataCommand.Builder command) {
    exchange.addHeader("cache-control", "no-store");
    exchange.sendJson(
        api.submitCommand(exchange, command),
        (json, metadata) -> {
          TokenRecord token =
              metadata.getTokensList().stream()
                  .filter(stored -> stored.getSecretSha256().equals(Secrets.computeDigest(secret)))
                  .findAny()
                  .orElseThrow(
                      () -> new ApiException(409, "name: token \"" + name + "\" already exists"));
          writeToken(json, token);
          json.writeStringField("token", secret);
        });
  }

  private static void writeTokens(JsonGenerator json, ClusterMetadata metadata) throws IOException {
    Json.writeObjects(json, "tokens", metadata.getTokensList(), TokenRoutes::writeToken);
  }

  private static void writeToken(JsonGenerator json, TokenRecord token) throws IOException {
    json.writeStringField("name", token.getName());
    Json.writeStrings(
        json, "scopes", token.getScopesList().stream().map(WireNames::getName).toList());
    Json.writeText(json, "stream_prefix", token.getStreamPrefix());
    Json.writeTime(json, "created_at", token.getCreatedAtMs());
    Json.writeTime(json, "expires_at", token.getExpiresAtMs());
    Json.writeTime(json, "previous_secret_expires_at", token.getPreviousExpiresAtMs());
    json.writeBooleanField("confirmed", !token.getUnconfirmed());
  }
}
