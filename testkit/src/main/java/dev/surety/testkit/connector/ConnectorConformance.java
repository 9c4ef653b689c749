package dev.surety.testkit.connector;

import dev.surety.connectors.ContractMessages;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.Evidence.Kind;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.InvalidObligationException;
import dev.surety.sdk.connector.ProviderRequest;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tests a connector and its provider against the contract that the connector declares. It loses
 * responses, repeats requests, delivers them late, and shows the connector a proxy's errors.
 *
 * <p>It cannot measure a bound: the lengths of key_retention and request_lifetime, and lookup_lag
 * under load, remain the provider's word.
 *
 * <p>Each call is shown every status from 100 to 599 with a proxy's bodies. No error but a 422 may
 * be read as final, and of the 2xx statuses only a 202 may be read as pending.
 */
public final class ConnectorConformance {
  private static final Set<Kind> EFFECT_OR_DOUBT =
      EnumSet.of(Kind.APPLIED, Kind.PENDING, Kind.INCONCLUSIVE, Kind.UNCONFIRMED, Kind.UNKNOWN);
  private static final Set<Kind> WITHOUT_FINAL_FAILURE =
      EnumSet.complementOf(EnumSet.of(Kind.DECLINED, Kind.INVALID, Kind.ABORTED));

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
    checks.put("send", () -> expectAppliedOnce(createPreparedObligation()));
    checks.put(
        "foreign_responses",
        () -> ForeignResponses.checkEveryStatus(contract, createPreparedObligation()));
    if (subject.createRefusedSample("example").isPresent()) {
      checks.put("refusal", this::checkRefusal);
    }
    if (contract.prepare()) {
      checks.put("prepare", this::checkPrepare);
    }
    if (contract.keyRetention().isPresent()) {
      checks.put("key_retention", this::checkRepeatedSend);
    }
    if (contract.repeatable()) {
      checks.put("repeatable", this::checkRepeatable);
    }
    if (contract.lookupLag().isPresent()) {
      checks.put("lookup", this::checkLookup);
      checks.put("send_after_lookup", this::checkSendAfterLookup);
    }
    if (contract.abort()) {
      checks.put("abort_before_send", this::checkAbortBeforeSend);
      checks.put("abort_after_send", this::checkAbortAfterSend);
    }
    if (contract.enforcesDeadline()) {
      checks.put("enforces_deadline", this::checkDeadline);
    }
    if (contract.cleanup()) {
      checks.put("cleanup", this::checkCleanup);
    }
    if (subject.setMisconfigured(false)) {
      checks.put("misconfiguration", this::checkMisconfiguration);
    }
    if (contract.lookupLag().isPresent() && subject.setSettlementSuspended(false)) {
      checks.put("slow_settlement", this::checkSlowSettlement);
    }
    if (contract.abort() && subject.setSettlementSuspended(false)) {
      checks.put("abort_before_settlement", this::checkAbortBeforeSettlement);
    }
    // This check comes last, because its effect can make other lookups ambiguous.
    if (contract.lookupLag().isPresent() && subject.setDroppingMarkers(false)) {
      checks.put("dropped_marker", this::checkDroppedMarker);
    }
    return checks;
  }

  private void expectAppliedOnce(TrialObligation obligation) {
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
      evidence = prepareAndSend(obligation);
    } catch (InvalidObligationException e) {
      return; // Refused before any request.
    }
    if (evidence.kind() == Kind.DECLINED_PENDING_ABORT && contract.abort()) {
      expectKind(
          "the abort after a decline", runAbort(obligation), Set.of(Kind.ABORTED, Kind.DECLINED));
    } else {
      expectKind(
          "a refused send",
          evidence,
          Set.of(Kind.DECLINED, Kind.DECLINED_REQUEST, Kind.INVALID, Kind.REFUSED));
    }
    boolean barsKey =
        evidence.kind() == Kind.DECLINED || evidence.kind() == Kind.DECLINED_PENDING_ABORT;
    if (barsKey && contract.keyRetention().isPresent() && obligation.canBuildSend()) {
      obligation.sendRequest(obligation.buildSend().request());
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
    checkConcurrentSends();
  }

  /** Only a reply to the repeat can fulfil an obligation whose first response was lost. */
  private void checkRepeatable() {
    TrialObligation obligation = createPreparedObligation();
    obligation.sendRequest(obligation.buildSend().request());
    waitForSettlement();
    expectKind(
        "a repeated send", obligation.runExchange(obligation.buildSend()), Set.of(Kind.APPLIED));
    require(
        obligation.countEffects() > 0,
        "effect count after a repeated send: expected 1 or 2, actual 0");
  }

  private void checkConcurrentSends() {
    TrialObligation obligation = createPreparedObligation();
    Exchange send = obligation.buildSend();
    Executor executor = task -> Thread.ofPlatform().daemon().start(task);
    Stream.generate(
            () ->
                CompletableFuture.supplyAsync(
                    () -> obligation.sendRequest(send.request()), executor))
        .limit(2)
        .toList()
        .forEach(
            response ->
                expectKind(
                    "one of two concurrent sends",
                    send.responseReader().apply(response.join()),
                    WITHOUT_FINAL_FAILURE));
    waitForSettlement();
    expectEffectCount("after two concurrent sends of one key", obligation, 1);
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
    expectKind("a lookup of an unsent key", absence, listMissingEffectKinds(Kind.ABSENT));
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

  private void checkMisconfiguration() {
    var obligation = new TrialObligation(subject, contract, client, subject::createSample);
    Evidence refusal =
        runWithCondition(subject::setMisconfigured, () -> prepareAndSend(obligation));
    expectKind(
        "a send under a correctable condition", refusal, Set.of(Kind.REFUSED, Kind.MISCONFIGURED));
    expectKind("a send after the correction", prepareAndSend(obligation), Set.of(Kind.APPLIED));
    expectEffectCount("after the correction", obligation, 1);
  }

  private void checkDroppedMarker() {
    TrialObligation obligation = createPreparedObligation();
    runWithCondition(
        subject::setDroppingMarkers,
        () -> obligation.sendRequest(obligation.buildSend().request()));
    TrialObligation.sleep(contract.lookupLag().orElseThrow());
    expectEffectCount("before the lookup", obligation, 1);
    expectKind(
        "a lookup of an effect without its marker",
        obligation.runLookup(),
        listMissingEffectKinds(Kind.APPLIED, Kind.UNKNOWN, Kind.MISCONFIGURED));
  }

  /** With keys, UNTRACEABLE would end a doubt that a resend can resolve. */
  private Set<Kind> listMissingEffectKinds(Kind first, Kind... others) {
    Set<Kind> kinds = EnumSet.of(first, others);
    if (contract.keyRetention().isEmpty() && subject.canLoseEffects()) {
      kinds.add(Kind.UNTRACEABLE);
    }
    return kinds;
  }

  private void checkSlowSettlement() {
    TrialObligation obligation = createPreparedObligation();
    Evidence evidence =
        runWithCondition(
            subject::setSettlementSuspended,
            () -> {
              expectKind(
                  "an unfinished send",
                  obligation.runExchange(obligation.buildSend()),
                  Set.of(Kind.PENDING, Kind.UNCONFIRMED));
              if (contract.keyRetention().isPresent()) {
                expectKind(
                    "a resend of unfinished work",
                    obligation.runExchange(obligation.buildSend()),
                    Set.of(Kind.PENDING, Kind.UNCONFIRMED, Kind.UNKNOWN));
              }
              waitForSettlement();
              return obligation.runLookup();
            });
    expectKind("a lookup of an unfinished send", evidence, Set.of(Kind.PENDING));
    expectKind(
        "a lookup after the settlement",
        obligation.pollUntilSettled(evidence, false),
        Set.of(Kind.APPLIED));
    expectEffectCount("after the settlement", obligation, 1);
  }

  /** The provider may finish the work or stop it, but the abort has to say which. */
  private void checkAbortBeforeSettlement() {
    TrialObligation obligation = createPreparedObligation();
    Evidence abort =
        runWithCondition(
            subject::setSettlementSuspended,
            () -> {
              obligation.runExchange(obligation.buildSend());
              return obligation.runAbort();
            });
    // The runtime repeats an abort that gets no answer.
    Evidence settled =
        abort.kind() == Kind.UNKNOWN
            ? repeatAbortLater(obligation)
            : obligation.pollUntilSettled(abort, true);
    expectKind(
        "an abort of unfinished work", settled, Set.of(Kind.APPLIED, Kind.ABORTED, Kind.DECLINED));
    waitForSettlement();
    expectEffectCount(
        "after " + settled.kind() + " for unfinished work",
        obligation,
        settled.kind() == Kind.APPLIED ? 1 : 0);
  }

  private Evidence repeatAbortLater(TrialObligation obligation) {
    waitForSettlement();
    return runAbort(obligation);
  }

  /** A provider must not take the send for a repeat of the lookup. */
  private void checkSendAfterLookup() {
    TrialObligation obligation = createPreparedObligation();
    obligation.runLookup();
    expectAppliedOnce(obligation);
  }

  private void checkCleanup() {
    TrialObligation sent = createPreparedObligation();
    expectAppliedOnce(sent);
    for (TrialObligation obligation : List.of(sent, sent, createPreparedObligation())) {
      expectKind(
          "a cleanup call",
          obligation.runExchange(obligation.buildCleanup()),
          Set.of(Kind.APPLIED));
    }
    expectEffectCount("after the cleanup", sent, 1);
  }

  private Evidence prepareAndSend(TrialObligation obligation) {
    Evidence evidence = contract.prepare() ? obligation.runPrepare() : Evidence.prepared("");
    return evidence.kind() == Kind.PREPARED
        ? obligation.pollUntilSettled(obligation.runExchange(obligation.buildSend()), false)
        : evidence;
  }

  private static <T> T runWithCondition(Consumer<Boolean> setCondition, Supplier<T> action) {
    setCondition.accept(true);
    try {
      return action.get();
    } finally {
      setCondition.accept(false);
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
    return obligation.pollUntilSettled(obligation.runAbort(), true);
  }

  private void waitForSettlement() {
    TrialObligation.sleep(subject.getSettlementTime());
  }

  static void expectKind(String call, Evidence actual, Set<Kind> expected) {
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
