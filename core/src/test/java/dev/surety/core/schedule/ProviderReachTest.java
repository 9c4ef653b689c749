package dev.surety.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.control.ProviderReach;
import dev.surety.core.schedule.SimulatedLanes.Reply;
import dev.surety.protocol.AccountId;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.HealthSignals;
import dev.surety.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The schedulers' records of their calls, as each node's controller compares them. */
class ProviderReachTest extends SchedulingFixture {
  private static final int NODE_COUNT = 3;
  private static final Reply APPLIED = new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 0.02);
  private static final Reply TIMEOUT = new Reply(EvidenceKind.EVIDENCE_KIND_UNKNOWN, 2);
  private static final Reply HANGING = new Reply(EvidenceKind.EVIDENCE_KIND_UNKNOWN, 10);
  private static final Reply NOT_SENT = new Reply(EvidenceKind.EVIDENCE_KIND_NOT_SENT, 0.001);
  private static final List<AccountId> ACCOUNTS =
      List.of(AccountId.newBuilder().setProvider("p").build());

  private final List<ProviderReach> reaches =
      Stream.generate(ProviderReach::new).limit(NODE_COUNT).toList();
  private final Set<Integer> accusedIndexes = new HashSet<>();
  private int streamCount;

  /** Of node 1. */
  private int pollDelayMs;

  @BeforeEach
  void startCalls() {
    startCluster(NODE_COUNT, createProvider(400));
    runLoad(3, 120);
  }

  @ParameterizedTest
  @CsvSource({
    "EVIDENCE_KIND_UNKNOWN,2",
    "EVIDENCE_KIND_UNKNOWN,30",
    "EVIDENCE_KIND_MISCONFIGURED,0.02"
  })
  void findsTheOneNodeWhoseCallsFail(EvidenceKind kind, double latencySeconds) {
    lanes.provider =
        request -> request.stream().startsWith("1-") ? new Reply(kind, latencySeconds) : APPLIED;
    runLoad(2.5, 120);

    assertThat(accusedIndexes).containsExactly(1);
  }

  @Test
  void findsTheOneNodeThatCannotConnect() {
    lanes.failsToConnect = request -> request.stream().startsWith("1-");
    runLoad(2.5, 120);

    assertThat(accusedIndexes).containsExactly(1);
  }

  @Test
  void sendLeasesThatEndOnAnOpenConnectionAccuseNoNode() {
    lanes.provider = request -> request.stream().startsWith("1-") ? NOT_SENT : APPLIED;
    runLoad(10, 120);
    assertThat(accusedIndexes).isEmpty();

    lanes.provider = request -> request.stream().startsWith("1-") ? HANGING : APPLIED;
    runLoad(30, 120);
    assertThat(accusedIndexes).containsExactly(1);
  }

  @Test
  void repliesThatTheEventLoopHasNotPolledAccuseNoNode() {
    var unreadReply = new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 4);
    lanes.provider = request -> request.stream().startsWith("1-") ? unreadReply : APPLIED;
    for (int step = 0; step < 45; step++) {
      pollDelayMs = 100 * step;
      runLoad(0.1, 120);
    }

    assertThat(accusedIndexes).isEmpty();
  }

  @Test
  void findsASaturatedNodeWhoseCallsHang() {
    pollDelayMs = 500;
    lanes.provider = request -> request.stream().startsWith("1-") ? HANGING : APPLIED;
    runLoad(3, 120);

    assertThat(accusedIndexes).containsExactly(1);
  }

  @Test
  void acceptsRepliesThatASaturatedNodeGetsLate() {
    var lateReply = new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 1.6);
    lanes.provider = request -> request.stream().startsWith("1-") ? lateReply : APPLIED;
    runLoad(4, 120);

    assertThat(accusedIndexes).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void findsANodeWhoseHangingCallsHoldEveryConcurrencySlot(int concurrency) {
    startCluster(NODE_COUNT, createProvider().setLimit(createConcurrencyLimit(concurrency)));
    List<String> appliedStreams = new ArrayList<>();
    lanes.provider =
        request -> {
          if (request.stream().startsWith("1-")) {
            return HANGING;
          }
          appliedStreams.add(request.stream());
          return APPLIED;
        };

    runLoad(29, 10); // The third call has not timed out yet.
    assertThat(accusedIndexes).containsExactly(1);
    runLoad(16, 10);

    assertThat(appliedStreams.size()).isGreaterThan(200);
    runLoad(135, 10);
    assertThat(accusedIndexes).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void hangingLaneUnderAConcurrencyLimitAccusesNoNodeAndIsRetried(int concurrency) {
    startCluster(NODE_COUNT, createProvider().setLimit(createConcurrencyLimit(concurrency)));
    lanes.provider = request -> request.stream().equals("bad") ? HANGING : APPLIED;
    lanes.addLane(1, "bad");

    runLoad(120, 10);

    assertThat(accusedIndexes).isEmpty();
    assertThat(lanes.log.calls())
        .filteredOn(call -> call.request().stream().equals("bad"))
        .hasSizeGreaterThan(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void outageUnderAConcurrencyLimitAccusesNoNode(int concurrency) {
    startCluster(NODE_COUNT, createProvider().setLimit(createConcurrencyLimit(concurrency)));
    for (int round = 0; round < 30; round++) {
      lanes.provider = request -> APPLIED;
      runLoad(60, 10);
      assertThat(accusedIndexes).as("round %d", round).isEmpty();
      lanes.provider = request -> HANGING;
      runLoad(1 + 4 * round, 10);
    }
  }

  @Test
  void slowCallsInFewSlotsDoNotPutTheirNodeBehindABacklog() {
    startCluster(
        NODE_COUNT, createProvider().setCallTimeoutMs(10_000).setLimit(createConcurrencyLimit(16)));
    lanes.provider =
        request ->
            new Reply(
                EvidenceKind.EVIDENCE_KIND_APPLIED, request.stream().startsWith("slow") ? 9 : 0.2);
    lanes.addBacklog(3_000, 1);
    time.runFor(1);
    lanes.addLane(1, "slow-1");
    time.runFor(7);
    lanes.addLane(1, "slow-2");
    time.runFor(2.5);

    SimulatedLanes.Lane quiet = lanes.addLane(1, "quiet");
    time.runFor(20);

    assertThat(quiet.getLatencySeconds()).isLessThan(2);
  }

  @Test
  void successVerifiesTheNodeAgain() {
    lanes.provider = request -> request.stream().startsWith("1-") ? TIMEOUT : APPLIED;
    runLoad(3, 120);
    assertThat(reaches.get(1).isUnverified()).isTrue();

    lanes.provider = request -> APPLIED;
    runLoad(6, 120);

    assertThat(reaches.get(1).isUnverified()).isFalse();
    assertThat(reaches.get(1).getFault()).isEmpty();
  }

  @Test
  void nodeDoesNotStayUnverifiedForAnAccountThatGetsNoMoreCalls() {
    lanes.provider = request -> request.stream().startsWith("1-") ? TIMEOUT : APPLIED;
    runLoad(3, 120);
    var failingStatus = createStatus(1);
    ProviderReach reach = reaches.get(1);

    reach.compareCalls(increaseAges(failingStatus, 12_000), List.of());
    assertThat(reach.getFault()).isEmpty();
    assertThat(reach.isUnverified()).isTrue();

    reach.compareCalls(increaseAges(failingStatus, 30_000), List.of());
    assertThat(reach.isUnverified()).isFalse();
  }

  @Test
  void outageOfTheProviderAccusesNoNode() {
    List<Reply> failures =
        List.of(TIMEOUT, NOT_SENT, new Reply(EvidenceKind.EVIDENCE_KIND_MISCONFIGURED, 0.02));
    for (int round = 0; round < 60; round++) {
      Reply failure = failures.get(round % failures.size());
      int eventsPerSecond = round % 2 == 0 ? 120 : 10;
      lanes.provider = request -> failure;
      lanes.failsToConnect = request -> failure.equals(NOT_SENT);
      runLoad(random.nextDouble(0.2, 10), eventsPerSecond);
      lanes.failsToConnect = request -> false;
      lanes.provider = request -> APPLIED;
      runLoad(10, eventsPerSecond);
      assertThat(accusedIndexes).as("round %d", round).isEmpty();
    }
  }

  @Test
  void failingLanesOnAQuietNodeAccuseNoNode() {
    lanes.provider =
        request ->
            request.target().startsWith("bad") || random.nextInt(100) == 0 ? TIMEOUT : APPLIED;
    for (int index = 0; index < 5; index++) {
      lanes.addLane(2, "bad-" + index).target = "bad-" + index;
      runLoad(3, 30);
    }
    for (int step = 0; step < 600; step++) {
      lanes.addLane(0, "busy-" + step);
      runLoad(0.1, 0);
    }

    assertThat(accusedIndexes).isEmpty();
  }

  private void runLoad(double seconds, int eventsPerSecond) {
    for (int step = 0; step < 10 * seconds; step++) {
      for (int count = 0; count < eventsPerSecond / 10; count++) {
        int nodeIndex = random.nextInt(NODE_COUNT);
        lanes.addLane(nodeIndex, nodeIndex + "-" + streamCount++).target = "t" + random.nextInt(64);
      }
      time.runFor(0.1);
      List<NodeStatus> statuses =
          IntStream.range(0, NODE_COUNT).mapToObj(this::createStatus).toList();
      for (int index = 0; index < NODE_COUNT; index++) {
        List<NodeStatus> others = new ArrayList<>(statuses);
        reaches.get(index).compareCalls(others.remove(index), others);
        if (!reaches.get(index).getFault().isEmpty()) {
          accusedIndexes.add(index);
        }
      }
    }
  }

  private static NodeStatus increaseAges(NodeStatus status, long elapsedMs) {
    var builder = status.toBuilder();
    var calls = builder.getSignalsBuilder().getAccountsBuilder(0).getFailingBuilder();
    calls
        .setFirstAgeMs(calls.getFirstAgeMs() + elapsedMs)
        .setPrecedingAgeMs(calls.getPrecedingAgeMs() + elapsedMs)
        .setLastFailedAgeMs(calls.getLastFailedAgeMs() + elapsedMs)
        .clearUnansweredAgeMs();
    return builder.build();
  }

  private NodeStatus createStatus(int index) {
    return NodeStatus.newBuilder()
        .setSignals(
            HealthSignals.newBuilder()
                .setPollDelayMs(index == 1 ? pollDelayMs : 0)
                .addAllAccounts(cluster.getNode(index).permitNode.listAccountCalls(ACCOUNTS)))
        .build();
  }
}
