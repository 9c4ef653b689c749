package dev.surety.simulation.mutant;

import java.util.List;

class SentEventMutantTest extends MutantTest {
  private static final String SENDER = "core.reconcile.EventSender";

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "EVENT_LEAVES_BEFORE_THE_UPLOAD",
            "core.obligation.SentEventApplier",
            "open.setBarrierIndex(stream.state.getEntryIndex());",
            "",
            Detector.runTest("core.SentEventTest#eachHalfWaitsForTheArchive")),
        new Mutant(
            "TARGET_ANSWERS_BEFORE_THE_UPLOAD",
            "core.query.ArchivedReplies",
            "isOperatorChange(request) || request.getAppend().hasSent()",
            "isOperatorChange(request)",
            Detector.runTest("core.SentEventTest#eachHalfWaitsForTheArchive")),
        new Mutant(
            "POSITION_IS_IGNORED",
            "core.stream.ReceiveApplier",
            "origin.getSourceOffset() > skippedOffset",
            "true",
            Detector.runTest("core.SentEventTest#recognizesARepeatAfterTheDeduplicationPeriod")),
        new Mutant(
            "WITHHELD_EVENT_IS_SENT",
            SENDER,
            ".setLookupOnly(head.getWithheld())",
            "",
            Detector.simulateSentEvents("an old event is sent")),
        new Mutant(
            "RECEIVED_EVENT_IS_NEW_WORK",
            "core.stream.ReceiveApplier",
            "createRecord(origin.getLineage().getRecoveryCount())",
            "createRecord()",
            Detector.simulateSentEvents("old work is sent|work is repeated")),
        new Mutant(
            "SETTLEMENT_PASSES_THE_BATCH",
            "core.obligation.SentEventApplier",
            "lane.getHeadOffset() > command.getLastOffset()",
            "false",
            Detector.simulateSentEvents("untrue outcome of a sent event")));
  }
}
