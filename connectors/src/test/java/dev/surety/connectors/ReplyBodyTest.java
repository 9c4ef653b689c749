package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A 200 whose body is compressed, cut off, in another charset, or too large. */
class ReplyBodyTest {
  private static final String DECLINE = "{\"message\":\"no funds\",\"state\":\"declined\"}";
  private static final String JSON_TYPE = "Content-Type: application/json";

  private static final String PROTOCOL_PROVIDER =
      "connector: http, success: protocol, url: '$URL', contract: {key_retention: 1h}";

  @AutoClose private GatewayFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new GatewayFixture(ConnectorRegistry.load(List.of()));
    fixture.configure(
        "connector: http, success: {statuses: [200, 201, 204]}, url: '$URL', call_timeout: 50s, contract: {key_retention: 1h}");
  }

  @Test
  void readsACompressedBodyOrNothing() throws IOException {
    byte[] body = compressText(DECLINE);
    String gzip = "Content-Encoding: gzip";

    assertThat(getKindName(sendForReply(gzip, body))).isEqualTo("DECLINED");
    assertThat(fixture.getLastRequest().headers()).containsEntry("Accept-Encoding", "identity");
    assertThat(getKindName(sendForReply("Content-Encoding: br", body))).isEqualTo("UNKNOWN");
    assertThat(getKindName(sendForReply(gzip, Arrays.copyOf(body, 20)))).isEqualTo("UNKNOWN");
    assertThat(getKindName(sendForReply(gzip, compressText(" ".repeat(9 << 20) + DECLINE))))
        .isEqualTo("UNKNOWN");
  }

  @ParameterizedTest
  @CsvSource({
    "application/json, ''",
    "application/json, '{\"state\":\"applied\"'",
    "text/plain, ' {\"sta'",
    "application/json, OK"
  })
  void takesNoPartOfADocumentForASuccess(String type, String body) {
    fixture.configure(PROTOCOL_PROVIDER);

    assertThat(getKindName(sendForReply("Content-Type: " + type, body.getBytes(UTF_8))))
        .isEqualTo("UNKNOWN");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"message":"no      | UNKNOWN
          {"a":{"b":1}        | UNKNOWN
          {"a":1,             | UNKNOWN
          {"a":tr             | UNKNOWN
          {'ok': True}        | APPLIED
          OK                  | APPLIED
          ``                  | APPLIED
          """)
  void takesAListedStatusForASuccessUnlessTheConnectionClosedWithinAnObject(
      String body, String expectedKind) {
    assertThat(getKindName(sendForReply(JSON_TYPE, body.getBytes(UTF_8)))).isEqualTo(expectedKind);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "x-UTF-16LE-BOM", "UTF-16LE", "UTF-32", "x-UTF-32LE-BOM"})
  void readsAWideCharset(String charset) throws IOException {
    assertThat(getKindName(sendForReply(JSON_TYPE, DECLINE.getBytes(charset))))
        .isEqualTo("DECLINED");
  }

  @Test
  void recordsAResultAsSentOrMarksItAsAbridged() {
    String result = "{\"id\":1,\"name\":\"Müller\"}";
    String latin = JSON_TYPE + "; charset=iso-8859-1";

    for (byte[] body : List.of(result.getBytes(ISO_8859_1), result.getBytes(UTF_8))) {
      assertThat(sendForReply(latin, body).getResultJson().toStringUtf8()).isEqualTo(result);
    }
    Evidence unlabelled = sendForReply(JSON_TYPE, result.getBytes(ISO_8859_1));
    assertThat(unlabelled.getResultJson().toStringUtf8()).isEqualTo("{\"id\":1}");
    assertThat(unlabelled.getResultAbridged()).isTrue();
  }

  @Test
  void takesNoOversizedDeclineForASuccess() {
    String body = "{\"a\":\"" + "x".repeat(9 << 20) + "\",\"state\":\"declined\"}";

    assertThat(getKindName(sendForReply(JSON_TYPE, ("\uFEFF" + body).getBytes(UTF_8))))
        .isEqualTo("DECLINED");
    assertThat(getKindName(sendForReply(JSON_TYPE, body.getBytes(UTF_16)))).isEqualTo("UNKNOWN");
  }

  @Test
  void boundsTheTreeOfALargeReplyAndKeepsItsStateAndId() {
    String rows = "[" + "{\"id\":1},".repeat(200_000) + "{}]";
    String body = "{\"result\":{\"rows\":" + rows + ",\"id\":7},\"state\":\"%s\"}";

    Evidence applied = fixture.runCall(CALL_KIND_SEND, 200, body.formatted("applied"));

    assertThat(applied.getResultJson().toStringUtf8()).isEqualTo("{\"id\":7}");
    assertThat(applied.getResultAbridged()).isTrue();
    assertThat(fixture.runCall(CALL_KIND_LOOKUP, 200, body.formatted("absent")).getMessage())
        .contains("cannot prove an absence");
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "[" + rows))).isEqualTo("UNKNOWN");
  }

  @Test
  void buildsNoUnboundedTreeAfterAnOverlongName() {
    String body =
        "{\"%s\":[%s1],\"state\":\"applied\"}".formatted("x".repeat(60_000), "1,".repeat(600_000));

    assertThat(fixture.runCall(CALL_KIND_SEND, 200, body).getMessage()).contains("cannot read");
  }

  @Test
  void keepsAResultOfExactlyTheLimitWhole() {
    String text = '"' + "x".repeat(Limits.MAX_RESULT_BYTES - 2) + '"';
    String numbers = "[" + "1,".repeat(Limits.MAX_RESULT_BYTES / 2 - 2) + "10]";

    for (String result : List.of(text, numbers)) {
      Evidence evidence =
          fixture.runCall(CALL_KIND_SEND, 200, "{\"state\":\"applied\",\"result\":" + result + "}");

      assertThat(evidence.getResultAbridged()).isFalse();
      assertThat(evidence.getResultJson().size()).isEqualTo(Limits.MAX_RESULT_BYTES);
      assertThat(evidence.getResultJson().toStringUtf8().equals(result)).isTrue();
    }
  }

  @Test
  void recordsABodyThatIsNoJsonAsAString() {
    assertThat(fixture.runCall(CALL_KIND_SEND, 200, "{id=1}").getResultJson().toStringUtf8())
        .isEqualTo("\"{id=1}\"");
    Evidence empty = fixture.runCall(CALL_KIND_SEND, 200, "");
    assertThat(empty.getResultJson()).isEmpty();
    assertThat(empty.getResultAbridged()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"%s, 1048575", "%s, 9000000", "'{\"text\":\"%s\"}', 1048566", "'\"%s\"', 9000000"})
  void marksEveryResultThatIsTooLargeAsAbridged(String format, int length) {
    Evidence evidence = fixture.runCall(CALL_KIND_SEND, 200, format.formatted("x".repeat(length)));

    assertThat(getKindName(evidence)).isEqualTo("APPLIED");
    assertThat(evidence.getResultAbridged()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"rate":NaN}
          {'ok': True}
          7f3a-11ee
          OK, thanks
          {"rate":NaN,"sta
          {"rate":{"a":1}
          {'state': 'declined'}
          {"state":"applied","a":NaN}
          {"a":NaN,"b":{"state":"CA"}}
          {"a":NaN,"state":"declined"}
          {"state":"applied","state":"declined"}
          {"a":NaN} {"state":"declined"}
          {'a': True, 'state': 'failed'}
          <script>f({state: 1})</script>
          <b>Warning</b>{"state":"bounced"}
          <pre>{"state":"declined"}</pre>
          <pre>{'state': 'declined'}</pre>
          <b>Warning</b>{"state":"rejected"}<!-- 12 ms -->
          <script>f()</script>{"state":"bounced"}<script></script>
          <script>f({"state":"declined"})</script>
          <p x-data="{state: 1}">Thanks</p>
          <b>Warning</b>: bad <script> tag<br />{"state":"rejected"}<!-- 1 -->
          <b>Notice</b>: array<int {"state":"rejected","message":"x>1"}<!-- 1 -->
          <b>Notice</b>: array<int {"state":"rejected"}>
          <p>payment: 17, state: denied</p>
          <response>id: 17, state: KO</response>
          <p>Order 7, state: Rejected</p>
          <p>Order 7, state: "bounced"</p>
          <p>Order 7, 'state': bounced</p>
          <pre>{id: 1, state: bounced}</pre>
          <pre>{a: "}", <b>id</b>: 1, state: bounced</pre>
          <pre>&#123;id: 1, state: bounced&#125;</pre>
          id: 1, state: bounced
          {"state":"ok","a":NaN}
          {"state":"bounced","a":NaN}
          {"state":"ok","a":NaN,"state":"failed"}
          {"state":"APPLIED"}
          {"state":""}
          {"state":"unblocked"}
          {"state":"failover_complete"}
          {"state":"paymentFailed"}
          """)
  void takesNoBodyButAProtocolDocumentForASuccess(String body) {
    fixture.configure(PROTOCOL_PROVIDER);
    String headers = JSON_TYPE + "\r\nContent-Encoding: binary\r\nContent-Length: " + body.length();

    assertThat(getKindName(sendForReply(headers, body.getBytes(UTF_8)))).isEqualTo("UNKNOWN");
  }

  @Test
  void takesTextInBracketsForAWholeResult() {
    Evidence evidence = sendForReply("Content-Type: text/plain", "[OK] sent".getBytes(UTF_8));

    assertThat(getKindName(evidence)).isEqualTo("APPLIED");
    assertThat(evidence.getResultAbridged()).isFalse();
  }

  @Test
  void redactsOnlyTheStartOfALongMessageAndKeepsNoPartOfASecret() {
    String secret = "s3cret".repeat(1_000);
    String message = secret.repeat(100) + "tail";

    assertThat(
            EvidenceMessages.createEvidence(
                    EvidenceKind.EVIDENCE_KIND_UNKNOWN, message, new Redactor(List.of(secret)))
                .getMessage())
        .doesNotContain("s3", "tail");
  }

  @Test
  void keepsEmojiAndUnpairedSurrogatesWithinTheLimit() throws IOException {
    String text = "\uD83D\uDE00".repeat(100_000);

    Evidence evidence =
        fixture.runCall(CALL_KIND_SEND, 200, "[\"" + text + "\",\"\\ud83da\\ude00\\ud83d\"]");

    assertThat(new ObjectMapper().readValue(evidence.getResultJson().toByteArray(), String[].class))
        .containsExactly(text, "\uD83Da\uDE00\uD83D");
  }

  @Test
  void takesNoUnreadableDeclineForASuccess() {
    assertThat(
            getKindName(
                fixture.runCall(CALL_KIND_SEND, 200, "{\"state\": \"declined\",\"a\":NaN}")))
        .isEqualTo("UNKNOWN");
  }

  /** The end of the connection delimits {@code body}. */
  private Evidence sendForReply(String header, byte[] body) {
    fixture.server.addAction(
        socket -> {
          String head = "HTTP/1.1 200 OK\r\nConnection: close\r\n" + header + "\r\n\r\n";
          socket.getOutputStream().write(head.getBytes(UTF_8));
          socket.getOutputStream().write(body);
          socket.close();
        });
    return fixture.runCall(CALL_KIND_SEND);
  }

  private static byte[] compressText(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
