package dev.surety.core.reconcile;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.AttemptHistory;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Command;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.RefusalScope;

/** Ends a call: returns its permit, and commits its evidence or forwards it to the next leader. */
final class ReplyHandler {
  interface NextAttemptStarter {
    /** Runs after the outcome of {@code settling} was submitted. */
    void startNextAttempt(
        Lane lane, StreamKeys keys, OpenObligation settling, boolean isCommitBound);
  }

  private final LeaderContext context;
  private final PartitionState state;
  private final LaneCache lanes;
  private final EvidenceOutbox outbox;
  private final NextAttemptStarter nextAttempts;
  private final EvidenceBuilder evidenceBuilder;
  private final BackoffRecorder backoff;
  private int forwardingCount;
  private boolean closed;

  ReplyHandler(
      LeaderContext context,
      LaneCache lanes,
      EvidenceOutbox outbox,
      NextAttemptStarter nextAttempts) {
    this.context = context;
    state = context.state();
    this.lanes = lanes;
    this.outbox = outbox;
    this.nextAttempts = nextAttempts;
    evidenceBuilder = new EvidenceBuilder(context, lanes);
    backoff = new BackoffRecorder(context);
  }

  boolean isForwardingEvidence() {
    return forwardingCount > 0;
  }

  void close() {
    closed = true;
  }

  void handleReply(Call call, String idempotencyKey, long startNs, long commitNs, Evidence reply) {
    Lane lane = call.lane();
    lane.group.inFlightCount--;
    Evidence evidence = evidenceBuilder.completeEvidence(call, reply);
    // The rejection of a poll that is already in doubt must not pause its account.
    call.permit()
        .complete(
            call.obligation().getAcceptanceInDoubt()
                    && evidence.getKind() == EvidenceKind.EVIDENCE_KIND_MISCONFIGURED
                ? evidence.toBuilder().setScope(RefusalScope.REFUSAL_SCOPE_CALL).build()
                : evidence);
    if (call.triedVersion() != evidence.getSettingsVersion()) {
      // The reply may come from another account, so it is no evidence.
      if (!LookupPages.hasNextPage(evidence)) {
        call.getProgress().triedSettingsVersion = call.triedVersion();
      }
      backoff.recordTimes(call, startNs, evidence);
      lanes.finishOperation(lane);
      return;
    }
    if (call.kind() == CallKind.CALL_KIND_SEND
        && call.attempt() == null
        && EffectRules.isPinned(call.obligation())) {
      // No request was made. As evidence, the reply would close the last attempt.
      backoff.recordReply(call, evidence, call.obligation(), call.obligation());
      lanes.finishOperation(lane);
      return;
    }
    evidence = evidenceBuilder.interpretReply(call, evidence, startNs, !closed);
    if (evidence.getReplayed() || !evidence.getOperation().isEmpty()) {
      evidence = evidence.toBuilder().clearReplayed().clearOperation().build();
    }

    RecordEvidence command =
        RecordEvidence.newBuilder().setOffset(call.offset()).setEvidence(evidence).build();
    if (closed) {
      forwardEvidence(lane, command, idempotencyKey);
      return;
    }
    OpenObligation obligation = state.findOpenObligation(call.keys(), call.offset());
    if (obligation == null) {
      submitEvidence(lane, command, idempotencyKey); // It may be worth a note.
    } else if (obligation.getWithheld()) {
      backoff.recordTimes(call, startNs, evidence);
      backoff.recordReply(call, evidence, obligation, obligation);
      if (RestorePolicy.requiresCommit(obligation, evidence)) {
        submitEvidence(lane, command, idempotencyKey);
      }
    } else {
      Contract contract = call.provider().getContract();
      EvidenceRules.Transition transition =
          EvidenceRules.applyEvidence(obligation, contract, evidence);
      if (transition.outcome() != null) {
        submitEvidence(lane, command, idempotencyKey);
        LaneCycles.deferOutcomeIfUnneeded(
            context, lane, obligation, contract, transition.outcome());
        boolean isCommitBound =
            LaneCycles.isCommitBound(commitNs, context.getMonotonicNs() - startNs);
        nextAttempts.startNextAttempt(lane, call.keys(), obligation, isCommitBound);
      } else {
        backoff.recordTimes(call, startNs, evidence);
        backoff.recordReply(call, evidence, obligation, transition.obligation());
        if (!transition.obligation().equals(obligation)
            || requiresEvidenceCommit(obligation, evidence)) {
          submitEvidence(lane, command, idempotencyKey);
        }
      }
    }
    lanes.finishOperation(lane);
  }

  /** A repeated poll that changes nothing costs no write. */
  private static boolean requiresEvidenceCommit(OpenObligation obligation, Evidence evidence) {
    AttemptHistory history = obligation.getHistory();
    if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_MORE_PAGES) {
      return false;
    }
    if (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_PENDING
        && evidence.getCallKind() == CallKind.CALL_KIND_ABORT
        && !evidence.getInconclusive()
        && !obligation.getAccepted()) {
      return true; // Without a lookup, doubt_timeout counts from the last listed one.
    }
    return history.getEvidenceCount() == 0
        || history.getEvidenceList().getLast().getKind() != evidence.getKind()
        || history.getEvidenceList().getLast().getInconclusive() != evidence.getInconclusive();
  }

  private void submitEvidence(Lane lane, RecordEvidence command, String idempotencyKey) {
    lane.pendingCount++;
    context
        .batcher()
        .submit(
            Command.newBuilder().setStream(lane.id.stream()).setRecordEvidence(command),
            result -> {
              if (result.equals(CommandResult.UNKNOWN)) {
                forwardEvidence(lane, command, idempotencyKey);
              }
              lane.emptying = false;
              lanes.finishOperation(lane);
            });
  }

  private void forwardEvidence(Lane lane, RecordEvidence command, String idempotencyKey) {
    EvidenceKind kind = command.getEvidence().getKind();
    // The next leader prepares again, since the secret of this handle may be replaced by then.
    if (kind != EvidenceKind.EVIDENCE_KIND_MORE_PAGES
        && kind != EvidenceKind.EVIDENCE_KIND_PREPARED) {
      RecordEvidence.Builder identified =
          command.toBuilder()
              .setIdempotencyKey(idempotencyKey)
              .setRecoveryCount(state.getConfiguration().getRecoveryCount());
      forwardingCount++;
      outbox.forwardEvidence(
          PartitionRequest.newBuilder()
              .setStream(lane.id.stream())
              .setLateEvidence(identified)
              .build(),
          () -> forwardingCount--);
    }
  }
}
