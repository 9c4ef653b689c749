package dev.surety.testkit.connector;

import dev.surety.connectors.ContractMessages;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.Evidence.Kind;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.InvalidObligationException;
import dev.surety.sdk.connector.ProviderRequest;
import dev.surety.sdk.connector.ProviderResponse;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tests a connector and its provider against the contract that the connector declares. It loses
 * responses, repeats requests, delivers them late, and shows the connector a proxy's errors.
 *
 * <p>It cannot measure a bound: the lengths of key_retention and request_lifetime, and lookup_lag
 * under load, remain the provider's word.
 */
public final class ConnectorConformance {
  private static final Set<Kind> NO_CLAIM =
      EnumSet.of(Kind.UNKNOWN, Kind.THROTTLED, Kind.MISCONFIGURED);
  private static final Set<Kind> EFFECT_OR_DOUBT =
      EnumSet.of(Kind.APPLIED, Kind.PENDING, Kind.UNKNOWN);
  private static final List<String> FOREIGN_BODIES =
      List.of("", "{}", "<html>Error</html>", "{\"truncated");

  private final ConformanceSubject subject;
  private final Contract contract;
  private final HttpClient client;

  private ConnectorConformance(ConformanceSubject subject, HttpClient client) {
    this.subject = subject;
    this.client = client;
    contract = subject.getConnector().declareContract(subject.getConfiguredContract());
    ContractMessages.toMessage(contract); // Throws if the contract is illegal.
  }

