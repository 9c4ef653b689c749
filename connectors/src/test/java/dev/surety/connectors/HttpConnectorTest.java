package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.KEY;
import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_ABORT;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.WebhookVerificationException;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import java.io.IOException;
import java.net.http.HttpHeaders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpConnectorTest {
  private static final String PROVIDER =
      "connector: http, success: protocol, url: '$URL/effects',"
          + " contract: {key_retention: 1h, not_applied_statuses: [503]}";

  @TempDir Path directory;
  @AutoClose private GatewayFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new GatewayFixture(ConnectorRegistry.load(List.of()));
    fixture.configure(PROVIDER);
  }

  @Test
  void writesTheDocumentedRequests() {
    fixture.stream = "pro\"ject/é\n";
    fixture.notAfterMs = OptionalLong.of(1234);
    fixture.setPayload("{\"n\": 1.10}");
    fixture.runCall(CALL_KIND_SEND, 200, "");
    assertThat(fixture.getLastRequest().body())
        .isEqualTo("{\"stream\":\"pro\\\"ject/é\\n\",\"target\":\"t\",\"payload\":{\"n\": 1.10}}");
    assertThat(fixture.getLastRequest().headers())
        .containsEntry("Idempotency-Key", '"' + KEY + '"')
        .containsEntry("Surety-Not-After", "1234")
        .doesNotContainKeys("webhook-signature", "authorization");

    fixture.runCall(CALL_KIND_LOOKUP, 200, "");
    fixture.runCall(CALL_KIND_ABORT, 200, "");
    assertThat(fixture.server.requests)
        .extracting(ScriptedServer.Request::line)
        .containsExactly(
            "POST /effects HTTP/1.1",
            "GET /effects/" + KEY + " HTTP/1.1",
            "POST /effects/" + KEY + "/abort HTTP/1.1");
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      SEND, 200, applied, APPLIED
      SEND, 201, applied, APPLIED
      SEND, 200, , UNKNOWN
      SEND, 201, , UNKNOWN
      SEND, 202, , UNKNOWN
      SEND, 204, , UNKNOWN
      SEND, 202, pending, PENDING
      SEND, 200, declined, DECLINED
      SEND, 201, aborted, ABORTED
      SEND, 200, pending, PENDING
      SEND, 200, absent, UNKNOWN
      SEND, 200, DECLINED, UNKNOWN
      SEND, 200, declined", UNKNOWN
      SEND, 200, open, UNKNOWN
      SEND, 200, failed, UNKNOWN
      SEND, 200, bounced, UNKNOWN
      SEND, 200, Succeeded, UNKNOWN
      SEND, 201, PAYMENT_REJECTED, UNKNOWN
      SEND, 200, processing, UNKNOWN
      SEND, 206, , UNKNOWN
      SEND, 301, , MISCONFIGURED
      SEND, 302, , UNKNOWN
      SEND, 303, , UNKNOWN
      SEND, 308, , MISCONFIGURED
      SEND, 400, , REFUSED
      SEND, 400, applied, UNKNOWN
      SEND, 401, , MISCONFIGURED
      SEND, 402, , REFUSED
      SEND, 402, declined, DECLINED
      SEND, 403, , MISCONFIGURED
      SEND, 403, declined, DECLINED
      SEND, 404, , MISCONFIGURED
      SEND, 405, , MISCONFIGURED
      SEND, 407, , MISCONFIGURED
      SEND, 408, , UNKNOWN
      SEND, 408, absent, NOT_APPLIED
      SEND, 409, , UNKNOWN
      SEND, 409, applied, APPLIED
      SEND, 409, aborted, ABORTED
      SEND, 421, , MISCONFIGURED
      SEND, 422, , REFUSED
      SEND, 422, invalid, INVALID
      SEND, 429, , THROTTLED
      SEND, 499, , UNKNOWN
      SEND, 500, declined, UNKNOWN
      SEND, 503, , NOT_APPLIED
      SEND, 503, pending, UNKNOWN
      LOOKUP, 200, applied, APPLIED
      LOOKUP, 200, pending, PENDING
      LOOKUP, 200, declined, DECLINED
      LOOKUP, 200, aborted, ABORTED
      LOOKUP, 200, absent, ABSENT
      LOOKUP, 200, , UNKNOWN
      LOOKUP, 402, , UNKNOWN
      LOOKUP, 404, absent, MISCONFIGURED
      LOOKUP, 429, , THROTTLED
      ABORT, 200, aborted, ABORTED
      ABORT, 200, applied, APPLIED
      ABORT, 200, declined, DECLINED
      ABORT, 200, absent, UNKNOWN
      ABORT, 204, , UNKNOWN
      """)
  void readsTheDocumentedResponses(String call, int status, String state, String expectedKind) {
    String body = state == null ? "" : "{\"state\":\"" + state + "\"}";

    assertThat(getKindName(fixture.runCall(CallKind.valueOf("CALL_KIND_" + call), status, body)))
        .isEqualTo(expectedKind);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          protocol                          | 200 | {"ok":false}                   | UNKNOWN
          protocol                          | 200 | {"status":"failed"}            | UNKNOWN
          protocol                          | 200 | <html>Sign in</html>           | UNKNOWN
          protocol                          | 200 | {"state":"applied","a":NaN}    | UNKNOWN
          {statuses: [200, 202]}            | 202 | ``                             | APPLIED
          {statuses: [200, 202]}            | 204 | ``                             | UNKNOWN
          {statuses: [200]}                 | 202 | ``                             | UNKNOWN
          {statuses: [207]}                 | 207 | []                             | APPLIED
          {statuses: [200]}                 | 200 | <p>Shipped, state: Ohio</p>    | APPLIED
          {statuses: [200]}                 | 200 | {"state":"CA"}                 | APPLIED
          {statuses: [200]}                 | 201 | {"state":"applied"}            | APPLIED
          {statuses: [200]}                 | 200 | {"state":"pending"}            | PENDING
          {statuses: [200]}                 | 200 | {"state":"declined"}           | DECLINED
          {statuses: [200]}                 | 200 | {"state":"aborted"}            | ABORTED
          {statuses: [200]}                 | 200 | {"state":"invalid"}            | INVALID
          {statuses: [200]}                 | 200 | {"state":"absent"}             | UNKNOWN
          {pointer: /ok, values: [true]}    | 200 | {"ok":true}                    | APPLIED
          {pointer: /ok, values: [true]}    | 200 | {"ok":false}                   | UNKNOWN
          {pointer: /ok, values: [true]}    | 200 | {"ok":"true"}                  | UNKNOWN
          {pointer: /ok, values: [true]}    | 200 | {"ok":true,"ok":false}         | UNKNOWN
          {pointer: /ok, values: [true]}    | 200 | {}                             | UNKNOWN
          {pointer: /ok, values: [true]}    | 200 | <html>Sign in</html>           | UNKNOWN
          {pointer: /ok, values: [true]}    | 500 | {"ok":true}                    | UNKNOWN
          {pointer: /ok, values: [true]}    | 400 | {"ok":true}                    | REFUSED
          {pointer: /ok, values: [true]}    | 200 | {"state":"applied"}            | APPLIED
          {pointer: /ok, values: [true]}    | 200 | {"ok":false,"state":"applied"} | UNKNOWN
          {pointer: /ok, values: [true]}    | 200 | {"ok":true,"state":"declined"} | UNKNOWN
          {pointer: /ok, values: [true]}    | 200 | {"ok":false,"state":"invalid"} | INVALID
          {pointer: /ok, values: ['true']}  | 200 | {"ok":"true"}                  | APPLIED
          {pointer: /ok, values: ['yes']}   | 200 | {"ok":"yes"}                   | APPLIED
          {pointer: /a/0, values: [0, 1]}   | 200 | {"a":[1.0]}                    | APPLIED
          {pointer: /error, values: [null]} | 200 | {"error":null}                 | APPLIED
          {pointer: /error, values: [null]} | 200 | {}                             | UNKNOWN
          {pointer: /state, values: [sent]} | 200 | {"state":"sent"}               | APPLIED
          {pointer: /state, values: [sent]} | 200 | {"state":"SENT"}               | UNKNOWN
          {pointer: /state, values: [sent]} | 200 | {"state":"declined"}           | DECLINED
          """)
  void takesOnlyTheDeclaredReplyForASuccess(
      String success, int status, String body, String expectedKind) {
    fixture.configure(PROVIDER.replace("protocol", success));

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, status, body))).isEqualTo(expectedKind);
  }

  @Test
  void makesNoCallForAStoredProviderWithoutSuccessAndNamesTheRemedy() {
    fixture.provider = ReplyDeclarations.removeDeclarations(fixture.provider);

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("MISCONFIGURED");
    assertThat(evidence.getMessage()).contains("success: protocol", "statuses:", "pointer:");
    assertThat(fixture.readCredentialFingerprint())
        .isEqualTo(ProviderGateway.UNREADABLE_CREDENTIALS);
    assertThat(fixture.server.requests).isEmpty();
  }

  @Test
  void makesNoLookupForAStoredProviderWithoutItsRetention() {
    var provider = fixture.provider.toBuilder();
    provider.getContractBuilder().setLookupLagMs(0);
    fixture.provider = provider.build();

    assertThat(fixture.runCall(CALL_KIND_LOOKUP).getMessage()).startsWith("lookup_retention:");
    assertThat(fixture.server.requests).isEmpty();
  }

  @Test
  void takesOnlyAMissingSuccessFromTheFileOfItsNode() throws IOException {
    fixture.configure(PROVIDER.replace("protocol", "{statuses: [202]}"));
    try (var node =
        new GatewayFixture(
            ConnectorRegistry.load(List.of()), KillTimer.NONE, List.of(fixture.provider))) {
      node.configure(PROVIDER);
      assertThat(getKindName(node.runCall(CALL_KIND_SEND, 202, ""))).isEqualTo("UNKNOWN");

      node.provider = ReplyDeclarations.removeDeclarations(node.provider);
      assertThat(getKindName(node.runCall(CALL_KIND_SEND, 202, ""))).isEqualTo("APPLIED");
    }
    assertThat(fixture.server.requests).as("requests to the url of the file").isEmpty();
  }

  @Test
  void usesTheSuccessOfTheAccount() {
    fixture.configure(PROVIDER + ", accounts: {a: {success: {statuses: [202]}}, b: {}}");

    fixture.request.setAccount("a");
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 202, ""))).isEqualTo("APPLIED");
    fixture.request.setAccount("b");
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 202, ""))).isEqualTo("UNKNOWN");
  }

  @Test
  void makesNoCallForAnAccountWhoseAppliedStatesNoSuccessHasReplaced() {
    fixture.configure(PROVIDER.replace("protocol", "{statuses: [200]}"));
    var account = AccountDefinition.newBuilder().putSettings("applied_states", "sent");
    fixture.provider = fixture.provider.toBuilder().putAccounts("a", account.build()).build();
    fixture.request.setAccount("a");

    Evidence evidence = fixture.runCall(CALL_KIND_SEND, 200, "{\"state\":\"bounced\"}");

    assertThat(getKindName(evidence)).isEqualTo("MISCONFIGURED");
    assertThat(evidence.getMessage()).contains("account \"a\"", "set-account");
    assertThat(fixture.server.requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{statuses: [200]}", "{pointer: /id, values: [7]}"})
  void recordsAMatchingBodyWithAnAppliedStateAndNoResult(String success) {
    fixture.configure(PROVIDER.replace("protocol", success));
    String body = "{\"state\":\"applied\",\"id\":7}";

    assertThat(fixture.runCall(CALL_KIND_SEND, 200, body).getResultJson().toStringUtf8())
        .isEqualTo(body);
  }

  /** An inconclusive reply would make the runtime abort work that may still run. */
  @ParameterizedTest
  @CsvSource({
    "lookup_lag: 0s, 200, failed",
    "lookup_lag: 0s, 200, ",
    "abort: true, 200, warmup",
    "abort: true, 200, succeeded",
    "abort: true, 202, "
  })
  void readsAnyOtherSuccessStatusAsPendingIfTheProviderCanBeAsked(
      String promise, int status, String state) {
    fixture.configure(
        PROVIDER.replace("not_applied_statuses: [503]", "lookup_retention: 1d, " + promise));
    String body = state == null ? "{}" : "{\"state\":\"" + state + "\"}";

    Evidence evidence = fixture.runCall(CALL_KIND_SEND, status, body);

    assertThat(getKindName(evidence)).isEqualTo("PENDING");
    assertThat(evidence.getAcknowledged()).isTrue();
    assertThat(evidence.getMisconfigured()).isFalse();
  }

  @Test
  void takesNoBareAcceptanceForAFinishedEffect() {
    Evidence evidence = fixture.runCall(CALL_KIND_SEND, 202, "");

    assertThat(getKindName(evidence)).isEqualTo("UNKNOWN");
    assertThat(evidence.getMisconfigured()).isTrue();
    assertThat(evidence.getMessage()).contains("success", "HTTP 202");
  }

  @ParameterizedTest
  @CsvSource({"200, true", "500, false"})
  void marksAnUnknownReplyToASendAsAcknowledgedOnlyForASuccessStatus(int status, boolean expected) {
    Evidence evidence = fixture.runCall(CALL_KIND_SEND, status, "{\"state\":\"queued\"}");

    assertThat(getKindName(evidence)).isEqualTo("UNKNOWN");
    assertThat(evidence.getAcknowledged()).isEqualTo(expected);
  }

  @Test
  void readsAPendingReplyToAnAbortIfNoLookupCanReportIt() {
    fixture.configure(PROVIDER.replace("not_applied_statuses: [503]", "abort: true"));

    assertThat(getKindName(fixture.runCall(CALL_KIND_ABORT, 200, "{\"state\":\"pending\"}")))
        .isEqualTo("PENDING");
  }

  @Test
  void ignoresAnAbsenceThatACacheReports() {
    assertThat(
            getKindName(
                fixture.runCall(CALL_KIND_LOOKUP, 200, "{\"state\":\"absent\"}", "Age: 30")))
        .isEqualTo("UNKNOWN");
  }

  @Test
  void readsTheSameResultFromASendAndALookup() {
    String body = "{\"state\":\"applied\",\"now_ms\":42,\"result\":{\"id\":7}}";

    Evidence lookup = fixture.runCall(CALL_KIND_LOOKUP, 200, body);

    assertThat(lookup.getProviderTimeMs()).isEqualTo(42);
    assertThat(lookup.getResultJson().toStringUtf8()).isEqualTo("{\"id\":7}");
    assertThat(fixture.runCall(CALL_KIND_SEND, 201, body).getResultJson())
        .isEqualTo(lookup.getResultJson());
  }

  @ParameterizedTest
  @ValueSource(strings = {"CALL_KIND_SEND", "CALL_KIND_LOOKUP", "CALL_KIND_ABORT"})
  void signsForTheOfficialVerifier(CallKind kind) throws Exception {
    String secret =
        "whsec_"
            + Base64.getEncoder()
                .encodeToString("a 32-byte secret for this test!!".getBytes(UTF_8));
    fixture.configure(
        PROVIDER
            + ", secret: 'file:"
            + Files.writeString(directory.resolve("secret"), secret)
            + "'");
    fixture.setPayload("\"żółć 🙂\"");
    fixture.runCall(kind, 200, "");
    String body = fixture.getLastRequest().body();
    Map<String, List<String>> values = new HashMap<>();
    fixture.getLastRequest().headers().forEach((name, value) -> values.put(name, List.of(value)));
    HttpHeaders headers = HttpHeaders.of(values, (name, value) -> true);

    new Webhook(secret).verify(body, headers);

    String messageId = headers.firstValue("webhook-id").orElseThrow();
    fixture.runCall(kind, 200, "");
    assertThat(
            new HashSet<>(
                List.of(KEY, messageId, fixture.getLastRequest().headers().get("webhook-id"))))
        .hasSize(kind == CALL_KIND_SEND ? 1 : 3)
        .allMatch(id -> id.startsWith(KEY) && !id.contains("."));
    assertThatThrownBy(() -> new Webhook(secret).verify(body + ' ', headers))
        .isInstanceOf(WebhookVerificationException.class);
  }
}
