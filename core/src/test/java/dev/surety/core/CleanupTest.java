package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.protocol.CallKind.CALL_KIND_CLEANUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.EvidenceKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CleanupTest {
  private final PartitionFixture fixture =
      new PartitionFixture(PartitionFixture.KEYS_ONLY.toBuilder().setCleanup(true).build());

  @Test
  void cleansUpOnceAndOnlyAfterTheOutcomeIsCommitted() {
    fixture.stallsCall = call -> call.kind() == CALL_KIND_SEND;
    fixture.append("stream", createEvent("1", "target"));
    fixture.commitsStalled = true;
    fixture.finishStalledCalls();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.calls).extracting(ProviderCall::kind).containsExactly(CALL_KIND_SEND);

    fixture.resumeCommits();
    fixture.advanceTime(Duration.ofSeconds(1));
    fixture.restart();
    fixture.advanceTime(Duration.ofMinutes(10));

    assertThat(fixture.calls)
        .extracting(ProviderCall::kind)
        .containsExactly(CALL_KIND_SEND, CALL_KIND_CLEANUP);
    assertThat(fixture.heldPermitCount).isZero();
  }

  @Test
  void repeatsAFailedCleanupWithBackoffAndAcrossARestart() {
    fixture.provider =
        call -> call.kind() == CALL_KIND_SEND ? EVIDENCE_KIND_APPLIED : EVIDENCE_KIND_UNKNOWN;
    fixture.append("stream", createEvent("1", "target"));
    fixture.advanceTime(Duration.ofHours(1));
    assertThat(fixture.calls).hasSizeBetween(20, 60);

    fixture.calls.clear();
    fixture.provider = call -> EVIDENCE_KIND_APPLIED;
    fixture.restart();
    fixture.advanceTime(Duration.ofHours(1));

    assertThat(fixture.calls).extracting(ProviderCall::kind).containsExactly(CALL_KIND_CLEANUP);
  }

  @Test
  void triesCurrentSettingsButNeedsADayToAcceptThatTheyFindNoObject() {
    fixture.provider =
        call ->
            call.kind() == CALL_KIND_SEND || call.provider().getVersion() == 2
                ? EVIDENCE_KIND_APPLIED
                : EVIDENCE_KIND_UNKNOWN;
    fixture.append("stream", createEvent("1", "target"));
    fixture.configure(
        configuration ->
            configuration.setProviders(0, configuration.getProviders(0).toBuilder().setVersion(2)));
    fixture.advanceTime(Duration.ofMinutes(1));
    assertThat(fixture.calls)
        .extracting(call -> call.provider().getVersion())
        .containsExactly(1L, 1L, 2L, 1L, 2L);

    fixture.advanceTime(Duration.ofHours(25));
    fixture.calls.clear();
    fixture.advanceTime(Duration.ofHours(1));

    assertThat(fixture.calls).isEmpty();
  }

  @Test
  void triesAReplacedSecretAlthoughEachTermAllowsOneCall() {
    fixture.provider =
        call -> call.kind() == CALL_KIND_SEND ? EVIDENCE_KIND_APPLIED : EVIDENCE_KIND_UNKNOWN;
    fixture.append("stream", createEvent("1", "target"));
    fixture.credentialFingerprint = 2;

    for (int term = 0; term < 20; term++) {
      fixture.restart();
      fixture.advanceTime(Duration.ofMillis(500));
    }

    assertThat(fixture.calls).extracting(ProviderCall::credentialFingerprint).contains(0L);
  }

  @Test
  void delaysTheCleanupWhileAnUnansweredSendCanStillArrive() {
    fixture.configure(
        configuration ->
            configuration.setProviders(
                0,
                configuration.getProviders(0).toBuilder()
                    .setVersion(2)
                    .setMaxSenderPauseMs(20_000)));
    fixture.provider =
        call -> fixture.calls.size() == 1 ? EVIDENCE_KIND_UNKNOWN : EVIDENCE_KIND_APPLIED;
    fixture.append("stream", createEvent("1", "target"));
    fixture.advanceTime(Duration.ofSeconds(34)); // The network adds a quarter of key_retention.
    assertThat(fixture.calls)
        .extracting(ProviderCall::kind)
        .containsExactly(CALL_KIND_SEND, CALL_KIND_SEND);

    fixture.advanceTime(Duration.ofSeconds(2));

    assertThat(fixture.calls.getLast().kind()).isEqualTo(CALL_KIND_CLEANUP);
  }

  @Test
  void abortsAPreparedObjectThatExpiresUnused() {
    var prepared =
        new PartitionFixture(
            PartitionFixture.KEYS_ONLY.toBuilder().setPrepare(true).setAbort(true).build());
    prepared.replyHandle = call -> "intent";
    prepared.provider =
        call ->
            switch (call.kind()) {
              case CALL_KIND_PREPARE -> EvidenceKind.EVIDENCE_KIND_PREPARED;
              case CALL_KIND_ABORT -> EvidenceKind.EVIDENCE_KIND_ABORTED;
              default -> EvidenceKind.EVIDENCE_KIND_THROTTLED;
            };
    prepared.processor =
        event -> List.of(PartitionFixture.createObligation("target").setTtlMs(1_000).build());
    prepared.append("stream", createEvent("1", "target"));
    prepared.advanceTime(Duration.ofMinutes(1));
    prepared.restart();
    prepared.advanceTime(Duration.ofMinutes(10));

    assertThat(prepared.getObligation("stream", 1).hasOpen()).isFalse();
    assertThat(prepared.calls)
        .filteredOn(call -> call.kind() == CallKind.CALL_KIND_ABORT)
        .extracting(ProviderCall::handle)
        .containsExactly("intent");
  }
}
