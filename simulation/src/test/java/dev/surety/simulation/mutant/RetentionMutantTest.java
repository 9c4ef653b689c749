package dev.surety.simulation.mutant;

import java.util.List;

/** What a trim must keep, and what must refuse to work on trimmed history. */
class RetentionMutantTest extends MutantTest {
  private static final String RULES = "core.retention.TrimRules";

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "OPEN_OBLIGATION_IS_TRIMMED",
            RULES,
            "return createHold(TrimBlocker.TRIM_BLOCKER_OPEN_OBLIGATION);",
            "return null;",
            Detector.simulateRetention("unsettled work is trimmed")),
        new Mutant(
            "UNKNOWN_OUTCOME_IS_TRIMMED",
            RULES,
            "OutcomeResolutions.requiresManualResolution(state, keys, offset) ||",
            "",
            Detector.runTest(
                "core.RetentionTest#unknownOutcomeStaysWithItsOriginalUntilAnOperatorDecides")),
        new Mutant(
            "WITHHELD_OBLIGATION_IS_TRIMMED",
            RULES,
            "|| WithheldIndex.isListed(state, keys, offset)",
            "",
            Detector.simulateRetention("unsettled work is trimmed")),
        new Mutant(
            "ORIGINAL_OF_A_COPY_IS_TRIMMED",
            RULES,
            "hold == null && recorded.hasResubmittedAsOffset()",
            "hold == null && offset < 0",
            Detector.runTest(
                "core.RetentionTest#unknownOutcomeStaysWithItsOriginalUntilAnOperatorDecides")),
        new Mutant(
            "CLEANUP_IS_TRIMMED",
            RULES,
            "state.findCleanup(keys, offset) != null",
            "false",
            Detector.runTest("core.RetentionTest#obligationStaysUntilItsCleanupCall")),
        new Mutant(
            "RECENT_OUTCOME_LOSES_ITS_OBLIGATION",
            RULES,
            "findAgeHold(later)",
            "null",
            Detector.simulateRetention("trimmed within the retention")),
        new Mutant(
            "UNPROCESSED_EVENT_IS_TRIMMED",
            RULES,
            "rebuilds ? 0 : checkpoint.getCursor()",
            "rebuilds ? 0 : offset",
            Detector.runTest("core.TrimmedProcessorTest#unprocessedEventStays")),
        new Mutant(
            "HISTORY_OF_A_REBUILD_IS_TRIMMED",
            RULES,
            "rebuilds ? 0 : checkpoint.getCursor()",
            "checkpoint.getCursor()",
            Detector.simulateRetention("history is trimmed")),
        new Mutant(
            "ABSENCE_IS_TRIMMED",
            RULES,
            "offset = Math.min(offset, absenceOffset);",
            "",
            Detector.runTest("core.TrimmedProcessorTest#recordsOfAnAbsenceStayForTheNextDeploy")),
        new Mutant(
            "ID_EXPIRES_WITH_ITS_RECORD",
            "core.retention.TrimmedIds",
            "if (isExpired(timeMs))",
            "if (true)",
            Detector.simulateRetention("idempotency key is reused|repeated id")),
        new Mutant(
            "REUSED_ID_KEEPS_ITS_KEYS",
            "core.state.DerivedIds",
            "if (idGeneration != 0)",
            "if (false)",
            Detector.runTest("core.RetentionTest#idThatIsUsedAgainAfterItsPeriodGetsNewKeys")),
        new Mutant(
            "MARK_GOES_WITH_ITS_EVENT",
            "core.rerun.RerunMarks",
            "&& mark.getReplacedUntilOffset() <= trimmedOffset",
            "",
            Detector.runTest(
                "core.TrimmedProcessorTest#replacedObligationCannotBeResubmittedAfterItsEventIsTrimmed")),
        new Mutant(
            "REBUILD_USES_PARTIAL_HISTORY",
            "core.processor.TrimmedHistory",
            "if (firstOffset == 0)",
            "if (firstOffset >= 0)",
            Detector.simulateRetention("did not see each event|state differs")),
        new Mutant(
            "FEED_OMITS_TRIMMED_OUTCOMES",
            "core.query.OutcomeReader",
            "request.getStartedAtMs() < OutcomeTrims.getExpiryMs(context.state(), chunk, index)",
            "false",
            Detector.runTest(
                "core.TrimmedFeedTest#readerThatHasMissedATrimmedOutcomeGetsAnError")));
  }
}
