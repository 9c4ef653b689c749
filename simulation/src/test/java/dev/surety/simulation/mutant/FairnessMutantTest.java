package dev.surety.simulation.mutant;

import java.util.List;

/** Defects that let one stream or failing targets take what others need. */
class FairnessMutantTest extends MutantTest {
  private static final Detector RETRIES =
      Detector.runTest(
          "core.schedule.NoisyStreamTest#failingTargetsTakeATenthOfTheRateLimitWhileHealthyWorkWaits");

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "STREAM_LEAVES_NO_RESERVE",
            "core.share.StreamShares",
            "holding.amount <= RESERVE_DIVISOR * remainingAmount",
            "true",
            Detector.runTest(
                "core.schedule.NoisyStreamTest#slowCallsLeaveDefaultPermitsToStreamsThatStartLater")),
        new Mutant(
            "SHARE_IGNORES_OTHER_NODES",
            "core.schedule.ScopeUsers",
            "hasOtherNodes = grant.hasOtherPermitCount();",
            "",
            Detector.runTest(
                "core.schedule.NoisyStreamTest#slowCallsUseAConfiguredConcurrencyAloneAndLeaveSomeToOthers")),
        new Mutant(
            "RETRY_COUNTS_AS_HEALTHY",
            "core.schedule.PermitScheduler",
            "waiter.isRetry = isRetry(request, innermost);",
            "",
            RETRIES),
        new Mutant(
            "ISSUER_IGNORES_RETRIES",
            "core.schedule.Holder",
            "report.getRetryDemandCount()",
            "0",
            RETRIES),
        new Mutant(
            "TIMERS_WAIT_FOR_A_BACKLOG",
            "core.leader.TimerRunner",
            "from != null && !backlogStreams.isEmpty()",
            "false",
            Detector.runTest("core.TimerTest#backlogOfOneStreamDelaysNoLaterTimerOfAnother")));
  }
}
