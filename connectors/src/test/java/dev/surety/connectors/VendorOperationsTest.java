package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.KEY;
import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.RefusalScope.REFUSAL_SCOPE_CALL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.standardwebhooks.Webhook;
import dev.surety.connectors.vendor.StripeChargeConnector;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.RefusalScope;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Contract;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests, proofs and codes of the vendors' further operations. JSON here uses single quotes. */
class VendorOperationsTest {
  private static final String POD_NAME = "surety-" + "a".repeat(40);

  @TempDir Path directory;
  @AutoClose private GatewayFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new GatewayFixture(ConnectorRegistry.load(List.of()));
  }

  @Test
  void sendsAnEnvironmentWithoutExpandingIt() throws IOException {
    configure("kubernetes", "", "{'image':'i','env':{'A':'$(B) $$','B':''}}");
    runCall(CALL_KIND_SEND, 500, "");
    assertThat(fixture.getLastRequest().body())
        .contains(quote("'env':[{'name':'A','value':'$$(B) $$$$'},{'name':'B','value':''}]"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          kubernetes | "" | {'image':'i','env':{'A=B':'c'}} | INVALID | payload.env
          kubernetes | "" | {'image':'i','env':{'A':1}} | INVALID | payload.env
          kubernetes | "" | {'image':'i','env':{'A':'\\u0000'}} | INVALID | payload.env
          kubernetes_delete | "" | {'name':'../secrets/a','namespace':'n','uid':'u'} | INVALID | payload.name
          kubernetes_delete | "" | {'name':'$POD','namespace':'n'} | INVALID | payload.uid
          kubernetes_delete | "" | {'name':'$POD','namespace':'other','uid':'u'} | REFUSED | payload.namespace
          slack | "" | {'text':'a','thread_ts':'1.000100'} | INVALID | withOperation selects one of [reply]
          slack | "" | {'text':'a','blocks':['b']} | INVALID | payload.blocks
          slack | reply | {'text':'a'} | INVALID | payload.thread_ts
          slack | reply | {'text':'a','thread_ts':1700000000.000100} | INVALID | payload.thread_ts
          slack | reply | {'text':'a','thread_ts':'1700000000.0001'} | INVALID | payload.thread_ts
          slack | edit | {'text':'a'} | MISCONFIGURED | reply
          github | comment | {'number':'1/../2','body':'a'} | INVALID | payload.number
          github | comment | {'number':1} | INVALID | body or text
          github | request_reviewers | {'number':1,'reviewers':[]} | INVALID | reviewers or team_reviewers
          github | request_reviewers | {'number':1,'team_reviewers':['balsa/a']} | INVALID | payload.team_reviewers
          """)
  void rejectsABadPayloadWithoutARequest(
      String connector, String operation, String payload, String kind, String message)
      throws IOException {
    configure(connector, operation, payload);
    Evidence evidence = fixture.runCall(CALL_KIND_SEND);
    assertThat(getKindName(evidence)).isEqualTo(kind);
    assertThat(evidence.getMessage()).contains(message);
    assertThat(fixture.server.requests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SEND | 200 | {'metadata':{'name':'$POD','uid':'u'}} | APPLIED
          SEND | 404 | {'kind':'Status','reason':'NotFound','details':{'name':'$POD'}} | APPLIED
          SEND | 404 | {'kind':'Status','reason':'NotFound','details':{'name':'n'}} | MISCONFIGURED
          SEND | 409 | {'kind':'Status','reason':'Conflict','message':'the UID in the precondition (u) does not match'} | DECLINED
          SEND | 409 | {'kind':'Status','reason':'Conflict','message':'the object has been modified'} | UNKNOWN
          LOOKUP | 200 | {'metadata':{'name':'$POD','uid':'u'}} | ABSENT
          LOOKUP | 200 | {'metadata':{'name':'$POD','uid':'u','deletionTimestamp':'2027-01-01T00:00:00Z'}} | APPLIED
          LOOKUP | 200 | {'metadata':{'name':'$POD','uid':'v','deletionTimestamp':'2027-01-01T00:00:00Z'}} | UNTRACEABLE
          """)
  void readsADeletion(String callName, int status, String body, String kind) throws IOException {
    configure(
        "kubernetes_delete",
        "",
        "{'name':'$POD','namespace':'n','uid':'u','phase':'Running','podIP':'192.0.2.1'}");
    Evidence evidence = runCall(CallKind.valueOf("CALL_KIND_" + callName), status, body);
    assertThat(getKindName(evidence)).isEqualTo(kind);
    assertThat(evidence.getAttemptOnly()).isEqualTo(kind.equals("DECLINED"));
  }

  @Test
  void escapesEveryMentionInTheTextOfBlocks() throws IOException {
    configure(
        "slack",
        "reply",
        "{'text':'a','thread_ts':'1.000100','blocks':[{'type':'section','fields':"
            + "[{'type':'mrkdwn','text':'*<!here>* @here','verbatim':false}]},"
            + "{'type':'markdown','text':'<@U1> [a](https://h/?b=1&c=2)'}]}");
    Evidence evidence =
        runCall(CALL_KIND_SEND, 200, "{'ok':true,'ts':'2.0','message':{'thread_ts':'1.000100'}}");
    assertThat(fixture.getLastRequest().body())
        .contains(
            quote("'text':'*&lt;!here&gt;* @here','verbatim':true"),
            "&lt;@U1&gt; [a](https://h/?b=1&c=2)")
        .contains(quote("'thread_ts':'1.000100'"));
    assertThat(evidence.getResultJson().toStringUtf8())
        .isEqualTo(quote("{'ts':'2.0','channel':'C0001','thread_ts':'1.000100'}"));
  }

  @ParameterizedTest
  @CsvSource({"true, ABSENT", "TRUE, ABSENT", "false, UNTRACEABLE"})
  void readsTheThreadAndThenTheChannel(String neverDeleted, String kind) throws IOException {
    configure(
        "slack",
        "reply",
        "{'text':'a','thread_ts':'1.000100'}",
        "messages_never_deleted: " + neverDeleted);
    String page = "{'ok':true,'messages':[],'response_metadata':{'next_cursor':'%s'}}";
    runCall(CALL_KIND_LOOKUP, 200, page.formatted("skipped"));
    runCall(CALL_KIND_LOOKUP, 200, page.formatted("a:b"));
    assertThat(fixture.getLastRequest().line()).doesNotContain("cursor=");
    String oldest = getQueryParameter("oldest");
    assertPrecedesSend(Instant.ofEpochSecond(Long.parseLong(oldest)));
    runCall(CALL_KIND_LOOKUP, 200, page.formatted(""));
    assertThat(fixture.getLastRequest().line())
        .contains("/conversations.replies?", "ts=1.000100", "oldest=" + oldest, "cursor=a%3Ab");
    assertThat(getKindName(runCall(CALL_KIND_LOOKUP, 200, page.formatted("")))).isEqualTo(kind);
    assertThat(fixture.getLastRequest().line()).contains("/conversations.history?");
  }

  @Test
  void widensAThrottledPostToTheWorkspaceButNotAThrottledLookup() throws IOException {
    configure("slack", "reply", "{'text':'a','thread_ts':'1.000100'}");
    assertThat(runCall(CALL_KIND_SEND, 429, "").getScopeUnknown()).isTrue();
    assertThat(runCall(CALL_KIND_LOOKUP, 429, "").getScope()).isEqualTo(REFUSAL_SCOPE_CALL);
  }

  @Test
  void putsTheTextOfACommentIntoAFenceThatItCannotClose() throws IOException {
    configure("github", "comment", "{'number':7,'body':'Log:','text':'```\\n@all'}");
    runCall(CALL_KIND_SEND, 500, "");
    assertThat(fixture.getLastRequest().line()).contains("/repos/balsa/app/issues/7/comments");
    assertThat(fixture.getLastRequest().body())
        .contains(KEY + " -->\\n\\nLog:\\n\\n````\\n```\\n@all\\n````\"");
  }

  @Test
  void skipsToTheCommentsSinceTheSendAndReadsAllOfThem() throws IOException {
    configure("github", "comment", "{'number':7,'body':'a'}");
    String link = "Link: <next>; rel=\"next\"";
    runCall(CALL_KIND_LOOKUP, 200, "[]", link);
    runCall(CALL_KIND_LOOKUP, 200, "[]", link);
    assertThat(getQueryParameter("page")).isEqualTo("1");
    String since = getQueryParameter("since");
    assertPrecedesSend(Instant.parse(since));
    Evidence evidence =
        runCall(CALL_KIND_LOOKUP, 200, "[{'id':1,'body':'<!-- surety-key: $KEY -->'}]");
    assertThat(getQueryParameter("page")).isEqualTo("2");
    assertThat(getQueryParameter("since")).isEqualTo(since);
    assertThat(getKindName(evidence)).isEqualTo("APPLIED");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'reviewers':['ADA'] | 201 | [{'login':'ada'}] | [] | APPLIED
          'reviewers':['ada'] | 201 | [] | [] | PENDING
          'reviewers':['ada'] | 200 | [] | [] | PENDING
          'reviewers':['ada','typo'] | 201 | [{'login':'ada'}] | [] | PENDING
          'reviewers':['lint[bot]'] | 201 | [] | [] | PENDING
          'team_reviewers':['core'] | 201 | [] | [{'slug':'core'}] | APPLIED
          'team_reviewers':['core'] | 201 | [{'login':'member'}] | [] | PENDING
          'reviewers':['ada'],'team_reviewers':['core'] | 201 | [{'login':'ada'}] | [] | PENDING
          """)
  void fulfilsNoReviewRequestWhoseNameGitHubIgnored(
      String names, int status, String users, String teams, String kind) throws IOException {
    configure("github", "request_reviewers", "{'number':7," + names + '}');
    String body = "{'number':7,'requested_reviewers':%s,'requested_teams':%s}";
    Evidence evidence = runCall(CALL_KIND_SEND, status, body.formatted(users, teams));
    assertThat(getKindName(evidence)).isEqualTo(kind);
  }

  @Test
  void namesTheReviewerThatGitHubIgnored() throws IOException {
    configure("github", "request_reviewers", "{'number':7,'reviewers':['ada','typo']}");
    fixture.handle = runCall(CALL_KIND_SEND, 201, "{'number':7}").getHandle();
    Evidence evidence = runCall(CALL_KIND_LOOKUP, 200, "{'users':[{'login':'ada'}],'teams':[]}");
    assertThat(getKindName(evidence)).isEqualTo("UNTRACEABLE");
    assertThat(evidence.getMessage()).contains("[typo]");
  }

  @Test
  void followsARenamedRepositoryAndIgnoresAQuotedKey() throws IOException {
    configure("github", "comment", "{'number':7,'body':'a'}");
    runCall(CALL_KIND_LOOKUP, 301, "", "Location: /repositories/42/issues/7/comments");
    Evidence evidence =
        runCall(CALL_KIND_LOOKUP, 200, "[{'id':1,'body':'> <!-- surety-key: $KEY -->'}]");
    assertThat(fixture.getLastRequest().line()).contains("/repositories/42/issues/7/comments?");
    assertThat(getKindName(evidence)).isEqualTo("UNTRACEABLE");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'requested_reviewer':{'type':'User','login':'ADA'} | 0 | UNTRACEABLE
          'requested_reviewer':{'type':'User','login':'ada'} | 2 | ABSENT
          'requested_reviewer':{'type':'User','login':'eve'} | 0 | ABSENT
          'requested_reviewer':{'type':'Bot','login':'eve'} | 0 | UNTRACEABLE
          'requested_reviewer':null | 0 | UNTRACEABLE
          'requested_team':{'slug':'core'} | 0 | UNTRACEABLE
          'requested_team':{'slug':'docs'} | 0 | ABSENT
          """)
  void provesAReviewRequestAbsentOnlyIfNoEventMayBeIts(String reviewer, int ageHours, String kind)
      throws IOException {
    configure(
        "github",
        "request_reviewers",
        "{'number':7,'reviewers':['ada'],'team_reviewers':['core']}");
    runCall(CALL_KIND_LOOKUP, 200, "{'users':[{'login':'ada'}],'teams':[]}");
    String events =
        "[{'event':'review_requested','created_at':'%s',%s}]"
            .formatted(Instant.now().minus(Duration.ofHours(ageHours)), reviewer);
    assertThat(getKindName(runCall(CALL_KIND_LOOKUP, 200, events))).isEqualTo(kind);
    assertThat(fixture.getLastRequest().line()).contains("/issues/7/events?");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          stripe | "" | 402 | {'error':{'type':'card_error','code':'card_declined','decline_code':'insufficient_funds'}} | DECLINED_PENDING_ABORT | insufficient_funds
          stripe | "" | 402 | {'error':{'payment_intent':{'id':'pi_1','status':'requires_payment_method','last_payment_error':{'code':'expired_card','decline_code':null}}}} | DECLINED_PENDING_ABORT | expired_card
          stripe | "" | 200 | {'id':'pi_1','status':'requires_action'} | DECLINED_PENDING_ABORT | authentication_required
          stripe | "" | 400 | {'error':{'payment_intent':{'id':'pi_1','status':'canceled','cancellation_reason':'automatic'}}} | DECLINED | canceled
          stripe_refund | "" | 400 | {'error':{'code':'refund_disputed_payment'}} | INVALID | refund_disputed_payment
          stripe_refund | "" | 400 | {'error':{'code':'charge_not_refundable'}} | INVALID | charge_not_refundable
          stripe_refund | "" | 200 | {'id':'re_1','object':'refund','status':'failed','failure_reason':'lost_or_stolen_card'} | DECLINED | lost_or_stolen_card
          slack | "" | 200 | {'ok':false,'error':'is_archived'} | INVALID | is_archived
          slack | "" | 200 | {'ok':false,'error':'channel_not_found'} | REFUSED | channel_not_found
          github | comment | 422 | {'errors':[{'code':'unprocessable','message':'Body is too long'}]} | INVALID | unprocessable
          github | comment | 404 | {'message':'Not Found'} | REFUSED | 404
          github | comment | 403 | {'message':'Unable to create comment because issue is locked.'} | REFUSED | 403
          kubernetes | "" | 403 | {'kind':'Status','reason':'Forbidden'} | REFUSED | Forbidden
          """)
  void carriesTheCodeOfARejection(
      String connector, String operation, int status, String body, String kind, String code)
      throws IOException {
    configure(connector, operation, "{'payment_intent':'pi_1','text':'a','number':1,'image':'i'}");
    fixture.checksPayloadFields = false;
    Evidence evidence = runCall(CALL_KIND_SEND, status, body);
    assertThat(getKindName(evidence)).isEqualTo(kind);
    assertThat(evidence.getCode()).isEqualTo(code);
  }

  @Test
  void confirmsAChargeUnderFewKeysInADay() {
    assertThat(listConfirmKeys(Duration.ofSeconds(30))).hasSize(2);
    assertThat(listConfirmKeys(Duration.ofHours(1))).hasSize(9);
    assertThat(listConfirmKeys(Duration.ofDays(1))).hasSize(31);
  }

  private static List<String> listConfirmKeys(Duration duration) {
    var connector = new StripeChargeConnector();
    return LongStream.range(0, duration.toSeconds() / 5)
        .mapToObj(
            index ->
                new Call(
                    KEY,
                    "s",
                    "cus_1",
                    "{}",
                    "",
                    0,
                    index * 5_000,
                    "pi_1",
                    "",
                    OptionalLong.empty(),
                    Contract.NONE,
                    Map.of("token", "t")))
        .map(call -> connector.buildSend(call).request().getHeaders().get("Idempotency-Key"))
        .distinct()
        .toList();
  }

  @Test
  void signsAWebhookWithBothSecretsOfARotation() throws Exception {
    List<String> secrets = List.of("whsec_" + "a".repeat(32), "whsec_" + "b".repeat(32));
    configure(
        "http",
        "",
        "{}",
        "secret: 'file:" + Files.writeString(directory.resolve("new"), secrets.getFirst()) + "'",
        "previous_secret: 'file:"
            + Files.writeString(directory.resolve("old"), secrets.getLast())
            + "'");
    assertThat(getKindName(runCall(CALL_KIND_SEND, 410, ""))).isEqualTo("MISCONFIGURED");
    Map<String, List<String>> headers = new HashMap<>();
    fixture.getLastRequest().headers().forEach((name, value) -> headers.put(name, List.of(value)));
    for (String secret : secrets) {
      new Webhook(secret).verify(fixture.getLastRequest().body(), headers);
    }
  }

  @Test
  void pausesNoAccountForA410WithoutASigningSecret() throws IOException {
    configure("http", "", "{}");
    assertThat(getKindName(runCall(CALL_KIND_SEND, 410, ""))).isEqualTo("REFUSED");
  }

  @Test
  void searchesBeyondTheDateHeaderForTheKey() throws IOException {
    configure("github", "comment", "{'number':7,'body':'a'}");
    fixture.sendAges = Optional.of(new ProviderCall.SendAges(1_000, 2_000));
    runCall(CALL_KIND_LOOKUP, 200, "[]", "Link: <next>; rel=\"next\"", formatDateHeader());
    runCall(CALL_KIND_LOOKUP, 200, "[]");
    assertPrecedesSend(Instant.parse(getQueryParameter("since")));

    configure("slack", "", "{'text':'a'}", "messages_never_deleted: true");
    String page = "{'ok':true,'messages':[{'ts':'%d.1'}],'response_metadata':{'next_cursor':'n'}}";
    long seconds = Instant.now().getEpochSecond() - 60;
    assertThat(
            getKindName(
                runCall(CALL_KIND_LOOKUP, 200, page.formatted(seconds), formatDateHeader())))
        .isEqualTo("MORE_PAGES");
    assertThat(
            getKindName(
                runCall(CALL_KIND_LOOKUP, 200, page.formatted(seconds - 60), formatDateHeader())))
        .isEqualTo("ABSENT");
  }

  @Test
  void fullQuotaDelaysOnlyTheRefusedCreate() throws IOException {
    configure("kubernetes", "", "{'image':'i'}");
    String body = "{'kind':'Status','reason':'Forbidden','message':'exceeded quota: pods'}";
    Evidence evidence = runCall(CALL_KIND_SEND, 403, body);
    assertThat(evidence.getScope()).isEqualTo(RefusalScope.REFUSAL_SCOPE_CALL);
    assertThat(evidence.getRetryAfterMs()).isEqualTo(5_000);
  }

  @Test
  void refusesACommentOnAFullIssue() throws IOException {
    configure("github", "comment", "{'number':7,'body':'a'}");
    String body = "{'message':'Commenting is disabled on issues with more than 2500 comments'}";
    assertThat(getKindName(runCall(CALL_KIND_SEND, 403, body))).isEqualTo("REFUSED");
  }

  @ParameterizedTest
  @CsvSource({"60, APPLIED", "600, UNTRACEABLE", "10, UNTRACEABLE"})
  void acceptsAnEventWithinAnAnsweredReviewRequest(int ageSeconds, String kind) throws IOException {
    configure("github", "request_reviewers", "{'number':7,'team_reviewers':['core']}");
    fixture.handle = runCall(CALL_KIND_SEND, 201, "{'number':7}").getHandle();
    fixture.sendAges = Optional.of(new ProviderCall.SendAges(60_000, 61_000));
    runCall(CALL_KIND_LOOKUP, 200, "{'users':[{'login':'member'}],'teams':[]}");
    String events =
        "[{'event':'review_requested','requested_team':{'slug':'core'},'created_at':'%s'}]"
            .formatted(Instant.now().minusSeconds(ageSeconds));

    assertThat(getKindName(runCall(CALL_KIND_LOOKUP, 200, events, formatDateHeader())))
        .isEqualTo(kind);
  }

  private static String formatDateHeader() {
    return "Date: "
        + DateTimeFormatter.RFC_1123_DATE_TIME.format(Instant.now().atZone(ZoneOffset.UTC));
  }

  private Evidence runCall(CallKind kind, int status, String body, String... headerLines) {
    Evidence evidence = fixture.runCall(kind, status, quote(body), headerLines);
    fixture.pageCursor = getKindName(evidence).equals("MORE_PAGES") ? evidence.getHandle() : "";
    return evidence;
  }

  private String getQueryParameter(String name) {
    String value =
        fixture.getLastRequest().line().replaceFirst(".*[?&]" + name + "=([^& ]*).*", "$1");
    return URLDecoder.decode(value, UTF_8);
  }

  /** The fixture's send is not timed, so its range starts at max_clock_skew before the record. */
  private static void assertPrecedesSend(Instant start) {
    Instant expected = Instant.now().minus(Duration.ofHours(1));
    assertThat(start).isBetween(expected.minus(Duration.ofMinutes(10)), expected);
  }

  private void configure(String connector, String operation, String payload, String... settings)
      throws IOException {
    String timing = ", contract: {request_lifetime: 1m, lookup_lag: 1s}";
    String required =
        switch (connector) {
          case "slack", "github" -> timing;
          case "kubernetes" -> ", namespace: n, contract: {key_retention: 1h}";
          case "kubernetes_delete" -> ", namespace: n";
          case "http" -> ", success: protocol, contract: {key_retention: 1h}";
          default -> "";
        };
    Path token = Files.writeString(directory.resolve("token"), "vendor-token");
    fixture.configure(
        "connector: %s, url: '$URL', token: 'file:%s'%s, %s"
            .formatted(connector, token, required, String.join(", ", settings)));
    fixture.request.setOperation(operation);
    fixture.request.setTarget(connector.equals("github") ? "balsa/app" : "C0001");
    fixture.setPayload(quote(payload));
    fixture.handle = connector.equals("stripe") ? "pi_1" : "";
  }

  private static String quote(String json) {
    return json.replace('\'', '"').replace("$POD", POD_NAME).replace("$KEY", KEY);
  }
}
