package dev.surety.simulation.mutant;

import java.util.List;

/** The rules that keep the limits while a new issuer uses the slots that nodes claim. */
class IssuerMutantTest extends MutantTest {
  private static final Detector LIMITS =
      Detector.runTest("core.schedule.IssuerFailoverTest#limitsHoldBesideADeposedIssuer");

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "REUSE_CLAIMABLE_SLOTS",
            "core.schedule.ClaimableSlots",
            "return expiredSlots.size();",
            "return 0;",
            LIMITS),
        new Mutant(
            "CLAIM_RELEASED_SLOTS", "core.schedule.ScopeSlots", "startNs > timeNs", "true", LIMITS),
        new Mutant(
            "CLAIM_NEVER_EXPIRES",
            "core.schedule.IssuerLease",
            "ageNs + fenceDurationNs <= Timing.CLAIM_RETENTION_NS",
            "true",
            LIMITS),
        new Mutant(
            "CLAIM_SKIPS_A_TERM",
            "core.schedule.SlotClaims",
            "issuerTerm != term + 1",
            "issuerTerm <= term",
            Detector.runTest(
                "core.schedule.IssuerFailoverTest#claimIsVoidAfterAnIssuerThatDidNotReceiveIt")),
        new Mutant(
            "REUSE_CLAIMABLE_PERMITS",
            "core.schedule.ClaimableSlots",
            "return count;",
            "return 0;",
            LIMITS));
  }
}
