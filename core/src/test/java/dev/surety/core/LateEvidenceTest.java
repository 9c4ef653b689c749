package dev.surety.core;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RecordEvidence;
import org.junit.jupiter.api.Test;

class LateEvidenceTest extends EffectTestBase {
  private static final Contract NO_EVIDENCE =
      Contract.newBuilder().setRequestLifetimeMs(1_000).build();

  @Test
  void repeatsTheEvidenceOfADeposedLeaderUntilItIsCommitted() {
    startPartition(NO_EVIDENCE, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    fixture.changeProvider(provider -> provider.setMaxSenderPauseMs(600_000));
    fixture.stallsCall = call -> true;
    recordObligation("s");
    fixture.forwardingFails = true;
    fixture.changeLeader();
    fixture.finishStalledCalls();
    advanceSeconds(60);
    assertThat(getState("s")).isEqualTo("in_doubt");

    fixture.forwardingFails = false;
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void rejectsEvidenceFromAnotherHistory() {
    startPartition(NO_EVIDENCE, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    fixture.stallsCall = call -> true;
    recordObligation("s");
    String key = fixture.calls.getFirst().obligation().getIdempotencyKey();

    sendEvidence("another key", EVIDENCE_KIND_APPLIED);
    sendEvidence(key, EVIDENCE_KIND_DECLINED);
    assertThat(getState("s")).isEqualTo("call_in_flight");
    sendEvidence(key, EVIDENCE_KIND_APPLIED);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  private void sendEvidence(String key, EvidenceKind kind) {
    var evidence =
        RecordEvidence.newBuilder()
            .setOffset(1)
            .setIdempotencyKey(key)
            .setRecoveryCount(1)
            .setEvidence(Evidence.newBuilder().setKind(kind).setAttemptNumber(1));
    fixture.send(PartitionRequest.newBuilder().setStream("s").setLateEvidence(evidence));
  }
}
