package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.effect.EffectRules;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ResolveDoubt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixture's key_retention is 60 s, and its doubt_timeout 120 s. */
class PendingWithoutLookupTest extends EffectTestBase {
  static List<Contract> listContracts() {
    Contract keyless = Contract.newBuilder().setRequestLifetimeMs(2_000).build();
    return List.of(
        KEYS,
        KEYS.toBuilder().setRequestLifetimeMs(2_000).build(),
        keyless,
        keyless.toBuilder().setAbort(true).build());
  }

  @ParameterizedTest
  @MethodSource("listContracts")
  void refusesADenialButNotAnUnknownOutcome(Contract contract) {
    startPartition(contract, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    recordObligation("s");
    advanceSeconds(10);

    assertThat(resolveDoubt(Cause.CAUSE_DECLINED)).isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);
    assertThat(resolveDoubt(Cause.CAUSE_OUTCOME_UNKNOWN))
        .isEqualTo(ErrorCode.ERROR_CODE_UNSPECIFIED);
  }

  @Test
  void refusesADenialAfterManyUnansweredResends() {
    startPartition(
        KEYS.toBuilder().setKeyRetentionMs(3_600_000).build(),
        EVIDENCE_KIND_PENDING,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    setReplies(EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    advanceSeconds(200);

    assertThat(countCalls(CALL_KIND_SEND)).isGreaterThan(20);
    assertThat(resolveDoubt(Cause.CAUSE_DECLINED)).isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);
  }

  @ParameterizedTest
  @MethodSource("listContracts")
  void blocksTheLaneForTheDoubtTimeoutAfterTheLastPendingReply(Contract contract) {
    startPartition(contract, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_UNKNOWN);
    long[] lastPendingMs = {0};
    fixture.provider =
        call -> {
          if (call.kind() != CALL_KIND_SEND) {
            return EVIDENCE_KIND_UNKNOWN;
          }
          lastPendingMs[0] = fixture.getWallMs();
          return EVIDENCE_KIND_PENDING;
        };
    recordObligation("s");
    advanceSeconds(40);
    fixture.restart();
    advanceSeconds((lastPendingMs[0] + 119_000 - fixture.getWallMs()) / 1_000);
    assertThat(getState("s")).isEqualTo("in_doubt");

    advanceSeconds(35);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @ParameterizedTest
  @MethodSource("listContracts")
  void blocksTheLaneAfterAClockStepAndEndsTheDoubtInShortTerms(Contract contract) {
    startPartition(contract, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(1);
    fixture.wallStepMs += 3_600_000;
    advanceSeconds(110);
    assertThat(getState("s")).isEqualTo("in_doubt");

    changeLeaders(8, Duration.ofSeconds(10));

    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsTheDoubtWatchAtEachPendingReply(boolean changesLeader) {
    startPartition(
        KEYS.toBuilder().setKeyRetentionMs(1_000_000).build(),
        EVIDENCE_KIND_PENDING,
        EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(300);
    fixture.wallStepMs += 3_600_000;
    if (changesLeader) {
      fixture.restart();
    }
    advanceSeconds(110);
    assertThat(getState("s")).isEqualTo("in_doubt");

    advanceSeconds(15);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blocksTheLaneWhileAbortsAreAnsweredWithPending(boolean hasKeys) {
    Contract.Builder contract =
        hasKeys ? KEYS.toBuilder() : Contract.newBuilder().setRequestLifetimeMs(2_000);
    startPartition(contract.setAbort(true).build(), EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    recordObligation("s");
    advanceSeconds(600);
    assertThat(getState("s")).isEqualTo("in_doubt");

    setReplies(EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_APPLIED);
    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void resendStillLearnsTheOutcome() {
    startPartition(KEYS, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(10);
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_UNKNOWN);
    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  private ErrorCode resolveDoubt(Cause cause) {
    ResolveDoubt.Builder resolution =
        ResolveDoubt.newBuilder().setOffset(1).setOutcome(EffectRules.createFailure(cause, ""));
    var action = OperatorRequest.newBuilder().setOperator("root").setResolve(resolution);
    List<ErrorCode> codes = new ArrayList<>();
    fixture.partition.handleRequest(
        PartitionRequest.newBuilder().setStream("s").setOperator(action).build(),
        response -> codes.add(response.getError().getCode()));
    advanceSeconds(8);
    return codes.getFirst();
  }
}
