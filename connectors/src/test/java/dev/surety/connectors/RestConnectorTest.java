package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.KEY;
import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.connectors.rest.RestConnector;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RefusalScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestConnectorTest {
  private static final ConnectorRegistry REGISTRY = ConnectorRegistry.load(List.of());
  private static final String LIFETIME = "request_lifetime: 1m";
  private static final String LOOKUPS = LIFETIME + ", lookup_lag: 1s, lookup_retention: 1d";
  private static final String POST = "method: POST, path: /a, success: {statuses: [200]}";

  @AutoClose private final GatewayFixture fixture = new GatewayFixture(REGISTRY);

  RestConnectorTest() throws IOException {}

  @Test
  void encodesValuesInThePathTheQueryAndTheHeaders() {
    configure(
        "method: PUT, path: '/v1/{target}/{payload.ids.1}?s={stream}', success: {statuses: [200]},"
            + " headers: {X-Note: 'n={payload.note}'}, idempotency_key: {query: id}");
    fixture.request.setTarget("//example.invalid/x?y#z");
    fixture.stream = "a&b=c";
    fixture.setPayload("{\"ids\":[1,2.50], \"note\":\"a@b\\r\\nX: {key};ü\"}");

    Evidence evidence = fixture.runCall(CALL_KIND_SEND, 200, "{\"id\":1}");

    ScriptedServer.Request request = fixture.getLastRequest();
    assertThat(request.line())
        .isEqualTo(
            "PUT /api/v1/%2F%2Fexample.invalid%2Fx%3Fy%23z/2.50?s=a%26b%3Dc&id="
                + KEY
                + " HTTP/1.1");
    assertThat(request.headers()).containsEntry("X-Note", "n=a@b%0D%0AX:%20%7Bkey%7D%3B%C3%BC");
    assertThat(request.body()).isEqualTo(fixture.request.getPayloadJson().toStringUtf8());
    assertThat(evidence.getResultJson().toStringUtf8()).isEqualTo("{\"id\":1}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id":".."}      | INVALID | path: a value makes a segment
          {"id":"."}       | INVALID | path: a value makes a segment
          {"id":"a/../.."} | INVALID | path: a value makes a segment
          {"id":""}        | INVALID | {payload.id} is empty
          {"id":1,"x":2}   | INVALID | cannot send the fields [x]
          {"id":1,"x":{}}  | INVALID | cannot send the fields [x]
          {"id":{}}        | REFUSED | {payload.id}: expected a string
          {"ID":1}         | REFUSED | {payload.id}: expected a string
          """)
  void makesNoRequestForAPayloadThatDoesNotFit(String payload, String kind, String message) {
    configure("method: DELETE, path: '/pods/{payload.id}', success: {statuses: [200]}");
    fixture.setPayload(payload);

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo(kind);
    assertThat(evidence.getMessage()).contains(message);
    assertThat(fixture.server.requests).isEmpty();
  }

  @Test
  void sendsOneFieldAsAFormWithTheKey() {
    configure(
        "method: POST, path: '/{payload.id}', body: form, body_field: charge,"
            + " idempotency_key: {field: /metadata/key}, success: {statuses: [200]}");
    fixture.setPayload("{\"id\":7,\"charge\":{\"a\":\"x&y\",\"b\":[{\"c\":true}],\"d\":null}}");

    fixture.runCall(CALL_KIND_SEND, 200, "");

    assertThat(fixture.getLastRequest().body())
        .isEqualTo("a=x%26y&b%5B0%5D%5Bc%5D=true&metadata%5Bkey%5D=" + KEY);
    fixture.setPayload("{\"id\":7,\"charge\":{\"metadata\":{\"key\":\"mine\"}}}");
    assertThat(fixture.runCall(CALL_KIND_SEND).getMessage())
        .contains("where the idempotency key goes");
  }

  @Test
  void sendsTheTokenOnlyWhereAHeaderPutsIt(@TempDir Path directory) throws IOException {
    String token =
        "token: 'file:" + Files.writeString(directory.resolve("t"), "s3cret+token") + "'";
    fixture.configure(createEntries(LIFETIME, POST) + ", " + token);
    fixture.runCall(CALL_KIND_SEND, 200, "");
    assertThat(fixture.getLastRequest().headers())
        .containsEntry("Authorization", "Bearer s3cret+token");

    fixture.configure(
        createEntries(LIFETIME, POST) + ", headers: {X-Api-Key: '{token}'}, " + token);
    fixture.runCall(CALL_KIND_SEND, 200, "");

    assertThat(fixture.getLastRequest().headers())
        .containsEntry("X-Api-Key", "s3cret+token")
        .doesNotContainKey("Authorization");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | {"ok":true}                     | APPLIED       |
          200 | {"ok":false,"error":"no_funds"} | DECLINED      | no_funds
          402 | {"ok":false,"error":7}          | DECLINED      | 7
          422 | {"error":"bad"}                 | INVALID       | bad
          422 | {"ok":false}                    | DECLINED      |
          200 | {"ok":false,"done":1}           | UNKNOWN       |
          200 | {"ok":false,"score":NaN}        | UNKNOWN       |
          200 | {"ok":false,"a":1,"a":2}        | UNKNOWN       |
          200 | Warning: {"ok":false}           | UNKNOWN       |
          200 | ''                              | APPLIED       |
          200 | OK                              | APPLIED       |
          200 | Sent to <a@example.com>         | APPLIED       |
          200 | ' <!DOCTYPE html><p>Sign in'    | UNKNOWN       |
          200 | Notice: <error>denied</error>   | UNKNOWN       |
          422 | <html>                          | INVALID       |
          201 | {"state":"applied"}             | UNKNOWN       |
          402 | {"state":"declined"}            | REFUSED       |
          404 | <html>                          | REFUSED       |
          401 | {"ok":false}                    | MISCONFIGURED |
          429 | {"ok":false}                    | THROTTLED     |
          500 | {"ok":false}                    | UNKNOWN       |
          """)
  void readsOnlyWhatIsDeclared(int status, String body, String kind, String code) {
    configure(
        "method: POST, path: /a, success: [{statuses: [200]}, {pointer: /done, exists: true}],"
            + " declined: {pointer: /ok, values: [false], code: /error}, invalid: {statuses: [422], code: /error}");

    Evidence evidence = fixture.runCall(CALL_KIND_SEND, status, body);

    assertThat(getKindName(evidence)).isEqualTo(kind);
    assertThat(evidence.getCode()).isEqualTo(code == null ? "" : code);
    assertThat(evidence.getAttemptOnly()).isEqualTo(kind.equals("DECLINED"));
  }

  @Test
  void findsOnlyItsOwnKeyInAList() {
    fixture.configure(
        createEntries(
            LOOKUPS,
            POST
                + ", idempotency_key: {field: /ref}, lookup: {path: '/a?ref={key}', result: /data/0,"
                + " success: {pointer: /data/0/ref, values: ['{key}']}, absent: {pointer: /data, empty: true}}"));
    String item = "{\"ref\":\"" + KEY + "\"}";

    Evidence found = fixture.runCall(CALL_KIND_LOOKUP, 200, "{\"data\":[" + item + "]}");

    assertThat(found.getResultJson().toStringUtf8()).isEqualTo(item);
    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, "{\"data\":[]}")))
        .isEqualTo("ABSENT");
    for (String body : List.of("{\"data\":[{\"ref\":\"{key}\"}]}", "{}", "<html>")) {
      assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, body))).isEqualTo("UNKNOWN");
    }
    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, "{\"data\":[]}", "Age: 5")))
        .isEqualTo("UNKNOWN");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          connector: rest, operations: {charge: {$POST}} | refund | expected one of [charge], actual "refund"
          connector: rest, operations: {charge: {$POST}} | ''     | expected one of [charge], actual none
          connector: http, success: protocol             | refund | expected none, actual "refund"
          """)
  void delaysOnlyTheObligationWithAnUnknownOperation(
      String entries, String operation, String message) {
    fixture.configure("url: $URL, contract: {" + LIFETIME + "}, " + entries.replace("$POST", POST));
    fixture.request.setOperation(operation);

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("MISCONFIGURED");
    assertThat(evidence.getScope()).isEqualTo(RefusalScope.REFUSAL_SCOPE_CALL);
    assertThat(evidence.getMessage()).contains(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          key_retention: 1h | $POST | operations.default: key_retention requires idempotency_key
          $LOOKUPS | $POST | requires a lookup
          $LIFETIME, lookup_lag: 1s | $POST, idempotency_key: {header: K}, $LOOKUP | lookup_retention: is required
          $LOOKUPS | $POST, $LOOKUP | the request does not send it
          $LIFETIME | $POST, $LOOKUP | lookup requires lookup_lag
          $LOOKUPS | $POST, lookup: {path: /a, success: {statuses: [200]}, absent: {statuses: [404]}} | has to name the effect
          $LOOKUPS | $POST, lookup: {path: '/{target}', success: {statuses: [200]}} | default.lookup.absent: is required
          $LIFETIME, abort: true | $POST | requires an abort
          $LIFETIME, enforces_deadline: true | $POST | enforces_deadline requires {not_after_ms}
          $LIFETIME | $POST, pending: {statuses: [202]} | pending requires a lookup
          $LIFETIME | $POST, declined: {statuses: [402], final_for_key: true} | final_for_key requires key_retention
          repeatable: true | $POST | repeatable requires request_lifetime
          $LIFETIME, repeatable: true, key_retention: 1h | $POST | repeatable allows only
          $LIFETIME | method: POST, path: /a | default.success: is required
          $LIFETIME | path: /a, success: {statuses: [200]} | default.method: is required
          $LIFETIME | $POST, declined: {statuses: [200]} | has a status of success
          $LIFETIME | $POST, declined: {statuses: [500]} | declined.statuses[0]: expected a 2xx
          $LIFETIME | $POST, declined: {pointer: /a} | a pointer with one of
          $LIFETIME | $POST, sucess: 1 | default.sucess: unknown key
          $LIFETIME | $POST, headers: {Host: a} | expected header names
          $LIFETIME | $POST, headers: {Authorization: Bearer abc} | expected {token}
          $LIFETIME | $POST, headers: {A: {key}} | Quote a value
          $LIFETIME | $GET '/{tagret}' | default.path: unknown placeholder {tagret}
          $LIFETIME | $GET '/${target}' | expected {target} without "$"
          $LIFETIME | $GET '/{target' | belongs to no placeholder
          $LIFETIME | $GET '{target}/a' | expected one "/" at the start
          $LIFETIME | $GET '//{target}' | expected one "/" at the start
          $LIFETIME | $GET '/a/../b' | without a fragment
          $LIFETIME | $GET '/a b' | expected percent-encoded text
          $LIFETIME | $GET '/a?t={token}' | {token} belongs in a header
          """)
  void refusesAnOperationWithItsCause(String contract, String operation, String message) {
    String entries =
        createEntries(contract, operation)
            .replace("$POST", POST)
            .replace("$GET", "method: GET, success: {statuses: [200]}, path:")
            .replace("$LIFETIME", LIFETIME)
            .replace("$LOOKUPS", LOOKUPS)
            .replace(
                "$LOOKUP",
                "lookup: {path: '/a/{key}', success: {statuses: [200]}, absent: {statuses: [404]}}");

    assertThatThrownBy(() -> fixture.configure(entries))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("line 1: providers.p", message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          method: POST | method: post | line 9: providers.p.operations: charge.method
          statuses: [201] | status: [201] | line 12: providers.p.operations: charge.success.status
          [201] | [201, 500] | line 12: providers.p.operations: charge.success.statuses[1]
          path: /b | body: json | line 8: providers.p.operations: charge.path: is required
          :1/api | :1/{account} | line 4: providers.p.url: invalid URL: it takes no placeholder
          """)
  void reportsTheLineOfANestedKey(String original, String replacement, String message) {
    String yaml =
        """
        providers:
          p:
            connector: rest
            url: http://127.0.0.1:1/api
            contract: {request_lifetime: 1m}
            operations:
              char: {method: PUT, path: /a, success: {statuses: [200]}}
              charge:
                method: POST
                path: /b
                success:
                  statuses: [201]
        """
            .replace(original, replacement);

    assertThatThrownBy(() -> ProviderConfiguration.parse(yaml, REGISTRY))
        .hasMessageStartingWith(message);
  }

  @Test
  void checksTheOperationsOfAnAccountAgainstTheContract() {
    assertThatThrownBy(
            () ->
                fixture.configure(createEntries("key_retention: 1h", POST + ", idempotent: true")))
        .hasMessageContaining("`idempotent: true` requires request_lifetime");
    fixture.configure(createEntries("key_retention: 1h, " + LIFETIME, POST + ", idempotent: true"));

    assertThatThrownBy(
            () ->
                ProviderConfiguration.parseAccount(
                    fixture.provider, "operations: {a: {" + POST + "}}", REGISTRY))
        .hasMessageContaining("operations.a: key_retention requires");
  }

  @Test
  void exportsWhatItParsesAgain() {
    fixture.configure(
        createEntries(
                LIFETIME + ", repeatable: true",
                "method: POST, path: '/{target}', success: {pointer: /a, values: ['yes', '010', 1.50, true, null]}")
            + ", headers: {A: '{token}', B: '2024-01-01'}, credentials: {url: $URL, token: 'env:A', cache_ttl: 1m}");

    String yaml = ProviderEntries.exportProviders(List.of(fixture.provider), REGISTRY);

    List<ProviderDefinition> parsed = ProviderConfiguration.parse(yaml, REGISTRY);
    assertThat(parsed).containsExactly(fixture.provider);
    assertThat(yaml).contains("method: POST", "repeatable: true", "cache_ttl: 1m");
  }

  @Test
  void refusesNestedValuesThatNoRequestSendsUnlessAnEarlierReleaseDroppedThem() {
    configure("method: DELETE, path: '/items/{payload.items.0.id}', success: {statuses: [200]}");
    fixture.setPayload("{\"items\":[{\"id\":\"a\",\"dry_run\":true,\"n\":null},{\"id\":\"b\"}]}");
    fixture.server.addResponse(200, "");

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("INVALID");
    assertThat(evidence.getMessage()).contains("the fields [items.0.dry_run, items.1]");
    fixture.checksNestedFields = false;
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("APPLIED");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /id | {"id":"a"}             | false | "a"
          /id | {"id":"a","score":NaN} | true  | ''
          /id | {"other":"a"}          | true  | {"other":"a"}
          /id | Warning {"id":"a"}     | true  | ''
          ''  | [1,2,NaN]              | true  | ''
          ''  | {"score":NaN}          | true  | ''
          ''  | {"a":1} {"a":2}        | false | "{\\"a\\":1} {\\"a\\":2}"
          ''  | [OK] sent              | false | "[OK] sent"
          """)
  void marksAResultThatIsNotTheDeclaredOne(
      String pointer, String body, boolean isAbridged, String result) {
    configure(POST + (pointer.isEmpty() ? "" : ", result: " + pointer));

    Evidence evidence = fixture.runCall(CALL_KIND_SEND, 200, body);

    assertThat(getKindName(evidence)).isEqualTo("APPLIED");
    assertThat(evidence.getResultAbridged()).isEqualTo(isAbridged);
    assertThat(evidence.getResultJson().toStringUtf8()).isEqualTo(result);
  }

  @Test
  void arrayThatTheConnectionCutsOffProvesNothing() {
    configure(POST);
    fixture.server.addAction(
        socket -> {
          socket
              .getOutputStream()
              .write("HTTP/1.1 200 OK\r\n\r\n[{\"id\":1},{\"id".getBytes(UTF_8));
          socket.close();
        });

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("UNKNOWN");
  }

  @ParameterizedTest
  @CsvSource({"{key}, 200, false", "{key}, 404, true", "{target}, 200, true"})
  void onlyA2xxForTheKeyIdentifiesTheRequest(String placeholder, int status, boolean reportsState) {
    fixture.configure(
        createEntries(
            LOOKUPS,
            POST
                + ", idempotency_key: {header: K}, lookup: {path: '/a/%s', success: {statuses: [200, 404]}, absent: {statuses: [204]}}"
                    .formatted(placeholder)));

    assertThat(fixture.runCall(CALL_KIND_LOOKUP, status, "{}").getReportsState())
        .isEqualTo(reportsState);
    assertThat(fixture.runCall(CALL_KIND_SEND, 200, "{}").getReportsState()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, {key}, true", "false, {target}, true", "false, {key}, false"})
  void warnsOfAStateReplyWithoutRequestLifetime(
      boolean isIdempotent, String placeholder, boolean expectsWarning) {
    fixture.configure(
        createEntries(
            "key_retention: 1h, " + LOOKUPS,
            POST
                + ", idempotent: %s, idempotency_key: {header: K}, lookup: {path: '/a/%s', success: {statuses: [200]}, absent: {statuses: [204]}}"
                    .formatted(isIdempotent, placeholder)));
    ProviderDefinition.Builder stored = fixture.provider.toBuilder();
    stored.getContractBuilder().clearRequestLifetimeMs();

    assertThat(RestConnector.findLongHoldWarning(fixture.provider)).isEmpty();
    assertThat(RestConnector.findLongHoldWarning(stored.build()).isPresent())
        .isEqualTo(expectsWarning);
  }

  @Test
  void successOfAnIdempotentOperationReportsOnlyAState() {
    fixture.configure(createEntries("key_retention: 1h, " + LIFETIME, POST + ", idempotent: true"));

    assertThat(fixture.runCall(CALL_KIND_SEND, 200, "{}").getReportsState()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          path: /a, idempotency_key: {header: k}, headers: {V: '2'} | ''
          path: /a, idempotency_key: {header: Other}                | they change the header K of its request
          path: /a, idempotency_key: {field: /key}                  | they change the body of its request
          path: /a, idempotency_key: {header: K}, headers: {A: '{key}'} | they change the header A of its request
          path: /a, idempotency_key: {header: K}, headers: {A: '{payload.a}'} | they change the header A of its request
          path: /a, idempotent: true                                | they change the header K of its request
          path: /b, idempotency_key: {header: K}                    | they change the method or the path of its request
          """)
  void repinRequiresTheSameRequest(String request, String conflict) {
    String contract = "key_retention: 1h, " + LIFETIME;
    fixture.configure(createEntries(contract, POST + ", idempotency_key: {header: K}"));
    ProviderDefinition pinned = fixture.provider;

    fixture.configure(
        createEntries(contract, "method: POST, success: {statuses: [201]}, " + request));

    assertThat(fixture.findRepinConflict(pinned)).isEqualTo(conflict);
  }

  @ParameterizedTest
  @CsvSource({
    "INV{payload.a}, INVOICE{payload.a}, true",
    "{target}{payload.a}, {payload.a}{target}, true",
    "INV{payload.a}, constant, true",
    "constant, INV{payload.a}, true",
    "INV{payload.a}, INV{payload.a}, false",
    "v1, v2, false"
  })
  void repinRejectsAChangedHeaderWithAPlaceholder(
      String pinnedValue, String currentValue, boolean expectsConflict) {
    String contract = "key_retention: 1h, " + LIFETIME;
    String operation = POST + ", idempotent: true, headers: {K: '%s'}";
    fixture.configure(createEntries(contract, operation.formatted(pinnedValue)));
    ProviderDefinition pinned = fixture.provider;

    fixture.configure(createEntries(contract, operation.formatted(currentValue)));

    assertThat(fixture.findRepinConflict(pinned))
        .isEqualTo(expectsConflict ? "they change the header K of its request" : "");
  }

  @Test
  void repinRequiresTheLookupOfThePinnedContract() {
    String lookup =
        ", lookup: {path: '/{target}', success: {statuses: [200]}, absent: {statuses: [204]}}";
    fixture.configure(createEntries(LOOKUPS, POST + lookup));
    ProviderDefinition pinned = fixture.provider;

    configure(POST);

    assertThat(fixture.findRepinConflict(pinned)).contains("lookup: the operation has none");
  }

  @ParameterizedTest
  @CsvSource({"500, 4000", "15, 60000", "1, 5000000"})
  void readsTheFieldsBesideLongArrays(int arrayCount, int numberCount) {
    configure(
        "method: POST, path: /a, success: {pointer: /ok, values: [true]}, result: /id,"
            + " declined: {pointer: /error/code, exists: true}");
    String array = "[" + "0.25,".repeat(numberCount) + "1]";
    String fields =
        IntStream.range(0, arrayCount)
            .mapToObj(index -> "\"a" + index + "\":" + array)
            .collect(Collectors.joining(","));

    Evidence evidence =
        fixture.runCall(
            CALL_KIND_SEND,
            200,
            "{\"data\":[{" + fields + "}],\"error\":null,\"ok\":true,\"id\":7}");

    assertThat(getKindName(evidence)).isEqualTo("APPLIED");
    assertThat(evidence.getResultJson().toStringUtf8()).isEqualTo("7");
  }

  @ParameterizedTest
  @CsvSource({"/a/text, false", "/a/ids, true", "/a, true"})
  void abridgesOnlyAResultThatWasCut(String pointer, boolean isAbridged) {
    configure(POST + ", result: " + pointer);
    String body =
        "{\"a\":{\"text\":[\"%s\"],\"ids\":[%s1]}}"
            .formatted("x".repeat(100_000), "1234567890,".repeat(150_000));

    assertThat(fixture.runCall(CALL_KIND_SEND, 200, body).getResultAbridged())
        .isEqualTo(isAbridged);
  }

  @Test
  void valueThatPruningMayHaveDroppedProvesNothing() {
    configure(POST + ", declined: {pointer: /rows/150000/ok, values: [false]}");
    String body = "{\"rows\":[" + "{\"ok\":true},".repeat(150_000) + "{\"ok\":false}]}";

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, body))).isEqualTo("UNKNOWN");
  }

  @ParameterizedTest
  @CsvSource({"false, PENDING", "true, UNKNOWN"})
  void pageIsOnlyADoubtIfTheProviderNeverQueues(boolean neverQueues, String kind) {
    String lookup =
        ", lookup: {path: '/{target}', success: {statuses: [200]}, absent: {statuses: [204]}}";
    fixture.configure(createEntries(LOOKUPS, POST + lookup) + ", never_queues: " + neverQueues);

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 203, "<html>"))).isEqualTo(kind);
  }

  @ParameterizedTest
  @CsvSource({"{}, REFUSAL_SCOPE_TARGET", "<html>, REFUSAL_SCOPE_ACCOUNT"})
  void unmatchedDocumentPausesItsTargetFirst(String body, RefusalScope scope) {
    configure(POST);

    Evidence evidence = fixture.runCall(CALL_KIND_SEND, 203, body);

    assertThat(evidence.getScope()).isEqualTo(scope);
    assertThat(evidence.getScopeUnknown()).isEqualTo(body.equals("{}"));
  }

  @Test
  void unreadableBodyLeavesOnlyTheWeakerOfTwoDenials() {
    fixture.configure(
        createEntries(
            LOOKUPS + ", key_retention: 1h",
            POST
                + ", idempotency_key: {header: K}, declined: {statuses: [402], final_for_key: true},"
                + " invalid: {pointer: /bad, exists: true}, lookup: {path: '/{key}', success: {statuses: [200]},"
                + " absent: {statuses: [404]}, declined: {pointer: /ok, values: [false]}}"));

    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 404, "Not Found")))
        .isEqualTo("ABSENT");
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 402, "{\"bad\":NaN}")))
        .isEqualTo("UNKNOWN");
  }

  private void configure(String operation) {
    fixture.configure(createEntries(LIFETIME, operation));
  }

  private static String createEntries(String contract, String operation) {
    return "connector: rest, url: $URL/api, contract: {%s}, operations: {default: {%s}}"
        .formatted(contract, operation);
  }
}
