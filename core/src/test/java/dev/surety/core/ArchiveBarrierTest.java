package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_CLEANUP;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_PREPARE;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_DECLINED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PREPARED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_THROTTLED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.leader.ArchiveBarrier;
import dev.surety.core.port.ProviderGateway;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.ArchiveConfiguration;
import dev.surety.protocol.ArchiveState;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Contract;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.GetObligationRequest;
import dev.surety.protocol.ListObligationsRequest;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadOutcomesRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveBarrierTest extends EffectTestBase {
  static final ArchiveConfiguration BARRIER =
      ArchiveConfiguration.newBuilder().setBarrier(true).build();

  @Test
  void sendsOnlyAfterTheUploadOfTheReservation() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    advanceSeconds(60);
    assertThat(fixture.calls).isEmpty();
    assertThat(getState("s")).isEqualTo("archive");
    assertThat(fixture.heldPermitCount).isZero();

    fixture.uploadsStalled = false;
    fixture.uploadLog();

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void sendsIfEachUploadTakesThreeSeconds() {
    runWithSlowUploads(Duration.ofSeconds(3));

    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @Test
  void sendsIfEachUploadTakesFourSeconds() {
    runWithSlowUploads(Duration.ofSeconds(4));

    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @Test
  void usesTheLongLeaseOnlyOnceARestoreWouldKnowOfIt() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    for (int count = 0; count < 30 && getArchiveState().getLongLeaseIndex() == 0; count++) {
      fixture.uploadLog(Duration.ofSeconds(4));
    }
    assertThat(countCalls(CALL_KIND_SEND)).isZero();

    fixture.uploadLog(Duration.ofSeconds(4));
    fixture.restoreArchive(next -> next);

    assertThat(getArchiveState().getLostSuffixesList().getLast().getHadLongLease()).isTrue();
  }

  @Test
  void returnsToTheOrdinaryLeaseOnceUploadsAreFast() {
    runWithSlowUploads(Duration.ofSeconds(4));

    for (int count = 0; count < 30; count++) {
      fixture.uploadLog(Duration.ofSeconds(1));
    }

    assertThat(getArchiveState().getLongLeaseIndex()).isZero();
  }

  private ArchiveState getArchiveState() {
    return fixture.partition.getState().getArchive();
  }

  /** Records an obligation, and completes 30 consecutive uploads of {@code uploadDuration}. */
  private void runWithSlowUploads(Duration uploadDuration) {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    for (int count = 0; count < 30; count++) {
      fixture.uploadLog(uploadDuration);
    }
  }

  @Test
  void sendsALaneOfAKeyedProviderAfterOneUpload() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    recordLane(5);

    fixture.uploadLog();

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(5);
  }

  @Test
  void reservesOnlyTheHeadWithoutKeys() {
    startWithStalledArchive(LOOKUP, EVIDENCE_KIND_APPLIED);
    recordLane(5);

    fixture.uploadLog();

    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @Test
  void successorWaitsForTheUploadOfAnUnfulfilledOutcome() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_DECLINED);
    recordLane(3);

    fixture.uploadLog();
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
    fixture.uploadLog();
    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(2);
  }

  @Test
  void sendWaitsForTheUploadOfItsHandle() {
    startWithStalledArchive(KEYS.toBuilder().setPrepare(true).build(), EVIDENCE_KIND_APPLIED);
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_PREPARED);
    fixture.replyHandle = call -> "handle";
    recordObligation("s");
    assertThat(fixture.calls).isEmpty();

    fixture.uploadLog();
    assertThat(fixture.calls).extracting(call -> call.kind()).containsExactly(CALL_KIND_PREPARE);
    fixture.uploadLog();
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
    fixture.uploadLog(); // The read waits for it.
    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void cleanupWaitsForTheUploadOfTheOutcome() {
    startWithStalledArchive(KEYS.toBuilder().setCleanup(true).build(), EVIDENCE_KIND_APPLIED);
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    fixture.uploadLog();
    advanceSeconds(5);
    assertThat(getStatistics().getCounts().getFulfilledCount()).isOne();
    assertThat(countCalls(CALL_KIND_CLEANUP)).isZero();

    fixture.uploadLog();

    assertThat(countCalls(CALL_KIND_CLEANUP)).isOne();
  }

  /** Old images upload nothing, so only the abort that every history makes can leave them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortWaitsForTheUploadOfItsWithdrawalUnlessThatIsADeadline(boolean isOverdue) {
    startWithStalledArchive(
        KEYS.toBuilder().setAbort(true).setLookupLagMs(0).build(), EVIDENCE_KIND_PENDING);
    setReplies(EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    fixture.processor =
        event ->
            List.of(
                PartitionFixture.createObligation("t")
                    .setTtlMs(isOverdue ? 2_000 : 600_000)
                    .build());
    recordObligation("s");
    fixture.uploadLog();

    if (!isOverdue) {
      startRequest(
          PartitionRequest.newBuilder()
              .setStream("s")
              .setOperator(OperatorRequest.newBuilder().setOperator("root").setCancelOffset(1)));
    }
    advanceSeconds(20);
    assertThat(countCalls(CallKind.CALL_KIND_ABORT) > 0).isEqualTo(isOverdue);

    fixture.uploadLog();
    assertThat(countCalls(CallKind.CALL_KIND_ABORT)).isPositive();
  }

  @Test
  void abortOfCancelledWorkWaitsForTheArchiveOnlyUntilItsDeadline() {
    startWithStalledArchive(
        KEYS.toBuilder().setAbort(true).setLookupLagMs(0).build(), EVIDENCE_KIND_PENDING);
    setReplies(EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("t").setTtlMs(15_000).build());
    recordObligation("s");
    fixture.uploadLog();
    startRequest(
        PartitionRequest.newBuilder()
            .setStream("s")
            .setOperator(OperatorRequest.newBuilder().setOperator("root").setCancelOffset(1)));

    advanceSeconds(14);
    assertThat(countCalls(CallKind.CALL_KIND_ABORT)).isZero();
    advanceSeconds(2);
    assertThat(countCalls(CallKind.CALL_KIND_ABORT)).isPositive();
  }

  @Test
  void anotherSecretNeedsAnotherReservation() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    fixture.credentialFingerprint = 2;

    fixture.uploadLog();
    assertThat(fixture.calls).isEmpty();
    fixture.uploadLog();
    assertThat(fixture.calls).extracting(call -> call.credentialFingerprint()).containsExactly(2L);
  }

  @Test
  void otherSettingsNeedAnotherReservation() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    fixture.changeProvider(provider -> provider.putSettings("url", "other"));

    fixture.uploadLog();
    assertThat(fixture.calls).isEmpty();
    fixture.uploadLog();
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @Test
  void restoreLooksUpALostEffectInsteadOfRepeatingIt() {
    startWithStalledArchive(LOOKUP, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    fixture.uploadLog();
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);

    fixture.restoreArchive(next -> next);

    assertThat(getState("s")).isEqualTo(FULFILLED);
    assertThat(fixture.calls)
        .extracting(call -> call.kind())
        .containsExactly(CALL_KIND_SEND, CALL_KIND_LOOKUP);
  }

  @Test
  void restoreDoesNotDoubtAnObligationWithoutSecrets() {
    startWithStalledArchive(LOOKUP, EVIDENCE_KIND_MISCONFIGURED);
    fixture.credentialFingerprint = ProviderGateway.UNREADABLE_CREDENTIALS;
    recordObligation("s");
    fixture.uploadLog();

    fixture.restoreArchive(next -> next);

    var history = fixture.getObligation("s", 1).getOpen().getHistory();
    assertThat(history.getAttemptCount()).isZero();
    assertThat(history.getEvidence(0).getKind()).isEqualTo(EVIDENCE_KIND_MISCONFIGURED);
    assertThat(fixture.calls).noneMatch(call -> call.tryStartPermit().getAsBoolean());

    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    fixture.credentialFingerprint = 2;
    fixture.changeProvider(provider -> provider.putSettings("url", "other"));
    advanceSeconds(10);
    fixture.uploadLog();
    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void restoreDoesNotDoubtAnExpiredReservation() {
    startWithStalledArchive(LOOKUP, EVIDENCE_KIND_APPLIED);
    fixture.uploadsStalled = false;
    fixture.permitsAvailable = false;
    recordObligation("s");
    for (int count = 0; count < 5; count++) {
      advanceSeconds(5);
      fixture.uploadLog();
    }
    fixture.permitsAvailable = true;

    fixture.restoreArchive(next -> next);

    assertThat(fixture.calls).extracting(call -> call.kind()).containsExactly(CALL_KIND_SEND);
  }

  @Test
  void restoredClusterSettlesNothingBeforeTheConfirmation() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    fixture.permitsAvailable = false;
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("t").setTtlMs(30_000).build());
    recordObligation("first");
    fixture.uploadLog();
    recordObligation("s");
    fixture.uploadLog();

    fixture.restoreArchive(
        next -> next.setArchive(BARRIER.toBuilder().setAwaitsConfirmation(true)));
    advanceSeconds(100);
    assertThat(getState("s")).isEqualTo("archive");
    var cancel = OperatorRequest.newBuilder().setCancelOffset(1);
    assertThat(fixture.operate("s", cancel).getError().getMessage()).contains("recovery confirm");

    fixture.configure(next -> next.setArchive(BARRIER));
    assertThat(getState("s")).isEqualTo("expired/deadline");
  }

  @Test
  void writesNoRequestLaterThanOneLeaseAfterAnUpload() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_THROTTLED);
    recordObligation("s");
    fixture.uploadLog();
    long leaseEndNs = fixture.getUploadStartNs() + ArchiveBarrier.UPLOAD_LEASE_NS;

    advanceSeconds(20);

    assertThat(fixture.calls)
        .hasSizeGreaterThan(1)
        .allMatch(call -> call.leaseEndNs() <= leaseEndNs);
  }

  @Test
  void reservesNoBacklogThatWaitsForPermits() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    fixture.uploadsStalled = false;
    fixture.permitsAvailable = false;
    IntStream.range(0, 100).forEach(index -> recordObligation("s" + index));

    assertThat(IntStream.range(0, 100).filter(index -> isReserved("s" + index))).containsExactly(0);

    fixture.grantPermits();
    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(100);
    assertThat(fixture.heldPermitCount).isZero();
  }

  @Test
  void reservesAQueueUpToHalfASecondOfCalls() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    fixture.uploadsStalled = false;
    IntStream.range(0, 40).forEach(index -> recordObligation("sent" + index));
    fixture.permitsAvailable = false;

    IntStream.range(0, 100).forEach(index -> recordObligation("s" + index));

    assertThat(IntStream.range(0, 100).filter(index -> isReserved("s" + index))).hasSize(21);
  }

  @Test
  void delaysOnlyTheReadsThatCanShowAnUnarchivedFailure() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_DECLINED);
    recordObligation("declined");
    fixture.uploadLog();
    recordObligation("other");

    List<PartitionResponse> responses = startRequest(createRead("declined"));
    assertThat(responses).isEmpty();
    assertThat(getState("other")).isEqualTo("archive");

    fixture.uploadLog();
    assertThat(responses).singleElement().matches(each -> each.getObligation().hasSettled());
  }

  @Test
  void delaysTheReadsOfAFulfilmentButNotTheListOfOpenObligations() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    fixture.uploadLog();

    List<PartitionResponse> reads = startRequest(createRead("s"));
    List<PartitionResponse> feeds =
        startRequest(
            PartitionRequest.newBuilder()
                .setReadOutcomes(ReadOutcomesRequest.newBuilder().setLimit(9)));
    assertThat(reads).isEmpty();
    assertThat(feeds).isEmpty();
    assertThat(
            startRequest(
                PartitionRequest.newBuilder()
                    .setListObligations(ListObligationsRequest.newBuilder().setLimit(9))))
        .hasSize(1);

    fixture.uploadLog();
    assertThat(reads).singleElement().matches(each -> each.getObligation().hasSettled());
    assertThat(feeds).hasSize(1);
  }

  /** The reply to a processor's pause or removal waits for this request. */
  @Test
  void restoredClusterReportsItsConfigurationBeforeTheConfirmation() {
    startPartition(KEYS, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    fixture.configure(next -> next.setArchive(BARRIER.toBuilder().setAwaitsConfirmation(true)));

    List<PartitionResponse> responses =
        startRequest(PartitionRequest.newBuilder().setBulk(BulkRequest.getDefaultInstance()));
    fixture.uploadLog();

    assertThat(responses).singleElement().matches(PartitionResponse::hasBulk);
  }

  @Test
  void reportsAnOperatorsChangeThatTheArchiveLacks() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    recordObligation("s");

    List<PartitionResponse> responses =
        startRequest(
            PartitionRequest.newBuilder()
                .setStream("s")
                .setOperator(OperatorRequest.newBuilder().setOperator("root").setCancelOffset(1)));
    advanceSeconds(4);

    assertThat(responses)
        .extracting(each -> each.getError().getCode())
        .containsExactly(ErrorCode.ERROR_CODE_NOT_ARCHIVED);
  }

  @Test
  void disablingTheArchiveReleasesWaitingWork() {
    startWithStalledArchive(KEYS, EVIDENCE_KIND_APPLIED);
    recordObligation("s");
    advanceSeconds(5);

    fixture.configure(next -> next.clearArchive());

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void testCopyMakesNoCall() {
    startPartition(KEYS, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    fixture.configure(next -> next.setArchive(ArchiveConfiguration.newBuilder().setTestCopy(true)));
    recordObligation("s");
    advanceSeconds(100);

    assertThat(getState("s")).isEqualTo("archive");
    assertThat(fixture.calls).isEmpty();
  }

  private void startWithStalledArchive(Contract contract, EvidenceKind sendReply) {
    startPartition(contract, sendReply, EVIDENCE_KIND_ABSENT);
    fixture.configure(next -> next.setArchive(BARRIER));
    fixture.uploadLog();
    fixture.uploadsStalled = true;
  }

  private void recordLane(int count) {
    fixture.processor =
        event -> Collections.nCopies(count, PartitionFixture.createObligation("target").build());
    recordObligation("s");
  }

  private boolean isReserved(String stream) {
    return fixture
        .partition
        .getState()
        .getOpenObligation(new StreamKeys(stream), 1)
        .hasReservation();
  }

  private static PartitionRequest.Builder createRead(String stream) {
    return PartitionRequest.newBuilder()
        .setStream(stream)
        .setGetObligation(GetObligationRequest.newBuilder().setOffset(1));
  }

  private List<PartitionResponse> startRequest(PartitionRequest.Builder request) {
    List<PartitionResponse> responses = new ArrayList<>();
    fixture.partition.handleRequest(request.build(), responses::add);
    fixture.runUntilIdle();
    return responses;
  }
}
