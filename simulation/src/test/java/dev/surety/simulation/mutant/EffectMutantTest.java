package dev.surety.simulation.mutant;

import static dev.surety.simulation.mutant.Detector.WRONG_RESULT;

import java.util.List;

class EffectMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "SEND_BEFORE_COMMIT",
            "core.reconcile.CallRunner",
            "command.setProvider(lane.id.provider()).setTarget(lane.id.target()).setSender(sender);",
            """
        if (command.hasOffset()) {
          var keys = new StreamKeys(lane.id.stream());
          var open = state.getOpenObligation(keys, command.getOffset());
          permit.recordCommit();
          startCall(
              new Call(lane, keys, command.getOffset(), open, state.getProvider(open),
                  CallKind.CALL_KIND_SEND, Attempt.getDefaultInstance(), null, 0, fingerprint, permit),
              "", context.getMonotonicNs());
          return;
        }
        command.setProvider(lane.id.provider()).setTarget(lane.id.target()).setSender(sender);
        """,
            Detector.simulate("send without an attempt")),
        new Mutant(
            "REFUSAL_CLEARS_DOUBT",
            "core.effect.EvidenceRules",
            "EVIDENCE_KIND_NOT_APPLIED -> keepOpen(answered);",
            "EVIDENCE_KIND_NOT_APPLIED -> keepOpen(answered.toBuilder()"
                + ".setHistory(answered.getHistory().toBuilder().clearAttempts()).build());",
            Detector.explore(WRONG_RESULT)),
        new Mutant(
            "PASS_HEAD_IN_DOUBT",
            "core.obligation.EffectApplier",
            "ObligationWriter.updateObligation(stream, offset, result);",
            """
        ObligationWriter.updateObligation(stream, offset, result);
        if (EffectRules.mayHaveEffect(result) && result.hasNextOffset()) {
          long nextOffset = result.getNextOffset();
          var lane = stream.state.findLane(stream.keys, result.getProvider(), result.getTarget());
          stream.store.put(
              stream.keys.createKey(dev.surety.core.state.Table.LANES, result.getProvider(), result.getTarget()),
              lane.toBuilder().setHeadOffset(nextOffset).build());
          var next = stream.state.getOpenObligation(stream.keys, nextOffset);
          ObligationWriter.updateObligation(
              stream, nextOffset, next.toBuilder().clearPreviousOffset().build());
        }
        """,
            Detector.simulate("reordered effect")),
        new Mutant(
            "IGNORE_KEY_WINDOW",
            "core.effect.EffectRules",
            "contract.hasKeyRetentionMs() && !obligation.getKeyWindowClosed();",
            "contract.hasKeyRetentionMs();",
            Detector.explore("duplicate effect")),
        new Mutant(
            "RESEND_UNCONFIRMED_WITHOUT_KEY",
            "core.effect.EffectRules",
            "|| obligation.getKeyWindowClosed() || !contract.hasKeyRetentionMs() || isKeyWindowUncertain(obligation, contract, now)",
            "",
            Detector.simulate("duplicate effect")),
        new Mutant(
            "RESEND_UNCONFIRMED_AFTER_KEY_WINDOW",
            "core.effect.EffectRules",
            "|| obligation.getKeyWindowClosed() || !contract.hasKeyRetentionMs() || isKeyWindowUncertain",
            "|| !contract.hasKeyRetentionMs() || isKeyWindowUncertain",
            Detector.exploreAllReplies("duplicate effect")),
        new Mutant(
            "FINAL_DOUBT_NEEDS_NO_LAPSE",
            "core.effect.StepRules",
            "EffectRules.isDoubtFinal(obligation, contract, lapsedAttemptNumbers)",
            "EffectRules.isDoubtFinal(obligation, contract, List.of(1, 2))",
            Detector.explore("reordered")),
        new Mutant(
            "KEY_WINDOW_CLOSES_EARLY",
            "core.effect.Contracts",
            "contract.getKeyRetentionMs() / 2;",
            "contract.getKeyRetentionMs() * 3 / 8;",
            Detector.simulate("unjustified outcome")),
        new Mutant(
            "ABORT_WITHOUT_LOOKUP",
            "core.effect.StepRules",
            "observed.test(NEEDS_LOOKUP_BEFORE_ABORT)",
            "false",
            Detector.simulate("unjustified outcome")),
        new Mutant(
            "ABORT_ACKNOWLEDGED_JOB",
            "core.effect.StepRules",
            "EffectRules.hasAcknowledgedSend(obligation)",
            "false",
            Detector.simulate("unjustified outcome")),
        new Mutant(
            "TRUST_EARLY_LOOKUP",
            "core.reconcile.LapseClock",
            "long lapseNs = stopNs + waitNs;",
            "long lapseNs = nowNs;",
            Detector.simulate(WRONG_RESULT)),
        new Mutant(
            "ACCEPT_STALE_LOOKUP",
            "core.effect.EvidenceRules",
            "for (int number : evidence.getLapsedAttemptNumbersList()) {",
            "for (int number : evidence.getLapsedAttemptNumbersCount() == 0"
                + " ? new int[0] : new int[] {1, 2, 3}) {",
            Detector.explore(WRONG_RESULT)),
        new Mutant(
            "ACCEPT_STALE_DECLINE",
            "core.effect.EvidenceRules",
            "answersSend ? awaited :",
            "answersSend ? true :",
            Detector.explore(WRONG_RESULT)),
        new Mutant(
            "ACCEPT_STALE_LOOKUP_DECLINE",
            "core.effect.EvidenceRules",
            "evidence.getAttemptNumber() == obligation.getHistory().getAttemptCount();",
            "true;",
            Detector.explore(WRONG_RESULT)),
        new Mutant(
            "LEADER_CHANGE_STOPS_SENDER",
            "core.reconcile.LapseClock",
            "getLatestLeaseStartNs(attempt, nowNs) + maxSendDelayNs",
            "nowNs",
            Detector.simulate(WRONG_RESULT)),
        new Mutant(
            "REPLACEMENT_STOPS_SENDER",
            "core.partition.Partition",
            "ports.process().hasExited().test(sender)",
            "true",
            Detector.simulate(WRONG_RESULT)),
        new Mutant(
            "IGNORE_PINNED_PROVIDER",
            "core.state.PartitionState",
            "version == current.getVersion() ||",
            "true ||",
            Detector.simulate(WRONG_RESULT)));
  }
}
