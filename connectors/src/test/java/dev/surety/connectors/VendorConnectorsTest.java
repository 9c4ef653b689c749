package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.KEY;
import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_ABORT;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_PREPARE;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests and responses that the vendor mocks do not cover. JSON here uses single quotes. */
class VendorConnectorsTest {
  private static final String PAYLOAD =
      "{'event_id':'e','event_count':1,'amount_cents':500,'currency':'USD','payment_intent':'pi_1',"
          + "'payment_method':'pm_1',"
          + "'text':'<!channel> a & b','title':'T','branch':'a&b','image':'i','command':['echo','$(HOME)']}";

  private static final String OTHER_KEY = "fedcba9876543210fedcba9876543210";

  @TempDir Path directory;
  @AutoClose private GatewayFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new GatewayFixture(ConnectorRegistry.load(List.of()));
    fixture.setPayload(quote(PAYLOAD));
    fixture.checksPayloadFields = false; // PAYLOAD has the fields of every connector.
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      stripe | PREPARE | 400 | {'error':{'type':'invalid_request_error','code':'amount_too_small'}} | INVALID
      stripe | PREPARE | 400 | {'error':{'type':'invalid_request_error','code':'resource_missing','message':'No such customer; a similar object exists in live mode'}} | MISCONFIGURED
      stripe | SEND | 400 | {'error':{'type':'invalid_request_error','code':'testmode_charges_only'}} | MISCONFIGURED
      stripe | PREPARE | 400 | {'error':{'type':'invalid_request_error','code':'resource_missing'}} | REFUSED
      stripe | SEND | 402 | {'error':{'code':'402','message':'Payment required'}} | REFUSED
      stripe | LOOKUP | 200 | {'id':'pi_1','object':'payment_intent','status':'processing'} | PENDING
      stripe_refund | SEND | 400 | {'error':{'type':'invalid_request_error','code':'balance_insufficient'}} | REFUSED
      stripe_refund | SEND | 400 | {'error':{'type':'invalid_request_error','code':'charge_already_refunded'}} | INVALID
      stripe | PREPARE | 500 | {'error':{'type':'api_error'}} | UNKNOWN
      stripe | SEND | 402 | {'error':{'type':'card_error'}} | DECLINED_PENDING_ABORT
      stripe | SEND | 400 | {'error':{'type':'invalid_request_error','code':'rate_limit'}} | THROTTLED
      stripe | SEND | 400 | {'error':{'type':'idempotency_error'}} | UNKNOWN
      stripe | SEND | 409 | {'error':{'type':'invalid_request_error','code':'idempotency_key_in_use'}} | UNKNOWN
      stripe | SEND | 400 | {'error':{'type':'invalid_request_error','code':'payment_intent_unexpected_state'}} | UNKNOWN
      stripe | SEND | 400 | {'error':{'type':'invalid_request_error','code':'payment_intent_unexpected_state','payment_intent':{'id':'pi_1','status':'succeeded'}}} | APPLIED
      stripe | SEND | 200 | {'id':'pi_1','object':'payment_intent','status':'processing'} | PENDING
      stripe | SEND | 200 | {'id':'pi_1','object':'payment_intent','status':'requires_action'} | DECLINED_PENDING_ABORT
      stripe | SEND | 200 | {'id':'pi_1','object':'payment_intent','status':'requires_capture'} | UNKNOWN
      stripe | ABORT | 400 | {'error':{'payment_intent':{'id':'pi_1','status':'processing'}}} | PENDING
      stripe | LOOKUP | 404 | {'error':{'code':'resource_missing'}} | MISCONFIGURED
      stripe | PREPARE | 404 | {'error':{'code':'resource_missing','param':'customer'}} | REFUSED
      slack | SEND | 200 | {'ok':false,'error':'slack_connect_file_link_sharing_blocked'} | REFUSED
      github | SEND | 403 | {'message':'Repository was archived so is read-only.'} | REFUSED
      stripe_refund | SEND | 200 | {'id':'re_1','object':'refund','status':'requires_action'} | PENDING
      stripe_refund | SEND | 200 | {'id':'re_1','object':'refund','status':'failed'} | DECLINED
      slack | SEND | 200 | {'ok':false,'error':'internal_error'} | UNKNOWN
      slack | SEND | 200 | {'ok':false,'error':'some_new_error'} | UNKNOWN
      slack | SEND | 200 | {'ok':false,'error':'rate_limited'} | THROTTLED
      slack | SEND | 200 | {'ok':false,'error':'token_revoked'} | MISCONFIGURED
      slack | SEND | 200 | {'ok':false,'error':'is_archived'} | INVALID
      slack | SEND | 200 | {'ok':false,'error':'org_login_required'} | MISCONFIGURED
      slack | LOOKUP | 200 | {'ok':true,'messages':[{'ts':'9999999999.1','metadata':{'event_type':'surety_obligation'}}]} | MISCONFIGURED
      slack | LOOKUP | 200 | {'ok':true,'messages':[{'ts':'9999999999.1','bot_id':'B1','text':'&lt;!channel&gt; <http://a> &amp; b'}]} | MISCONFIGURED
      slack | LOOKUP | 200 | {'ok':true,'messages':[{'ts':'9999999999.1','bot_id':'B1','text':'other'},{'ts':'1.1','bot_id':'B1','text':'channel a b'}]} | ABSENT
      slack | SEND | 200 | {'ok':false,'error':'channel_not_found'} | REFUSED
      slack | SEND | 200 | {'ok':false,'error':'restricted_action'} | REFUSED
      slack | LOOKUP | 200 | {'ok':false,'error':'missing_scope'} | MISCONFIGURED
      slack | LOOKUP | 200 | {'ok':true,'messages':[],'response_metadata':{'next_cursor':'c'}} | MORE_PAGES
      slack | LOOKUP | 200 | {'ok':true,'messages':[],'has_more':true} | UNKNOWN
      github | SEND | 403 | {'message':'You have exceeded a secondary rate limit'} | THROTTLED
      github | SEND | 422 | {'message':'Validation Failed','errors':[{'message':'was submitted too quickly'}]} | THROTTLED
      github | SEND | 422 | {'message':'Validation Failed','errors':[{'message':'A pull request already exists'}]} | INVALID
      github | SEND | 403 | {'message':'Resource not accessible by integration'} | MISCONFIGURED
      github | SEND | 422 | {'message':'Validation Failed','errors':[{'field':'base','code':'invalid'}]} | REFUSED
      github | SEND | 400 | {'message':'The X-GitHub-Api-Version is not supported'} | MISCONFIGURED
      github | LOOKUP | 404 | {'message':'Not Found'} | MISCONFIGURED
      github | LOOKUP | 200 | [{'number':1,'body':null}] | MORE_PAGES
      kubernetes | SEND | 409 | {'kind':'Status','reason':'AlreadyExists'} | PENDING
      kubernetes | SEND | 409 | {'kind':'Status','reason':'Conflict'} | UNKNOWN
      kubernetes | SEND | 403 | {'kind':'Status','reason':'Forbidden','message':'exceeded quota: pods'} | THROTTLED
      kubernetes | SEND | 400 | {'kind':'Status','message':'admission webhook denied the request'} | REFUSED
      kubernetes | SEND | 422 | {'kind':'Status','reason':'Invalid','details':{'causes':[{'field':'spec.runtimeClassName'}]}} | REFUSED
      kubernetes | SEND | 422 | {'kind':'Status','reason':'Invalid','details':{'causes':[{'field':'spec.containers[0].image'}]}} | INVALID
      kubernetes | SEND | 500 | {'kind':'Status','message':'etcdserver: request is too large'} | REFUSED
      slack | LOOKUP | 200 | {'ok':true,'messages':[{'ts':'9999999999.1','subtype':'tombstone','user':'USLACKBOT','text':'This message was deleted.'}]} | MISCONFIGURED
      kubernetes | LOOKUP | 404 | {'kind':'Status','reason':'NotFound','details':{'name':'n','kind':'namespaces'}} | MISCONFIGURED
      """)
  void readsResponse(String connector, String call, int status, String body, String expectedKind)
      throws IOException {
    configure(connector);

    assertThat(
            getKindName(
                fixture.runCall(CallKind.valueOf("CALL_KIND_" + call), status, quote(body))))
        .isEqualTo(expectedKind);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      Pending   | {'waiting':{'reason':'ImagePullBackOff'}}          | PENDING
      Pending   | {'waiting':{'reason':'InvalidImageName'}}          | DECLINED
      Running   | {'running':{}}                                     | PENDING
      Running   | {'running':{}},'ready':true                        | APPLIED
      Succeeded | {'terminated':{'reason':'Completed'}}              | APPLIED
      Failed    | {'terminated':{'reason':'Error'}}                  | APPLIED
      Failed    | {'terminated':{'reason':'StartError'}}             | DECLINED
      Failed    | {'terminated':{'reason':'ContainerStatusUnknown'}} | UNTRACEABLE
      Failed    | {'terminated':{'reason':'ContainerCannotRun','startedAt':'2027-01-01T00:00:00Z'}} | DECLINED
      Failed    | {'terminated':{'reason':'Unknown','startedAt':'2027-01-01T00:00:00Z'}} | APPLIED
      Failed    | {'terminated':{'reason':'Unknown','startedAt':'1970-01-01T00:00:00Z'}} | UNTRACEABLE
      Failed    | {'running':{}}                                     | APPLIED
      Failed    | {'waiting':{}},'lastState':{'terminated':{}}       | UNTRACEABLE
      Failed    | null                                               | UNTRACEABLE
      """)
  void declinesAPodOnlyIfItsContainerNeverRan(String phase, String state, String expectedKind)
      throws IOException {
    configure("kubernetes");
    String pod =
        "{'metadata':{'name':'%s'},'status':{'phase':'%s','containerStatuses':[{'name':'sandbox','state':%s}]}}"
            .formatted(fetchPodName(), phase, state);

    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, quote(pod))))
        .isEqualTo(expectedKind);
  }

  @ParameterizedTest
  @CsvSource({"60, ABORTED", "3600, UNTRACEABLE"})
  void trustsATombstoneOnlyWithinTheKeyRetention(long ageSeconds, String expectedKind)
      throws IOException {
    configure("kubernetes");
    String tombstone =
        "{'metadata':{'name':'%s','creationTimestamp':'%s','labels':{'surety.dev/tombstone':'true'}}}"
            .formatted(fetchPodName(), Instant.now().plusSeconds(ageSeconds));

    assertThat(getKindName(fixture.runCall(CALL_KIND_ABORT, 201, quote(tombstone))))
        .isEqualTo(expectedKind);
  }

  @ParameterizedTest
  @CsvSource({"true, 60, APPLIED", "false, 60, MORE_PAGES", "false, 7200, ABSENT"})
  void gitHubScansByCreationTimeWhenTheHeadFilterFindsNothing(
      boolean hasMarker, long ageSeconds, String expectedKind) throws IOException {
    configure("github");
    Evidence filtered = fixture.runCall(CALL_KIND_LOOKUP, 200, "[]");
    assertThat(getKindName(filtered)).isEqualTo("MORE_PAGES");
    fixture.pageCursor = filtered.getHandle();
    String page =
        "[{'number':1,'body':'%s','created_at':'%s'}]"
            .formatted(
                fetchOtherMarker().replace(OTHER_KEY, hasMarker ? KEY : OTHER_KEY),
                Instant.now().minusSeconds(ageSeconds));

    Evidence scanned =
        fixture.runCall(CALL_KIND_LOOKUP, 200, quote(page), "Link: </next>; rel=\"next\"");

    assertThat(getKindName(scanned)).isEqualTo(expectedKind);
    assertThat(fixture.getLastRequest().line())
        .contains("direction=desc", "&page=1")
        .doesNotContain("head=");
  }

  /** The send ended 300 s ago, and the page ends at {@code oldestAgeSeconds} on Slack's clock. */
  @ParameterizedTest
  @CsvSource({
    "0, 400, ABSENT, ''",
    "0, 290, MORE_PAGES, cursor=next",
    "0, 10, MORE_PAGES, latest=",
    "-7200, 290, MORE_PAGES, cursor=next",
    "-7200, 400, ABSENT, ''",
    "7200, 290, MORE_PAGES, cursor=next"
  })
  void slackScansTheTimeOfTheSendWhateverTheClockOffset(
      long slackLeadSeconds, long oldestAgeSeconds, String expectedKind, String nextParameter)
      throws IOException {
    configure("slack");
    fixture.sendAges = Optional.of(new ProviderCall.SendAges(300_000, 301_000));
    Instant slackNow = Instant.now().plusSeconds(slackLeadSeconds);
    String date = DateTimeFormatter.RFC_1123_DATE_TIME.format(slackNow.atZone(ZoneOffset.UTC));
    String page =
        "{'ok':true,'messages':[{'ts':'%d.000001'},{'ts':'%d.000001'}],'response_metadata':{'next_cursor':'next'}}"
            .formatted(slackNow.getEpochSecond(), slackNow.getEpochSecond() - oldestAgeSeconds);

    Evidence evidence = fixture.runCall(CALL_KIND_LOOKUP, 200, quote(page), "Date: " + date);
    fixture.pageCursor = evidence.getHandle();
    fixture.runCall(CALL_KIND_LOOKUP, 500, "");

    assertThat(getKindName(evidence)).isEqualTo(expectedKind);
    assertThat(fixture.getLastRequest().line()).contains(nextParameter).doesNotContain("oldest");
  }

  @ParameterizedTest
  @CsvSource({
    "a&b, Rewritten, 5, UNKNOWN",
    "a&b, Rewritten, 7200, ABSENT",
    "a&b, MARKER, 5, ABSENT",
    "a&b, surety-key: " + OTHER_KEY + ", 5, UNKNOWN",
    "a&b, surety-key: other, 5, UNKNOWN",
    "a&b, surety-key: " + OTHER_KEY + " surety-branch: 1234 -->, 5, UNKNOWN",
    "other, Rewritten, 5, ABSENT",
    "backport, surety-key: " + KEY + ", 5, UNKNOWN"
  })
  void gitHubProvesAbsenceOnlyIfNoPullRequestCanBeTheEffect(
      String branch, String body, long ageSeconds, String expectedKind) throws IOException {
    configure("github");
    String page =
        "[{'number':1,'head':{'ref':'%s'},'body':'%s','created_at':'%s'}]"
            .formatted(
                branch,
                body.replace("MARKER", fetchOtherMarker()),
                Instant.now().minusSeconds(ageSeconds));
    fixture.pageCursor = fixture.runCall(CALL_KIND_LOOKUP, 200, quote(page)).getHandle();

    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, "[]"))).isEqualTo(expectedKind);
  }

  @Test
  void appliesTheApiVersionAndPodSecuritySettings() throws IOException {
    configure("github");
    fixture.provider =
        fixture.provider.toBuilder().putSettings("api_version", "2026-03-10").build();
    fixture.runCall(CALL_KIND_SEND, 500, "");
    assertThat(fixture.getLastRequest().headers())
        .containsEntry("X-GitHub-Api-Version", "2026-03-10");

    configure("kubernetes");
    fixture.provider = fixture.provider.toBuilder().putSettings("pod_security", "baseline").build();
    fixture.runCall(CALL_KIND_SEND, 500, "");
    assertThat(fixture.getLastRequest().body()).doesNotContain("securityContext");
    fixture.provider = fixture.provider.toBuilder().putSettings("run_as_user", "root").build();
    assertThat(fixture.runCall(CALL_KIND_SEND).getMessage()).startsWith("run_as_user: expected");
  }

  @Test
  void slackRefusesATextThatWouldBecomeSeveralMessages() throws IOException {
    configure("slack");
    fixture.setPayload(quote("{'text':'" + "x".repeat(4_001) + "'}"));

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 500, ""))).isEqualTo("INVALID");
  }

  /** The empty value stands for a definition without the setting, such as one from 0.2.0. */
  @ParameterizedTest
  @CsvSource({"'', UNTRACEABLE", "false, UNTRACEABLE", "yes, UNTRACEABLE", "true, ABSENT"})
  void slackProvesAbsenceOnlyIfMessagesAreNeverDeleted(String value, String expectedKind)
      throws IOException {
    configure("slack");
    var provider = fixture.provider.toBuilder().removeSettings("messages_never_deleted");
    if (!value.isEmpty()) {
      provider.putSettings("messages_never_deleted", value);
    }
    fixture.provider = provider.build();

    for (String messages : List.of("[]", "[{'ts':'1.1','text':'older'}]")) {
      String page = quote("{'ok':true,'messages':" + messages + "}");
      assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, page))).isEqualTo(expectedKind);
    }
  }

  @Test
  void slackPostsNothingWithAnInvalidDeletionSetting() throws IOException {
    configure("slack");
    fixture.provider =
        fixture.provider.toBuilder().putSettings("messages_never_deleted", "yes").build();

    assertThat(fixture.runCall(CALL_KIND_SEND).getMessage())
        .isEqualTo("messages_never_deleted: expected true or false, actual \"yes\"");
  }

  @Test
  void stripeNamesAnUnconfirmedIntentAsProofOfItsAccount() throws IOException {
    configure("stripe");
    String intent = "{'id':'pi_1','object':'payment_intent','status':'requires_confirmation'}";

    Evidence evidence = fixture.runCall(CALL_KIND_LOOKUP, 200, quote(intent));

    assertThat(getKindName(evidence)).isEqualTo("ABSENT");
    assertThat(evidence.getHandle()).isEqualTo("pi_1");
  }

  @Test
  void stripeRequiresAPaymentMethod() throws IOException {
    configure("stripe");
    fixture.setPayload(quote("{'amount_cents':500,'currency':'usd'}"));

    assertThat(fixture.runCall(CALL_KIND_PREPARE, 500, "").getMessage())
        .startsWith("payload.payment_method: expected");
  }

  @ParameterizedTest
  @CsvSource({"400", "500"})
  void stripeStepsPastACreateKeyThatReplaysAnError(int status) throws IOException {
    configure("stripe");
    Evidence evidence =
        fixture.runCall(CALL_KIND_PREPARE, status, "{}", "Idempotent-Replayed: true");
    assertThat(getKindName(evidence)).isEqualTo("MORE_PAGES");
    fixture.pageCursor = evidence.getHandle();
    fixture.runCall(CALL_KIND_PREPARE, 500, "{}");

    assertThat(fixture.server.requests)
        .extracting(request -> request.headers().get("Idempotency-Key"))
        .containsExactly(KEY + ":create:0", KEY + ":create:1");
    assertThat(fixture.getLastRequest().body())
        .startsWith("amount=500&currency=usd&customer=cus_1&")
        .doesNotContain("confirm");
  }

  @Test
  void stripeListsWhenItHasNoIntentIdAndKeepsTheClientSecretOutOfTheResult() throws IOException {
    configure("stripe");
    fixture.handle = "";
    String metadata = "'metadata':{'surety_key':'" + KEY + "'}";
    String page =
        "{'has_more':false,'data':[{'id':'pi_2','status':'canceled',%s},{'id':'pi_1','status':'succeeded','client_secret':'s',%s}]}"
            .formatted(metadata, metadata);

    Evidence evidence = fixture.runCall(CALL_KIND_LOOKUP, 200, quote(page));

    assertThat(fixture.getLastRequest().line())
        .startsWith("GET /v1/payment_intents?customer=cus_1&limit=100 ");
    assertThat(evidence.getResultJson().toStringUtf8()).isEqualTo("{\"id\":\"pi_1\"}");
  }

  @Test
  void gitHubWaitsForTheResetOfThePrimaryLimit() throws IOException {
    configure("github");
    long resetSeconds = fixture.getWallMs() / 1000 + 3_000;

    Evidence evidence =
        fixture.runCall(
            CALL_KIND_SEND,
            403,
            "{}",
            "x-ratelimit-remaining: 0",
            "x-ratelimit-reset: " + resetSeconds);

    assertThat(getKindName(evidence)).isEqualTo("THROTTLED");
    assertThat(evidence.getRetryAfterMs()).isBetween(2_900_000L, 3_000_000L);
  }

  @Test
  void keepsUsersTextAsText() throws IOException {
    JsonNode message = sendForBody("slack");
    assertThat(message.path("text").asText()).isEqualTo("&lt;!channel&gt; a &amp; b");
    assertThat(message.path("mrkdwn").asBoolean(true)).isFalse();
    assertThat(sendForBody("kubernetes").at("/spec/containers/0/command/1").asText())
        .isEqualTo("$$(HOME)");
    configure("github");
    fixture.runCall(CALL_KIND_LOOKUP, 200, "[]");
    assertThat(fixture.getLastRequest().line()).contains("&head=balsa%3Aa%26b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      github        | balsa/..     | {'title':'T','branch':'b'}                | target: expected OWNER/REPOSITORY
      github        | a/b/issues?x | {'title':'T','branch':'b'}                | target: expected OWNER/REPOSITORY
      slack         | general      | {'text':'a'}                              | target: expected a Slack channel id
      slack         | C0001        | {'text':1}                                | payload.text: expected a string
      stripe_refund | cus_1        | {'payment_intent':'p','amount_cents':1.5} | payload.amount_cents: expected a positive integer
      kubernetes    | t            | []                                        | payload: expected a JSON object
      """)
  void refusesABadObligationWithoutARequest(
      String connector, String target, String payload, String message) throws IOException {
    configure(connector);
    fixture.request.setTarget(target);
    fixture.setPayload(quote(payload));

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("INVALID");
    assertThat(evidence.getMessage()).startsWith(message);
    assertThat(fixture.server.requests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "stripe, PREPARE",
    "stripe_refund, SEND",
    "slack, SEND",
    "github, SEND",
    "kubernetes, SEND"
  })
  void refusesAPayloadThatAnotherPointerWouldFind(String connector, String call)
      throws IOException {
    CallKind kind = CallKind.valueOf("CALL_KIND_" + call);
    configure(connector);
    fixture.setPayload(quote("{'metadata':{},'payload':" + PAYLOAD + "}"));
    assertThat(getKindName(fixture.runCall(kind))).isEqualTo("REFUSED");

    for (String pointer : List.of("/paylaod", "/metadata")) {
      fixture.provider =
          fixture.provider.toBuilder().putSettings("payload_pointer", pointer).build();
      assertThat(getKindName(fixture.runCall(kind))).isEqualTo("REFUSED");
    }
    assertThat(fixture.server.requests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      slack         | C0001   | {'text':''}                    | true
      slack         | general | {'text':'a'}                   | true
      github        | a/b     | {'title':'T'}                  | true
      stripe_refund | t       | {}                             | true
      slack         | C0001   | {'text':'','old':{'text':'a'}} | false
      """)
  void aLookupReportsThatNoRequestCanHaveBeenSent(
      String connector, String target, String payload, boolean unsendable) throws IOException {
    configure(connector);
    fixture.request.setTarget(target);
    fixture.setPayload(quote(payload));

    Evidence evidence = fixture.runCall(CALL_KIND_LOOKUP, 500, "");

    assertThat(getKindName(evidence)).isEqualTo("INVALID");
    assertThat(evidence.getUnsendable()).isEqualTo(unsendable);
  }

  @Test
  void stripeConfirmsWithoutAParameterThatAutomaticPaymentMethodsForbid() throws IOException {
    configure("stripe");
    fixture.runCall(CALL_KIND_SEND, 500, "");

    assertThat(fixture.getLastRequest().body()).isEqualTo("off_session=true");
  }

  @Test
  void stripeTakesNoReplayedRefusalOfARefundForACurrentOne() throws IOException {
    configure("stripe_refund");
    String body = quote("{'error':{'code':'balance_insufficient'}}");

    Evidence replay = fixture.runCall(CALL_KIND_SEND, 400, body, "Idempotent-Replayed: true");

    assertThat(getKindName(replay)).isEqualTo("REFUSED");
    assertThat(replay.getReplayed()).isTrue();
    assertThat(fixture.runCall(CALL_KIND_SEND, 400, body).getReplayed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "ContainerCreating, '', 1, 7, PENDING",
    "ContainerCreating, '', 11, 7, MORE_PAGES",
    "PodInitializing, PodInitializing, 1, 7, PENDING",
    "PodInitializing, PodInitializing, 11, 7, MORE_PAGES",
    "PodInitializing, ImagePullBackOff, 1, 7, MORE_PAGES",
    "CreateContainerError, '', 1, '', INCONCLUSIVE"
  })
  void kubernetesBarsAPodThatIsStuckBeforeItsContainer(
      String reason, String initReason, int ageMinutes, String resourceVersion, String expectedKind)
      throws IOException {
    configure("kubernetes");
    fixture.handle = fetchPodName();
    String pod =
        quote(
                "{'metadata':{'name':'%s','resourceVersion':'%s','creationTimestamp':'%s'},'spec':{'nodeName':'n'},"
                    + "'status':{'phase':'Pending','containerStatuses':[{'name':'sandbox','state':{'waiting':{'reason':'%s'}}}],"
                    + "'initContainerStatuses':[{'name':'mesh','state':{'waiting':{'reason':'%s'}}}]}}")
            .formatted(
                fixture.handle,
                resourceVersion,
                Instant.now().minus(Duration.ofMinutes(ageMinutes)),
                reason,
                initReason);

    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, pod))).isEqualTo("PENDING");
    assertThat(getKindName(fixture.runCall(CALL_KIND_ABORT, 200, pod))).isEqualTo(expectedKind);
  }

  @Test
  void kubernetesTriesAPlaceholderImageIfAPolicyRefusesTheTombstone() throws IOException {
    configure("kubernetes");
    String refusal = quote("{'kind':'Status','reason':'Forbidden','message':'denied by policy'}");

    Evidence first = fixture.runCall(CALL_KIND_ABORT, 403, refusal);
    assertThat(getKindName(first)).isEqualTo("MORE_PAGES");
    fixture.pageCursor = first.getHandle();

    assertThat(getKindName(fixture.runCall(CALL_KIND_ABORT, 403, refusal))).isEqualTo("REFUSED");
    assertThat(fixture.getLastRequest().body()).contains("registry.k8s.io/pause");
  }

  @Test
  void githubReadsPastAPageOfLargePullRequests() throws IOException {
    configure("github");
    String pullRequest =
        quote(
            "{'number':1,'created_at':'2020-01-01T00:00:00Z','head':{'ref':'other'},'body':'%s'}");
    assertThat(lookUpPullRequests(pullRequest.formatted("漢"))).isEqualTo("MORE_PAGES");

    assertThat(lookUpPullRequests(pullRequest.formatted("漢".repeat(65_536))))
        .isEqualTo("MORE_PAGES");
  }

  /** Release 0.2.0 parses the cursor's number as a page of 50, which must skip no entry. */
  @ParameterizedTest
  @CsvSource({"head:1:0, 1, head:+1:0", "head:+1:0, 2, head:2:0", "head:3:0, 5, head:+3:0"})
  void githubCursorCountsPagesOfFifty(String cursor, int expectedPage, String expectedCursor)
      throws IOException {
    configure("github");
    fixture.pageCursor = cursor;

    var evidence = fixture.runCall(CALL_KIND_LOOKUP, 200, "[]", "Link: <next>; rel=\"next\"");

    assertThat(fixture.getLastRequest().line()).contains("per_page=25&page=" + expectedPage + '&');
    assertThat(evidence.getHandle()).isEqualTo(expectedCursor);
  }

  /** Answers the first lookup with as many copies of {@code pullRequest} as it asks for. */
  private String lookUpPullRequests(String pullRequest) {
    fixture.runCall(CALL_KIND_LOOKUP, 200, "[]");
    int count =
        Integer.parseInt(fixture.getLastRequest().line().replaceAll(".*per_page=(\\d+).*", "$1"));
    String page = '[' + String.join(",", Collections.nCopies(count, pullRequest)) + ']';
    return getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, page));
  }

  @ParameterizedTest
  @CsvSource({
    "Deploy 1 ok, Deployment 42 failed after 10 s: webhook error, ABSENT",
    "Deploy 1 ok✅, Deploy 1 ok:white_check_mark:, MISCONFIGURED",
    "✅, Build 7 passed, ABSENT",
    "✅, '', ABSENT",
    "✅, :white_check_mark:, MISCONFIGURED"
  })
  void slackComparesWholeWords(String sentText, String shownText, String expectedKind)
      throws IOException {
    configure("slack");
    fixture.setPayload(quote("{'text':'" + sentText + "'}"));
    String page =
        "{'ok':true,'messages':[{'ts':'9999999999.1','bot_id':'B1','text':'%s'}]}"
            .formatted(shownText);

    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, quote(page))))
        .isEqualTo(expectedKind);
  }

  @ParameterizedTest
  @CsvSource({KEY + ", APPLIED", OTHER_KEY + ", MISCONFIGURED"})
  void slackReadsOnAfterASimilarMessage(String key, String expectedKind) throws IOException {
    configure("slack");
    fixture.setPayload(quote("{'text':'a'}"));
    String first =
        "{'ok':true,'messages':[{'ts':'9999999999.2','text':'a'}],'response_metadata':{'next_cursor':'c'}}";
    String second =
        "{'ok':true,'messages':[{'ts':'9999999999.1','metadata':{'event_payload':{'key':'%s'}}}]}"
            .formatted(key);
    fixture.pageCursor = fixture.runCall(CALL_KIND_LOOKUP, 200, quote(first)).getHandle();

    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, quote(second))))
        .isEqualTo(expectedKind);
    assertThat(fixture.getLastRequest().line()).contains("cursor=c");
  }

  @Test
  void slackCountsAnEmojiAsOneCharacter() throws IOException {
    configure("slack");
    fixture.setPayload(quote("{'text':'" + "x".repeat(3_990) + "🚀".repeat(10) + "'}"));

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, quote("{'ok':true}"))))
        .isEqualTo("APPLIED");
  }

  @Test
  void gitHubSuspectsAPullRequestWithTheKeyOfOneOnAnotherPage() throws IOException {
    configure("github");
    String page = quote("[{'number':%d,'body':'" + fetchOtherMarker() + "','created_at':'%s'}]");
    String newer = page.formatted(2, Instant.now());
    String older = page.formatted(1, Instant.now().minusSeconds(86_400));
    fixture.pageCursor =
        fixture.runCall(CALL_KIND_LOOKUP, 200, newer, "Link: </next>; rel=\"next\"").getHandle();
    fixture.pageCursor = fixture.runCall(CALL_KIND_LOOKUP, 200, older).getHandle();

    Evidence evidence = fixture.runCall(CALL_KIND_LOOKUP, 200, "[]");

    assertThat(getKindName(evidence)).isEqualTo("UNKNOWN");
    assertThat(evidence.getMessage()).contains("#2");
  }

  @ParameterizedTest
  @CsvSource({
    "b, alice, 2, T, ABSENT",
    "b, BALSA, 1, Other, UNKNOWN",
    "b, renamed, 1, Other, UNKNOWN",
    "bob:b, alice, 2, Other, ABSENT",
    "bob:b, renamed, 2, T, UNKNOWN"
  })
  void gitHubIgnoresABranchOfTheSameNameInAnotherFork(
      String branch, String shownOwner, int repositoryId, String title, String expectedKind)
      throws IOException {
    configure("github");
    fixture.setPayload(quote("{'title':'T','branch':'" + branch + "'}"));
    fixture.pageCursor = fixture.runCall(CALL_KIND_LOOKUP, 200, "[]").getHandle();
    String page =
        "[{'number':1,'title':'%s','head':{'ref':'b','label':'%s:b','repo':{'id':%d}},'base':{'repo':{'id':1}}}]"
            .formatted(title, shownOwner, repositoryId);

    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, quote(page))))
        .isEqualTo(expectedKind);
  }

  @Test
  void gitHubRefusesARenamedRepositoryAndLooksItUpByItsId() throws IOException {
    configure("github");
    String location = "Location: https://other.invalid/repositories/42/pulls";
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 307, "{}", location)))
        .isEqualTo("REFUSED");

    fixture.pageCursor = fixture.runCall(CALL_KIND_LOOKUP, 301, "{}", location).getHandle();
    fixture.pageCursor = fixture.runCall(CALL_KIND_LOOKUP, 200, "[]").getHandle();

    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, "[]"))).isEqualTo("ABSENT");
    assertThat(fixture.getLastRequest().line()).startsWith("GET /repositories/42/pulls?");
  }

  @Test
  void gitHubPassesOnTheFieldsOfAFork() throws IOException {
    fixture.setPayload(
        quote("{'title':'T','branch':'a:b','maintainer_can_modify':false,'head_repo':'a/c'}"));

    JsonNode body = sendForBody("github");

    assertThat(body.path("maintainer_can_modify").asBoolean(true)).isFalse();
    assertThat(body.path("head_repo").asText()).isEqualTo("a/c");
  }

  @ParameterizedTest
  @CsvSource({"ImagePullBackOff", "CreateContainerError"})
  void kubernetesBarsAStuckPodAndWaitsForItsKubelet(String reason) throws IOException {
    configure("kubernetes");
    fixture.handle = fetchPodName();
    String pod =
        quote(
            "{'metadata':{'name':'%s','resourceVersion':'7'},'spec':{'nodeName':'n','containers':[{'name':'sandbox','image':'%s'}]},"
                + "'status':{'phase':'Pending','containerStatuses':[{'name':'sandbox','state':{'waiting':{'reason':'%s'}}}]}}");
    String stuck = pod.formatted(fixture.handle, "i", reason);
    assertThat(getKindName(fixture.runCall(CALL_KIND_LOOKUP, 200, stuck))).isEqualTo("PENDING");
    String starting = pod.formatted(fixture.handle, "i", "ContainerCreating");
    assertThat(getKindName(fixture.runCall(CALL_KIND_ABORT, 200, starting))).isEqualTo("PENDING");

    fixture.pageCursor = fixture.runCall(CALL_KIND_ABORT, 200, stuck).getHandle();
    String barred = pod.formatted(fixture.handle, "surety.dev/WITHDRAWN", reason);
    assertThat(getKindName(fixture.runCall(CALL_KIND_ABORT, 200, barred)))
        .isEqualTo("INCONCLUSIVE");
    assertThat(fixture.getLastRequest().line()).startsWith("PATCH ");
    assertThat(fixture.getLastRequest().body())
        .contains(quote("'resourceVersion':'7'"), "/surety.dev/WITHDRAWN");
    String denial = "{'kind':'Status','reason':'Invalid','message':'policy denied request'}";
    assertThat(getKindName(fixture.runCall(CALL_KIND_ABORT, 422, quote(denial))))
        .isEqualTo("INCONCLUSIVE");

    fixture.pageCursor = "";
    String confirmed = barred.replace(reason, "InvalidImageName");
    assertThat(getKindName(fixture.runCall(CALL_KIND_ABORT, 200, confirmed))).isEqualTo("ABORTED");
  }

  @Test
  void kubernetesBuildsAValidTombstoneForAnInvalidPod() throws IOException {
    configure("kubernetes");
    fixture.setPayload(
        quote("{'image':'alpine\\n','command':['a'],'active_deadline_seconds':4000000000}"));
    fixture.runCall(CALL_KIND_ABORT, 500, "");
    assertThat(fixture.getLastRequest().body())
        .contains(quote("'image':'alpine'"))
        .doesNotContain("command", "activeDeadlineSeconds");

    fixture.setPayload("{}");
    assertThat(getKindName(fixture.runCall(CALL_KIND_ABORT, 500, ""))).isEqualTo("UNKNOWN");
  }

  @Test
  void kubernetesRejectsACommandThatEtcdCannotStore() throws IOException {
    configure("kubernetes");
    fixture.setPayload(quote("{'image':'i','command':['" + "$".repeat(800_000) + "']}"));

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 500, ""))).isEqualTo("INVALID");
  }

  /** Returns the marker of another obligation for the same branch, on one line. */
  private String fetchOtherMarker() throws IOException {
    return sendForBody("github").path("body").asText().replace(KEY, OTHER_KEY).replace('\n', ' ');
  }

  private String fetchPodName() {
    return fixture
        .runCall(CALL_KIND_SEND, 409, quote("{'kind':'Status','reason':'AlreadyExists'}"))
        .getHandle();
  }

  private JsonNode sendForBody(String connector) throws IOException {
    configure(connector);
    fixture.runCall(CALL_KIND_SEND, 500, "");
    return new ObjectMapper().readTree(fixture.getLastRequest().body());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      slack         | SEND    | thread_ts | 'text':'a'
      slack         | SEND    | blocks    | 'text':'a'
      github        | SEND    | reviewers | 'title':'a','branch':'b','base':'c','body':'d','draft':true,'maintainer_can_modify':true,'head_repo':'e'
      kubernetes    | SEND    | env       | 'image':'a','command':['b'],'active_deadline_seconds':1
      stripe        | PREPARE | metadata  | 'amount_cents':1,'currency':'usd','payment_method':'pm','description':'a'
      stripe        | SEND    | metadata  | 'amount_cents':1,'currency':'usd','payment_method':'pm'
      stripe_refund | SEND    | reason    | 'payment_intent':'pi','amount_cents':1
      """)
  void refusesAnUnknownFieldUnlessAnOpenAttemptMayHaveDroppedIt(
      String connector, String callName, String field, String knownFields) throws IOException {
    configure(connector);
    CallKind kind = CallKind.valueOf("CALL_KIND_" + callName);
    fixture.checksPayloadFields = true;
    fixture.setPayload(quote("{" + knownFields + ",'" + field + "':'x'}"));

    Evidence evidence = fixture.runCall(kind);

    assertThat(getKindName(evidence)).isEqualTo("INVALID");
    assertThat(evidence.getMessage()).contains(field);
    assertThat(evidence.getUnsendable()).isFalse();
    assertThat(fixture.server.requests).isEmpty();

    fixture.checksPayloadFields = false;
    fixture.runCall(kind, 500, "");
    fixture.checksPayloadFields = true;
    fixture.setPayload(quote("{" + knownFields + ",'" + field + "':null}"));
    fixture.runCall(kind, 500, "");
    assertThat(fixture.server.requests).hasSize(2);
  }

  private void configure(String connector) throws IOException {
    String timing = ", contract: {request_lifetime: 1m, lookup_lag: 1s}";
    Map<String, String> extras =
        Map.of(
            "slack",
            timing + ", messages_never_deleted: true",
            "github",
            timing,
            "kubernetes",
            ", namespace: n, contract: {key_retention: 1h}");
    Path token = Files.writeString(directory.resolve("token"), "vendor-token");
    fixture.configure(
        "connector: %s, url: '$URL', token: 'file:%s'%s"
            .formatted(connector, token, extras.getOrDefault(connector, "")));
    fixture.request.setTarget(
        Map.of("slack", "C0001", "github", "balsa/app").getOrDefault(connector, "cus_1"));
    fixture.handle = connector.equals("stripe") ? "pi_1" : "";
  }

  private static String quote(String json) {
    return json.replace('\'', '"');
  }
}
