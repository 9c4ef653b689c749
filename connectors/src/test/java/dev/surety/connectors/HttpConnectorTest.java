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
import org.junitpioneer.jupiter.ExpectedToFail;

class HttpConnectorTest {
  private static final String ABORTING_PROVIDER =
      "connector: http, url: '$URL', contract: {key_retention: 1h, abort: true}";
  private static final String PROVIDER =
      "connector: http, url: '$URL/effects', contract: {key_retention: 1h, not_applied_statuses: [503]}";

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
      SEND, 200, , APPLIED
      SEND, 201, , APPLIED
      SEND, 204, , APPLIED
      SEND, 202, , APPLIED
      SEND, 202, pending, PENDING
      SEND, 200, declined, DECLINED
      SEND, 201, aborted, ABORTED
      SEND, 200, pending, PENDING
      SEND, 200, absent, UNKNOWN
      SEND, 200, DECLINED, UNKNOWN
      SEND, 200, declined", UNKNOWN
      SEND, 200, open, APPLIED
      SEND, 200, failed, UNKNOWN
      SEND, 200, bounced, UNKNOWN
      SEND, 200, Succeeded, APPLIED
      SEND, 200, no_change, APPLIED
      SEND, 200, not_modified, APPLIED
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
  @CsvSource({
    "lookup_lag: 0s, 200, failed, INCONCLUSIVE",
    "abort: true, 200, failed, INCONCLUSIVE",
    "abort: true, 200, CA, INCONCLUSIVE",
    "abort: true, 200, queued, UNKNOWN",
    "abort: true, 200, transcoding, UNKNOWN",
    "abort: true, 200, Wyoming, UNKNOWN",
    "abort: true, 200, pending, PENDING",
    "abort: true, 202, CA, PENDING",
    "abort: true, 200, succeeded, APPLIED",
    "lookup_lag: 0s, 200, bounced, INCONCLUSIVE",
    "abort: true, 200, bounced, INCONCLUSIVE",
    "abort: true, 202, , PENDING",
    "lookup_lag: 0s, 200, , APPLIED"
  })
  void asksAProviderThatCanTellInsteadOfGuessing(
      String promise, int status, String state, String expectedKind) {
    fixture.configure(
        "connector: http, url: '$URL', contract: {key_retention: 1h, " + promise + "}");
    String body = state == null ? "{}" : "{\"state\":\"" + state + "\"}";

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, status, body))).isEqualTo(expectedKind);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"name":"failed"} |        | UNKNOWN
          ["failed"]        |        | UNKNOWN
          false             |        | UNKNOWN
          3                 |        | UNKNOWN
          "not_sent"        |        | UNKNOWN
          "abgelehnt"       |        | UNKNOWN
          "CA"              |        | UNKNOWN
          null              |        | APPLIED
          "sent"            |        | APPLIED
          "sent"            | open   | UNKNOWN
          "absent"          | *      | UNKNOWN
          "DECLINED"        | *      | UNKNOWN
          "CA"              | TX, ca | APPLIED
          3                 | 3      | APPLIED
          {"name":"Ohio"}   | *      | APPLIED
          """)
  void takesOnlyAKnownStateForASuccess(String state, String appliedStates, String expectedKind) {
    if (appliedStates != null) {
      fixture.configure(PROVIDER + ", applied_states: '" + appliedStates + "'");
    }

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{\"state\":" + state + '}')))
        .isEqualTo(expectedKind);
  }

  @ParameterizedTest
  @CsvSource({"warmup, UNKNOWN", "settled, UNKNOWN", "error, UNKNOWN", "live, APPLIED"})
  void asksForNoAbortIfAppliedStatesIsSet(String state, String expectedKind) {
    fixture.configure(ABORTING_PROVIDER + ", applied_states: live");

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{\"state\":\"" + state + "\"}")))
        .isEqualTo(expectedKind);
  }

  @Test
  @ExpectedToFail(
      value = "Without applied_states, this reply looks like a result with its own state field",
      withExceptions = AssertionError.class)
  void asksForNoAbortOfRunningWorkWithAnUnusualState() {
    fixture.configure(ABORTING_PROVIDER);

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{\"state\":\"warmup\"}")))
        .isEqualTo("UNKNOWN");
  }

  @Test
  @ExpectedToFail(
      value = "A provider without a lookup or an abort is taken to have finished what it accepts",
      withExceptions = AssertionError.class)
  void takesNoBareAcceptanceForAFinishedEffect() {
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 202, ""))).isNotEqualTo("APPLIED");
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
    fixture.configure(ABORTING_PROVIDER);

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
