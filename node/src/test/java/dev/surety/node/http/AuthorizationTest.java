package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.node.server.ApiServer;
import dev.surety.protocol.ObligationId;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AuthorizationTest extends NodeTestBase {
  @Test
  void documentsExactlyTheRoutesOfTheServer() throws Exception {
    Map<String, String> documented = new TreeMap<>();
    for (var path : api.get("/openapi.json").json().get("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        if (!operation.getKey().equals("parameters")) {
          List<String> queryNames =
              operation
                  .getValue()
                  .path("parameters")
                  .valueStream()
                  .map(OpenApiDocument::resolveReference)
                  .filter(parameter -> parameter.get("in").asText().equals("query"))
                  .map(parameter -> parameter.get("name").asText())
                  .toList();
          documented.put(
              operation.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(),
              operation.getValue().path("x-scope").asText("public") + queryNames);
        }
      }
    }
    Map<String, String> served = new TreeMap<>();
    for (Route route : listRoutes()) {
      served.put(route.method() + " " + route.template(), getScope(route) + route.queryNames());
    }
    assertThat(documented).isEqualTo(served);
  }

  @Test
  void detectsAResponseThatDiffersFromTheDocument() throws Exception {
    ApiCaller.Reply reply = api.get("/v1/cluster");
    for (String field : List.of("\"reachable\"", "\"active\"")) {
      var changed =
          new ApiCaller.Reply(200, reply.headers(), reply.body().replace(field, "\"other\""));
      assertThatThrownBy(() -> OpenApiDocument.checkReply("GET", "/v1/cluster", changed))
          .isInstanceOf(AssertionError.class);
    }
  }

  @Test
  void refusesEveryRouteButHealthWithoutAValidToken() throws Exception {
    for (String token : List.of("", "wrong", TestNode.TOKEN + "x", "surety_unknown")) {
      for (Route route : listRoutes()) {
        int expected = route.template().startsWith("/health/") ? 200 : 401;
        assertThat(callRoute(api.withToken(token), route, "a").status())
            .as(route.template())
            .isEqualTo(expected);
      }
      assertThat(api.withToken(token).get("/unknown").headers().firstValue("www-authenticate"))
          .isPresent();
    }
  }

  @Test
  void servesOnlyTheConsolesOwnFilesWithoutAToken() throws Exception {
    try (Socket page = api.withToken("").openSocket("GET /console")) {
      assertThat(ApiCaller.readUntil(page, "</html>"))
          .contains("content-security-policy: default-src 'none'");
    }
    for (String name : List.of("missing.js", "..%2Flogback.xml", "%2E%2E")) {
      api.withToken("").get("/console/" + name).problem(404);
    }
  }

  @Test
  void refusesEveryRouteOutsideATokensScope() throws Exception {
    for (String scope : List.of("append", "read", "worker")) {
      ApiCaller limited = createToken("only-" + scope, "\"scopes\":[\"" + scope + "\"]");
      for (Route route : listRoutes()) {
        boolean allowed = List.of("public", "any", scope).contains(getScope(route));
        if (!(allowed && scope.equals(getScope(route)) && scope.equals("worker"))) {
          int status = callRoute(limited, route, "a").status();
          assertThat(status == 403)
              .as("%s on %s: %d", scope, route.template(), status)
              .isEqualTo(!allowed);
        }
      }
    }
  }

  @Test
  void bindsAnAdminToItsStreamPrefix() throws Exception {
    ApiCaller tenant = createToken("tenant", "\"scopes\":[\"admin\"],\"stream_prefix\":\"acme/\"");
    List<String> allowed = new ArrayList<>();
    for (Route route : listRoutes()) {
      if (callRoute(tenant, route, "other").status() != 403) {
        allowed.add(route.template());
      }
    }
    assertThat(allowed)
        .containsExactlyInAnyOrder(
            "/health/live",
            "/health/ready",
            "/health/serving",
            "/openapi.json",
            "/v1/timers",
            "/v1/token",
            "/v1/appends",
            "/v1/cluster/leaders",
            "/v1/obligations",
            "/v1/failures",
            "/v1/outcomes",
            "/v1/usage",
            "/v1/streams");

    assertThat(tenant.get("/v1/token").json())
        .hasToString("{\"name\":\"tenant\",\"scopes\":[\"admin\"],\"stream_prefix\":\"acme/\"}");
    api.post("/v1/providers/applied/pause", "").json();
    String own = node.recordObligation("acme/1", "applied");
    node.recordObligation("acme", "applied");
    assertThat(tenant.get("/v1/obligations").json().findValuesAsText("obligation_id"))
        .containsExactly(own);
    tenant.post("/v1/obligations/" + own + "/cancel", "").json();
    assertThat(tenant.get("/v1/streams/acme%2F1/events").json().findValue("operator").asText())
        .isEqualTo("tenant");
  }

  @Test
  void endsTailsAndWorkerConnectionsOnRevocation() throws Exception {
    ApiCaller holder = createToken("revoked", "\"scopes\":[\"read\",\"worker\"]");
    try (ApiServer server =
            node.startServer(ApiOptions.Capacity.DEFAULT, (request, real) -> real.get());
        Socket tail = holder.openSocket("GET /v1/streams/a/events", "accept: text/event-stream");
        Socket worker =
            new ApiCaller(server.getPort(), holder.token())
                .openSocket("GET /v1/worker", "connection: upgrade", "upgrade: surety-worker")) {
      ApiCaller.readUntil(tail, ": connected");
      assertThat(ApiCaller.readUntil(worker, "\r\n\r\n")).startsWith("HTTP/1.1 101");
      api.send("DELETE", "/v1/tokens/revoked", BodyPublishers.noBody()).json();
      assertThat(worker.getInputStream().read()).isEqualTo(-1);
      assertThat(tail.getInputStream().readNBytes(100)).hasSizeLessThan(100);
    }
    holder.get("/v1/streams/a").problem(401);
    api.send("DELETE", "/v1/tokens/revoked", BodyPublishers.noBody()).problem(404);
  }

  @Test
  void rotatesAndExpiresATokensSecret() throws Exception {
    ApiCaller first = createToken("rotated", "\"scopes\":[\"read\"]");
    ApiCaller second =
        api.withToken(api.post("/v1/tokens/rotated/rotate", "").json().get("token").asText());
    first.get("/v1/streams/a").json();
    second.get("/v1/streams/a").json();
    JsonNode third = api.post("/v1/tokens/rotated/rotate", "{\"grace_seconds\":0}").json();
    first.get("/v1/streams/a").problem(401);
    second.get("/v1/streams/a").problem(401);
    api.withToken(third.get("token").asText()).get("/v1/streams/a").json();
    assertThat(api.get("/v1/tokens").body())
        .contains("rotated")
        .doesNotContain(third.get("token").asText());

    ApiCaller expiring = createToken("expiring", "\"scopes\":[\"read\"],\"ttl_seconds\":1");
    TestNode.waitUntil("it expires", () -> expiring.get("/v1/streams/a").status() == 401);
  }

  @Test
  void refusesAnAmbiguousToken() throws Exception {
    createToken("taken", "\"scopes\":[\"read\"]");
    api.post("/v1/tokens", "{\"name\":\"taken\",\"scopes\":[\"admin\"]}").problem(409);
    api.post("/v1/tokens", "{\"name\":\"root\",\"scopes\":[\"read\"]}").problem(400);
    api.post("/v1/tokens", "{\"name\":\"a\",\"scopes\":[\"read\"],\"prefix\":\"a\"}").problem(400);
    api.post("/v1/tokens", "{\"name\":\"a\",\"scopes\":[\"read\"],\"stream_prefix\":\"\"}")
        .problem(400);
    api.post("/v1/tokens", "{\"name\":\"a\",\"scopes\":[\"worker\"],\"stream_prefix\":\"a\"}")
        .problem(400);
  }

  @Test
  void reloadsTheRootTokens() throws Exception {
    ApiCaller next = api.withToken("next-root");
    Files.writeString(node.tokenFile, "\uFEFF" + TestNode.TOKEN + "\r\n\r\nnext-root\r\n");
    TestNode.waitUntil("it is accepted", () -> next.get("/v1/tokens").status() == 200);
    Files.writeString(node.tokenFile, TestNode.TOKEN);
    TestNode.waitUntil("it is refused", () -> next.get("/v1/tokens").status() == 401);
    api.get("/v1/tokens").json();
  }

  private ApiCaller createToken(String name, String fields) throws Exception {
    return api.withToken(
        api.post("/v1/tokens", "{\"name\":\"" + name + "\"," + fields + "}")
            .json()
            .get("token")
            .asText());
  }

  private List<Route> listRoutes() throws Exception {
    try (ApiServer server =
        node.startServer(ApiOptions.Capacity.DEFAULT, (request, real) -> real.get())) {
      // The console's files are public, and are not part of the API.
      return server.listRoutes().stream()
          .filter(route -> !route.template().startsWith("/console"))
          .toList();
    }
  }

  private static String getScope(Route route) {
    return route.access().name().toLowerCase(Locale.ROOT).replaceFirst("_.*", "");
  }

  private static ApiCaller.Reply callRoute(ApiCaller caller, Route route, String stream)
      throws Exception {
    String path =
        route
            .template()
            .replace("{obligation}", new ObligationId(stream, 0).toString())
            .replaceAll("\\{\\w+}", stream);
    return caller.send(route.method().name(), path, BodyPublishers.noBody());
  }
}
