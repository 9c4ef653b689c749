package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RESOLVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.ProviderCall;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ListObligationsRequest;
import dev.surety.protocol.ObligationFilter;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.ResolveDoubt;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerChange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Consecutive fixtures of one test are a lost history and the restored one, at a single provider.
 * Nothing is sent before {@link #resumeProvider}. An order's obligation is at {@link #FIRST}.
 */
abstract class RestoreTestBase extends OperatorTestBase {
  static final long FIRST = 1;
  static final Contract LOOKUP_ONLY =
      Contract.newBuilder().setLookupLagMs(0).setRequestLifetimeMs(1_000).build();
  static final Contract KEYS_AND_LOOKUP = LOOKUP_ONLY.toBuilder().mergeFrom(KEYS_ONLY).build();
  static final Outcome DENIAL =
      Outcome.newBuilder()
          .setKind(OutcomeKind.OUTCOME_KIND_EXPIRED)
          .setCause(Cause.CAUSE_CANCELLED)
          .build();
  static final Outcome FULFILMENT =
      Outcome.newBuilder().setKind(OutcomeKind.OUTCOME_KIND_FULFILLED).build();

  /** Of every history. */
  final List<ProviderCall> appliedSends = new ArrayList<>();

  RestoreTestBase() {
    startHistory(KEYS_ONLY);
  }

  final void startHistory(Contract contract) {
    fixture = new PartitionFixture(contract);
    fixture.workerResponds = false;
    fixture.permitsAvailable = false;
    fixture.provider = this::answerCall;
  }

  /** Makes the current history one that a release with {@code featureVersion} writes. */
  void restartAtFeatureVersion(int featureVersion) {
    fixture.configure(next -> next.setFeatureVersion(featureVersion));
    fixture.clearStore();
    fixture.restart();
  }

  EvidenceKind answerCall(ProviderCall call) {
    if (call.kind() == CallKind.CALL_KIND_SEND) {
      appliedSends.add(call);
    }
    return listSentKeys().contains(call.obligation().getIdempotencyKey())
        ? EvidenceKind.EVIDENCE_KIND_APPLIED
        : EvidenceKind.EVIDENCE_KIND_ABSENT;
  }

  void processEvents(String... ids) {
    appendEvents(ids);
    runWorker();
  }

  void recordRestore() {
    fixture.partition.stopLeading();
    fixture.permitsAvailable = false;
    fixture.configure(next -> next.setRecoveryCount(next.getRecoveryCount() + 1));
    fixture.deliveries.clear();
    fixture.restart();
  }

  void resumeProvider() {
    fixture.grantPermits();
    for (int count = 0; count < 8; count++) {
      runWorker();
    }
  }

  /** An order sets the timer "bill", and every other event records a charge. */
  void setBillingTimer(long delayMs) {
    long dueAtMs = fixture.getWallMs() + delayMs;
    code =
        (event, output) -> {
          if (event.getType().equals("order")) {
            output.addTimerChanges(TimerChange.newBuilder().setName("bill").setDueAtMs(dueAtMs));
          } else {
            output.addObligations(createObligation("charge"));
            output.addTimerChanges(TimerChange.newBuilder().setName("bill"));
          }
        };
    processEvents("order1");
  }

  PartitionResponse resolveObligation(long offset, Outcome finding) {
    var resolve = ResolveDoubt.newBuilder().setOffset(offset).setOutcome(finding);
    return fixture.operate(STREAM, OperatorRequest.newBuilder().setResolve(resolve));
  }

  void denyObligation(long offset) {
    assertThat(resolveObligation(offset, DENIAL).getError().getMessage()).isEmpty();
  }

  PartitionResponse resubmitObligation(long offset) {
    return fixture.operate(STREAM, OperatorRequest.newBuilder().setResubmitOffset(offset));
  }

  void assertResubmitRequiresDenial(long offset) {
    assertThat(getObligation(offset).getRequiresDenial()).isTrue();
    assertThat(resubmitObligation(offset).getError().getMessage())
        .contains("resolve the obligation as expired");
  }

  List<String> resolveSelection(Outcome finding) {
    return sendPages(createBulkRequest(BULK_ACTION_RESOLVE).setFinding(finding));
  }

  ObligationView getObligation(long offset) {
    return fixture.getObligation(STREAM, offset);
  }

  List<Long> listOffsets(ObligationFilter filter) {
    var request = ListObligationsRequest.newBuilder().setFilter(filter).setLimit(100);
    return fixture
        .send(PartitionRequest.newBuilder().setListObligations(request))
        .getObligations()
        .getObligationsList()
        .stream()
        .map(ObligationView::getOffset)
        .toList();
  }

  ProviderCounts getCounts() {
    return fixture.getStatistics().getProvidersOrThrow(PartitionFixture.PROVIDER).getCounts();
  }

  List<String> listSentKeys() {
    return appliedSends.stream().map(call -> call.obligation().getIdempotencyKey()).toList();
  }

  List<String> listSentTargets() {
    return appliedSends.stream().map(call -> call.obligation().getRequest().getTarget()).toList();
  }

  List<StreamRecord> listRecords() {
    var keys = new StreamKeys(STREAM);
    PartitionState state = fixture.partition.getState();
    return LongStream.range(0, state.getHead(keys).getNextOffset())
        .mapToObj(offset -> state.log.getRecord(keys, offset))
        .toList();
  }

  List<Cause> listCauses() {
    return listRecords().stream()
        .filter(StreamRecord::hasObligationSettled)
        .map(record -> record.getObligationSettled().getOutcome().getCause())
        .toList();
  }
}
