package dev.surety.simulation.mutant;

import java.util.List;

class ArchiveMutantTest extends MutantTest {
  private static final String RULES = "core.effect.Reservations";
  private static final String REPLIES = "core.query.ArchivedReplies";
  private static final String WRONG_RESULT = Detector.WRONG_RESULT + "|work is repeated";

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "SEND_BEFORE_THE_UPLOAD",
            RULES,
            "&& archivedIndex >= obligation.getBarrierIndex()",
            "",
            Detector.simulateArchive("lost an obligation that was sent|" + WRONG_RESULT)),
        new Mutant(
            "SUCCESSOR_IGNORES_AN_UNARCHIVED_FAILURE",
            RULES,
            "settled.getBarrierIndex() : index",
            "settled.getBarrierIndex() : 0",
            Detector.exploreRestores("reordered")),
        new Mutant(
            "SEND_BEFORE_THE_UPLOAD_OF_ITS_HANDLE",
            RULES,
            "before.getHandle().equals(after.getHandle())",
            "true",
            Detector.exploreRestores("duplicate effect|with 1 effects")),
        new Mutant(
            "RESERVATION_ADDS_NO_DOUBT",
            "core.obligation.BarrierApplier",
            "return Reservations.assumeLostAttempt(stored, provider, suffix);",
            "return stored;",
            Detector.simulateArchive(WRONG_RESULT)),
        new Mutant(
            "IMAGES_ADD_NO_DOUBT",
            "core.obligation.BarrierApplier",
            "next.getUnprovedStartCount() > state.getConfiguration().getUnprovedStartCount()",
            "false",
            Detector.simulateArchive(WRONG_RESULT)),
        new Mutant(
            "APPLY_TRUSTS_THE_LEADER",
            "core.obligation.EffectApplier",
            "if (stream.state.hasBarrier() && !Reservations.permitsRequest(",
            "if (false && !Reservations.permitsRequest(",
            runTest("successorWaitsForTheUploadOfAnUnfulfilledOutcome")),
        new Mutant(
            "RESERVATION_COVERS_OTHER_SETTINGS",
            RULES,
            "&& reservation.getProviderVersion() == use.providerVersion()",
            "",
            runTest("otherSettingsNeedAnotherReservation")),
        new Mutant(
            "RESERVATION_COVERS_OTHER_SECRETS",
            RULES,
            "&& reservation.getCredentialFingerprint() == use.fingerprint()",
            "",
            runTest("anotherSecretNeedsAnotherReservation")),
        new Mutant(
            "KEY_WINDOW_OPENS_AT_THE_RESTORE",
            RULES,
            "result.setKeyWindowOpenedAtMs(reservation.getStartMs());",
            "",
            Detector.simulateArchive(WRONG_RESULT)),
        new Mutant(
            "RETENTION_STARTS_AT_THE_RESTORE",
            RULES,
            "setNoEffectBeforeMs(reservation.getStartMs())",
            "setNoEffectBeforeMs(suffix.getRecoveredAtMs())",
            Detector.simulateArchive(WRONG_RESULT)),
        new Mutant(
            "FENCED_PROCESS_KEEPS_SENDING",
            "core.leader.ArchiveBarrier",
            "log.getUploadStartNs() + getLeaseNs()",
            "Long.MAX_VALUE",
            Detector.simulateArchive("a fenced process sends")),
        new Mutant(
            "CLEANUP_BEFORE_THE_UPLOAD",
            "core.reconcile.CleanupRunner",
            "!barrier.isArchived(cleanup.getBarrierIndex())",
            "false",
            runTest("cleanupWaitsForTheUploadOfTheOutcome")),
        new Mutant(
            "READ_SHOWS_AN_UNARCHIVED_FAILURE",
            REPLIES,
            "state.getHead(new StreamKeys(request.getStream())).getUnfulfilledIndex()",
            "0",
            Detector.simulateArchive("lost what a client was told")),
        new Mutant(
            "OPERATOR_IS_ANSWERED_BEFORE_THE_UPLOAD",
            REPLIES,
            "return state.getAppliedIndex();",
            "return 0;",
            runTest("reportsAnOperatorsChangeThatTheArchiveLacks")));
  }

  private static Detector runTest(String methodName) {
    return Detector.runTest("core.ArchiveBarrierTest#" + methodName);
  }
}
