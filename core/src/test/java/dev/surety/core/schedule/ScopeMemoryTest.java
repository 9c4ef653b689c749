package dev.surety.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.RefusalScope;
import dev.surety.protocol.WaitReason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Many accounts that each have one lane, and whose first call gets a Retry-After of a minute. */
class ScopeMemoryTest extends SchedulingFixture {
  private static final int ACCOUNT_COUNT = 5000;
  private static final int RETRY_AFTER_S = 60;

  private final Map<String, List<Double>> callTimes = new HashMap<>();
  private final Map<String, PermitSource.Ticket> tickets = new HashMap<>();
  private RefusalScope refusalScope = RefusalScope.REFUSAL_SCOPE_ACCOUNT;

  @ParameterizedTest
  @EnumSource(names = {"REFUSAL_SCOPE_ACCOUNT", "REFUSAL_SCOPE_TARGET"})
  void keepsFewScopesAndBudgetsAndObeysEachRetryAfter(RefusalScope scope) {
    refusalScope = scope;
    startCluster(1, createProvider());
    requestFirstCalls();
    time.runFor(20);

    assertThat(cluster.getNode(0).permitNode)
        .extracting("scheduler.providers.p.children", InstanceOfAssertFactories.MAP)
        .hasSizeLessThan(1200);
    assertThat(cluster.getNode(0).permitNode)
        .extracting("issuerRole.issuer.budgets", InstanceOfAssertFactories.MAP)
        .hasSizeLessThan(1200);
    assertThat(tickets.values())
        .allMatch(ticket -> ticket.getWaitReason() == WaitReason.WAIT_REASON_THROTTLED);
    for (int index = 0; index < ACCOUNT_COUNT; index += 2) { // As an eviction of the lane does.
      tickets.get("a" + index).cancel();
      requestCall("a" + index);
    }

    time.runFor(RETRY_AFTER_S);
    assertThat(callTimes.values())
        .hasSize(ACCOUNT_COUNT)
        .allMatch(times -> times.size() == 2 && times.get(1) >= times.get(0) + RETRY_AFTER_S);
    assertThat(getStatus(0).queueLength()).isZero();
  }

  @Test
  void resumeEndsTheSavedPauses() {
    startCluster(1, createProvider());
    requestFirstCalls();
    time.runFor(20);

    cluster.setProvider(createProvider().setVersion(1).setResumeCount(1).build());
    time.runFor(10);

    assertThat(callTimes.values()).hasSize(ACCOUNT_COUNT).allMatch(times -> times.size() == 2);
  }

  @Test
  void providerAtTheLimitWaitsForItsPausesAndAnotherDoesNot() {
    startCluster(1, createProvider());
    cluster.setProvider(createProvider().setName("other").build());
    cluster.getNode(0).permitNode.setMaxScopeBytes(1 << 20);
    requestFirstCalls();
    time.runFor(20);

    assertThat(callTimes.size()).isBetween(200, 2000);
    assertThat(cluster.getNode(0).getPermits().tryAcquire(createRequest("other", "a"))).isNotNull();

    time.runFor(50 * RETRY_AFTER_S);
    assertThat(callTimes.values()).hasSize(ACCOUNT_COUNT).allMatch(times -> times.size() == 2);
  }

  @ParameterizedTest
  @CsvSource({
    "EVIDENCE_KIND_MISCONFIGURED, REFUSAL_SCOPE_ACCOUNT",
    "EVIDENCE_KIND_MISCONFIGURED, REFUSAL_SCOPE_TARGET",
    "EVIDENCE_KIND_THROTTLED, REFUSAL_SCOPE_ACCOUNT"
  })
  void refusedAccountsAboveTheLimitDoNotStopAHealthyAccount(EvidenceKind kind, RefusalScope scope) {
    startCluster(1, createProvider());
    SimulatedCluster.Node node = cluster.getNode(0);
    node.permitNode.setMaxScopeBytes(1 << 20); // 256 scopes.
    Evidence refusal = Evidence.newBuilder().setKind(kind).setScope(scope).build();
    for (int index = 0; index < 400; index++) {
      PermitRequest request = createRequest("p", "a" + index);
      node.schedule(
          0,
          () ->
              node.getPermits()
                  .enqueue(
                      request,
                      permit -> {
                        if (permit.tryStart()) {
                          permit.complete(refusal);
                        }
                      }));
    }
    time.runFor(10);

    assertThat(node.getPermits().tryAcquire(createRequest("p", "healthy"))).isNotNull();
  }

  private void requestFirstCalls() {
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      requestCall("a" + index);
    }
  }

  private void requestCall(String account) {
    SimulatedCluster.Node node = cluster.getNode(0);
    node.schedule(
        0,
        () ->
            tickets.put(
                account,
                node.getPermits()
                    .enqueue(createRequest("p", account), permit -> runCall(account, permit))));
  }

  private void runCall(String account, Permit permit) {
    if (!permit.tryStart()) {
      requestCall(account);
      return;
    }
    List<Double> times = callTimes.computeIfAbsent(account, unused -> new ArrayList<>());
    times.add(time.getSeconds());
    if (times.size() > 1) {
      permit.complete(Evidence.newBuilder().setKind(EvidenceKind.EVIDENCE_KIND_APPLIED).build());
      return;
    }
    permit.complete(
        Evidence.newBuilder()
            .setKind(EvidenceKind.EVIDENCE_KIND_THROTTLED)
            .setScope(refusalScope)
            .setRetryAfterMs(1000 * RETRY_AFTER_S)
            .build());
    requestCall(account);
  }

  private static PermitRequest createRequest(String provider, String account) {
    return new PermitRequest(
        provider, account, account, "t", PermitRequest.Purpose.SEND, Long.MAX_VALUE, 0, 1, 0);
  }
}