  /**
   * Runs every check that applies to the declared contract, and returns their names.
   *
   * @throws AssertionError with one line for each check that failed
   */
  public static List<String> verifyConnector(ConformanceSubject subject) {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      Map<String, Runnable> checks = new ConnectorConformance(subject, client).listChecks();
      List<String> failures = new ArrayList<>();
      checks.forEach(
          (name, check) -> {
            try {
              check.run();
            } catch (AssertionError | RuntimeException e) {
              failures.add(name + ": " + (e instanceof AssertionError ? e.getMessage() : e));
            }
          });
      if (!failures.isEmpty()) {
        throw new AssertionError(
            "connector \"%s\" breaks its contract:\n  %s"
                .formatted(subject.getConnector().getName(), String.join("\n  ", failures)));
      }
      return List.copyOf(checks.keySet());
    }
  }

  private Map<String, Runnable> listChecks() {
    Map<String, Runnable> checks = new LinkedHashMap<>();
    checks.put("send", this::checkSend);
    checks.put("foreign_responses", this::checkForeignResponses);
    if (subject.createRefusedSample("example").isPresent()) {
      checks.put("refusal", this::checkRefusal);
    }
    if (contract.prepare()) {
      checks.put("prepare", this::checkPrepare);
    }
    if (contract.keyRetention().isPresent()) {
      checks.put("key_retention", this::checkRepeatedSend);
    }
    if (contract.lookupLag().isPresent()) {
      checks.put("lookup", this::checkLookup);
    }
    if (contract.abort()) {
      checks.put("abort_before_send", this::checkAbortBeforeSend);
      checks.put("abort_after_send", this::checkAbortAfterSend);
    }
    if (contract.enforcesDeadline()) {
      checks.put("enforces_deadline", this::checkDeadline);
    }
    return checks;
  }

  private void checkSend() {
    TrialObligation obligation = createPreparedObligation();
    Evidence evidence = obligation.runExchange(obligation.buildSend());
    expectKind("a send", obligation.pollUntilSettled(evidence, false), Set.of(Kind.APPLIED));
    expectEffectCount("after APPLIED", obligation, 1);
  }

  private void checkRefusal() {
    var obligation =
        new TrialObligation(
            subject, contract, client, key -> subject.createRefusedSample(key).orElseThrow());
    Evidence evidence;
    try {
      evidence = contract.prepare() ? obligation.runPrepare() : Evidence.prepared("");
      if (evidence.kind() == Kind.PREPARED) {
        evidence =
            obligation.pollUntilSettled(obligation.runExchange(obligation.buildSend()), false);
      }
    } catch (InvalidObligationException e) {
      return; // Refused before any request.
    }
    if (evidence.kind() == Kind.DECLINED_PENDING_ABORT && contract.abort()) {
      expectKind(
          "the abort after a decline", runAbort(obligation), Set.of(Kind.ABORTED, Kind.DECLINED));
    } else {
      expectKind("a refused send", evidence, Set.of(Kind.DECLINED, Kind.INVALID));
    }
    waitForSettlement();
    expectEffectCount("after a refusal", obligation, 0);
  }

  private void checkPrepare() {
    var obligation = new TrialObligation(subject, contract, client, subject::createSample);
    Exchange repeat = obligation.buildPrepare();
    Evidence first = obligation.runPrepare();
    expectKind("a prepare call", first, Set.of(Kind.PREPARED));
    require(!first.handle().isEmpty(), "PREPARED has an empty handle");
    if (contract.keyRetention().isPresent()) {
      String handle = obligation.runExchange(repeat).handle();
      require(
          handle.equals(first.handle()),
          "a repeated prepare call: expected handle " + first.handle() + ", actual " + handle);
    }
    waitForSettlement();
    expectEffectCount("after prepare alone", obligation, 0);
  }

  private void checkRepeatedSend() {
    TrialObligation obligation = createPreparedObligation();
    ProviderRequest first = obligation.buildSend().request();
    obligation.sendRequest(first);
    Exchange immediate = obligation.buildSend();
    obligation.shiftClock(Duration.ofMinutes(1));
    Exchange later = obligation.buildSend();
    require(later.request().getBody().equals(first.getBody()), "a resend has a different body");
    expectKind("an immediate resend", obligation.runExchange(immediate), EFFECT_OR_DOUBT);
    waitForSettlement();
    Evidence evidence = obligation.runExchange(later);
    waitForSettlement();
    expectEffectCount("after three sends of one key", obligation, 1);
    expectKind(
        "a later resend",
        obligation.pollUntilSettled(evidence, false),
        contract.lookupLag().isPresent() ? EFFECT_OR_DOUBT : Set.of(Kind.APPLIED));
  }

  private void checkLookup() {
    TrialObligation unsent = createPreparedObligation();
    TrialObligation sent = createPreparedObligation();
    // Others precede and follow it, so that it is on a later page in either sort order.
    sendOtherObligations();
    sent.sendRequest(sent.buildSend().request());
    sendOtherObligations();
    TrialObligation newest = createPreparedObligation();
    newest.sendRequest(newest.buildSend().request());
    TrialObligation.sleep(contract.lookupLag().orElseThrow());
    for (TrialObligation obligation : List.of(newest, sent)) {
      Evidence evidence = obligation.pollUntilSettled(obligation.runLookup(), false);
      expectKind("a lookup after a lost response", evidence, Set.of(Kind.APPLIED));
      expectEffectCount("after a lookup", obligation, 1);
    }
    Evidence absence = unsent.runLookup();
    expectKind("a lookup of an unsent key", absence, Set.of(Kind.ABSENT));
    expectEffectCount("after a lookup of an unsent key", unsent, 0);
    require(
        !contract.enforcesDeadline() || absence.providerTimeMs().isPresent(),
        "with enforces_deadline, ABSENT has to report the provider's time");
  }

  private void checkAbortBeforeSend() {
    TrialObligation obligation = createPreparedObligation();
    Exchange delayedSend = obligation.buildSend();
    expectKind("an abort of an unsent key", runAbort(obligation), Set.of(Kind.ABORTED));
    obligation.sendRequest(delayedSend.request());
    waitForSettlement();
    expectEffectCount("after a send that arrived after ABORTED", obligation, 0);
    expectKind("a repeated abort", runAbort(obligation), Set.of(Kind.ABORTED));
  }

  private void checkAbortAfterSend() {
    TrialObligation obligation = createPreparedObligation();
    obligation.sendRequest(obligation.buildSend().request());
    waitForSettlement();
    expectEffectCount("before the abort", obligation, 1);
    expectKind("an abort after the effect", runAbort(obligation), Set.of(Kind.APPLIED));
  }

  private void checkDeadline() {
    TrialObligation obligation = createPreparedObligation();
    obligation.shiftClock(contract.requestLifetime().orElseThrow().plusSeconds(10).negated());
    Evidence evidence = obligation.runExchange(obligation.buildSend());
    waitForSettlement();
    expectEffectCount("after a send past its deadline", obligation, 0);
    expectKind("a send past its deadline", evidence, Set.of(Kind.NOT_APPLIED, Kind.UNKNOWN));
  }

  /** A proxy can answer anything, and its answer proves nothing about the effect. */
  private void checkForeignResponses() {
    TrialObligation obligation = createPreparedObligation();
    for (int status : List.of(408, 409, 499, 500, 502, 503, 504)) {
      if (!contract.notAppliedStatuses().contains(status)) {
        expectForeignKind("send", obligation.buildSend(), status, Set.of(Kind.UNKNOWN));
      }
    }
    for (int status : List.of(200, 302, 303)) {
      expectForeignKind("send", obligation.buildSend(), status, EFFECT_OR_DOUBT);
    }
    for (int status : List.of(401, 404, 429)) {
      expectForeignKind("send", obligation.buildSend(), status, NO_CLAIM);
    }
    for (int status : List.of(200, 401, 404, 429, 500, 503)) {
      if (contract.prepare()) {
        expectForeignKind("prepare", obligation.buildPrepare(), status, NO_CLAIM);
      }
      if (contract.lookupLag().isPresent()) {
        expectForeignKind("lookup", obligation.buildLookup(), status, NO_CLAIM);
      }
      if (contract.abort()) {
        expectForeignKind("abort", obligation.buildAbort(), status, NO_CLAIM);
      }
    }
  }

  private static void expectForeignKind(
      String callName, Exchange exchange, int status, Set<Kind> expected) {
    for (String body : FOREIGN_BODIES) {
      Evidence evidence;
      try {
        evidence =
            exchange.responseReader().apply(new ProviderResponse(status, name -> null, body));
      } catch (RuntimeException e) {
        evidence = Evidence.unknown(e.toString()); // As in the runtime.
      }
      expectKind(
          "%s answered by HTTP %d with body '%s'".formatted(callName, status, body),
          evidence,
          expected);
    }
  }

  private void sendOtherObligations() {
    for (int index = 0; index < subject.getPageOverflowCount(); index++) {
      TrialObligation other = createPreparedObligation();
      other.sendRequest(other.buildSend().request());
    }
  }

  private TrialObligation createPreparedObligation() {
    var obligation = new TrialObligation(subject, contract, client, subject::createSample);
    if (contract.prepare()) {
      expectKind("a prepare call", obligation.runPrepare(), Set.of(Kind.PREPARED));
    }
    return obligation;
  }

  private static Evidence runAbort(TrialObligation obligation) {
    return obligation.pollUntilSettled(obligation.runExchange(obligation.buildAbort()), true);
  }

  private void waitForSettlement() {
    TrialObligation.sleep(subject.getSettlementTime());
  }

  private static void expectKind(String call, Evidence actual, Set<Kind> expected) {
    require(
        expected.contains(actual.kind()),
        "%s: expected %s, actual %s %s"
            .formatted(call, EnumSet.copyOf(expected), actual.kind(), actual.message()));
  }

  private static void expectEffectCount(String moment, TrialObligation obligation, int expected) {
    int actual = obligation.countEffects();
    require(
        actual == expected,
        "effect count " + moment + ": expected " + expected + ", actual " + actual);
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new AssertionError(problem);
    }
  }
}
