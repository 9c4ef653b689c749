package dev.surety.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.schedule.SimulatedLanes.Lane;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.PermitScope;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.WaitReason;
import java.util.List;
import org.junit.jupiter.api.Test;

class NestedLimitTest extends SchedulingFixture {
  @Test
  void targetRateHoldsAcrossNodesAndIsSharedByThem() {
    startCluster(3, createProvider(200).setTargetLimit(createRateLimit(1, 1000)));
    lanes.addBacklog(300, 3).forEach(lane -> lane.target = "channel");
    List<Lane> others = lanes.addArrivals(50, 29, 3);
    CallLog channel = runFor(30).filterCalls(call -> call.request().target().equals("channel"));

    assertThat(channel.getPeakCount(1)).isEqualTo(1);
    assertThat(channel.countCalls()).isEqualTo(30);
    assertThat(channel.filterCalls(call -> call.nodeIndex() == 2).countCalls()).isBetween(8, 12);
    assertThat(SimulatedLanes.getLatencyQuantile(others, 1)).isLessThan(0.05);
  }

  @Test
  void targetLimitsLeaveTheProviderBudgetUsedAndNewStreamsFast() {
    startCluster(3, createProvider(200).setTargetLimit(createRateLimit(1, 1000)));
    lanes.addBacklog(20_000, 3).forEach(lane -> lane.target = "t" + random.nextInt(400));
    List<Lane> quiet = lanes.addArrivals(10, 19, 3);

    assertThat(runFor(20).countCalls()).isGreaterThan((int) (0.97 * 20 * 200));
    assertThat(SimulatedLanes.getLatencyQuantile(quiet, 0.99)).isLessThan(0.5);
    for (int index = 0; index < 400; index++) {
      String target = "t" + index;
      CallLog calls = lanes.log.filterCalls(call -> call.request().target().equals(target));
      assertThat(calls.getPeakCount(1)).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void accountsHaveTheirOwnRatesAndAreFairInside() {
    var large = AccountDefinition.newBuilder().setLimit(createRateLimit(100, 1000)).build();
    startCluster(
        3,
        createProvider(200).setAccountLimit(createRateLimit(20, 1000)).putAccounts("large", large));
    lanes.addBacklog(5000, 3).forEach(lane -> lane.account = "large");
    lanes.addBacklog(5000, 3).forEach(lane -> lane.account = "small");
    time.runFor(2);
    Lane newcomer = lanes.addLane(1, "newcomer");
    newcomer.account = "small";
    CallLog calls = runFor(10);

    CallLog largeCalls = calls.filterCalls(call -> call.request().account().equals("large"));
    CallLog smallCalls = calls.filterCalls(call -> call.request().account().equals("small"));
    assertThat(largeCalls.countCalls()).isGreaterThan(980);
    assertThat(largeCalls.getPeakCount(1)).isLessThanOrEqualTo(100);
    assertThat(smallCalls.countCalls()).isGreaterThan(195);
    assertThat(smallCalls.getPeakCount(1)).isLessThanOrEqualTo(20);
    assertThat(newcomer.getLatencySeconds()).isLessThan(0.6);
  }

  @Test
  void changeOfOneAccountAffectsOnlyItsScopes() {
    ProviderDefinition.Builder provider =
        createProvider(200).setAccountLimit(createRateLimit(20, 1000)).addPausedAccounts("idle");
    ProviderDefinition before = provider.build();
    startCluster(3, provider);
    lanes.addBacklog(5000, 3).forEach(lane -> lane.account = "changed");
    lanes.addBacklog(5000, 3).forEach(lane -> lane.account = "other");
    time.runFor(2);
    var account = AccountDefinition.newBuilder().setLimit(createRateLimit(100, 1000)).build();
    ProviderDefinition after =
        Accounts.convertToTable(provider.putAccounts("changed", account).build());
    cluster.setProvider(after);
    time.runFor(2);
    CallLog calls = runFor(10);

    assertThat(calls.filterCalls(call -> call.request().account().equals("changed")).countCalls())
        .isBetween(950, 1000);
    assertThat(calls.filterCalls(call -> call.request().account().equals("other")).countCalls())
        .isBetween(190, 200);
    assertThat(ScopeLimit.findAffectedAccounts(before, after)).containsExactly("changed");
    assertThat(ScopeLimit.findAffectedAccounts(after, provider.addPausedAccounts("new").build()))
        .containsExactly("new");
    assertThat(ScopeLimit.findAffectedAccounts(after, provider.setPaused(true).build())).isNull();
  }

  @Test
  void accountInheritsTheCurrentConcurrencyBesideItsOwnRate() {
    var ownLimit = createRateLimit(100, 1000).setConcurrency(8).setInheritsConcurrency(true);
    var definition =
        createProvider()
            .setAccountLimit(createConcurrencyLimit(1))
            .putAccounts("a", AccountDefinition.newBuilder().setLimit(ownLimit).build());

    assertThat(ScopeLimit.of(definition.build(), PermitScope.newBuilder().setAccount("a").build()))
        .isEqualTo(new ScopeLimit(100, 1, false));
  }

  @Test
  void providerConcurrencyIsClusterWide() {
    startCluster(3, createProvider().setLimit(createConcurrencyLimit(10)));
    lanes.addBacklog(5000, 3);

    // A slot is busy for 50 ms per call, plus the commit and the exchange with the issuer.
    assertThat(runFor(10).countCalls()).isGreaterThan((int) (10 * 10 / 0.065));
    assertThat(lanes.log.getPeakConcurrency()).isEqualTo(10);
  }

  @Test
  void targetConcurrencyIsClusterWide() {
    startCluster(3, createProvider().setTargetLimit(createConcurrencyLimit(1)));
    List<Lane> backlog = lanes.addBacklog(60, 3);
    backlog.forEach(lane -> lane.target = "repository");
    time.runFor(5);

    assertThat(lanes.log.countCalls()).isEqualTo(60);
    assertThat(lanes.log.getPeakConcurrency()).isEqualTo(1);
  }

  @Test
  void slotsOfAKilledNodeAreReusedAfterTheCallTimeout() {
    startCluster(3, createProvider().setLimit(createConcurrencyLimit(4)));
    lanes.addLane(2, "killed").remainingCount = 1000;
    time.runFor(1.02);
    cluster.getNode(2).kill();
    lanes.addBacklog(1000, 2);
    time.runFor(3);

    assertThat(runFor(1).getPeakConcurrency()).isEqualTo(4);
    assertThat(lanes.log.getPeakConcurrency()).isEqualTo(4);
  }

  @Test
  void pausedAccountBlocksOnlyItselfAndResumesWithoutPriority() {
    startCluster(3, createProvider(200).addPausedAccounts("paused"));
    List<Lane> paused = lanes.addBacklog(20_000, 3);
    paused.forEach(lane -> lane.account = "paused");
    List<Lane> quiet = lanes.addArrivals(50, 9, 3);

    assertThat(runFor(5).calls()).noneMatch(call -> call.request().account().equals("paused"));
    assertThat(paused.getLast().ticket.getWaitReason()).isEqualTo(WaitReason.WAIT_REASON_PAUSED);
    cluster.setProvider(createProvider(200).build());
    assertThat(runFor(5).countCalls()).isGreaterThan(970);
    assertThat(SimulatedLanes.getLatencyQuantile(quiet, 0.99)).isLessThan(0.5);
  }

  @Test
  void cancelledTicketsGetNoPermitAndHoldNoToken() {
    startCluster(
        3,
        createProvider(20)
            .setAccountLimit(createConcurrencyLimit(5))
            .setTargetLimit(createConcurrencyLimit(1)));
    List<Lane> backlog = lanes.addBacklog(600, 3);
    backlog.forEach(lane -> lane.target = "t" + random.nextInt(4));
    time.runFor(2);
    backlog.forEach(lane -> lane.ticket.cancel());
    time.runFor(0.2);

    assertThat(runFor(2).countCalls()).isZero();
    assertThat(getStatus(0).queueLength()).isZero();
    lanes.addBacklog(12, 3).forEach(lane -> lane.target = "t" + random.nextInt(4));
    assertThat(runFor(2).countCalls()).isEqualTo(12);
  }
}
