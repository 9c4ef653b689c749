package dev.surety.simulation.mutant;

import java.util.List;

/** The rules of the cluster controller. */
class ControlMutantTest extends MutantTest {
  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "MOVE_WAITS_FOR_A_DEAD_VOTER",
            "core.control.MovePolicy",
            "|| isLost(id));",
            ");",
            Detector.runTest("simulation.control.ControlSimulationTest#recoversOnceFaultsStop")),
        new Mutant(
            "BLOCKED_MOVE_STAYS",
            "core.control.MovePolicy",
            "isBlocked(voterIds, Groups.getFinalIds(placement))",
            "false",
            Detector.runTest("simulation.control.ControlSimulationTest#recoversOnceFaultsStop")),
        new Mutant(
            "REMOVE_A_RUNNING_VOTER",
            "core.control.MovePolicy",
            "!finalIds.contains(id) && observed.isRunning(id)",
            "false",
            Detector.runTest(
                "simulation.control.RepairTest#groupWithADeadVoterGivesUpNoRunningOne")),
        new Mutant(
            "CUT_OFF_NODE_COUNTS_SILENCE",
            "core.control.MembershipPlanner",
            "else if (isCutOff)",
            "else if (false)",
            Detector.runTest("simulation.control.RepairTest#longOutageOfAllNodesMakesNoneDead")),
        new Mutant(
            "NO_TAKEOVER",
            "core.control.LeaderPlanner",
            "successorId.equals(nodeId)",
            "false",
            Detector.runTest(
                "simulation.control.LeadershipTest#stutteringNodeAloneLosesItsLeadersAndOnlyOnce")),
        new Mutant(
            "SICK_OBSERVER_DECIDES",
            "core.control.HealthTracker",
            "(roundTripsMs.length - 1) / 2",
            "roundTripsMs.length - 1",
            Detector.runTest(
                "simulation.control.LeadershipTest#stutteringNodeAloneLosesItsLeadersAndOnlyOnce")),
        new Mutant(
            "SICK_AT_ONCE",
            "core.control.HealthTracker",
            "responseMs * (stepNs / 1e9)",
            "SICK_SCORE",
            Detector.runTest("simulation.control.LeadershipTest#shortStallsMoveNoLeader")),
        new Mutant(
            "NO_BACKOFF",
            "core.control.HealthTracker",
            "2 * health.probationNs",
            "health.probationNs",
            Detector.runTest("simulation.control.LeadershipTest#flappingNodeWaitsLongerEachTime")),
        new Mutant(
            "SICK_SUCCESSOR",
            "core.control.LeaderPlanner",
            "(isStopping || isFit(id, group))",
            "!id.equals(leaderId)",
            Detector.runTest(
                "simulation.control.LeadershipTest#groupsKeepTheirLeadersIfEveryNodeIsUnhealthy")),
        new Mutant(
            "COLD_NODE_GETS_ALL",
            "core.control.CommitWindows",
            "!LeaderLoad.isSaturated(targetNs, sourceNs)",
            "true",
            Detector.runTest(
                "simulation.control.LeadershipTest#returningNodeGetsOneLeaderAtATimeWhileItKeepsUp")),
        new Mutant(
            "TRANSFER_WITHOUT_GAIN",
            "core.control.LeaderPlanner",
            "it.gain() == 0 && it.isPreferred()",
            "it.gain() == 0",
            Detector.runTest("simulation.control.ControlSimulationTest#recoversOnceFaultsStop")),
        new Mutant(
            "NO_PATH_STEPS",
            "core.control.LeaderPlanner",
            "steps.add(transfer);",
            "",
            Detector.runTest(
                "simulation.control.ControlSimulationTest#grownClusterHasEquallyManyReplicasAndLeadersOnEachNode")),
        new Mutant(
            "REPAIR_FILLS_A_DISK",
            "core.metadata.MovePlanner",
            ">= incomingBytes.getOrDefault(id, 0L) + 2 * getStoredBytes(group)",
            ">= 0",
            Detector.runTest("simulation.control.ZoneTest#repairFillsNoDisk")),
        new Mutant(
            "FOURTH_VOTER_BESIDE_A_STOPPED_ONE",
            "core.metadata.MovePlanner",
            "&& mayRaiseQuorum",
            "",
            Detector.runTest("simulation.control.ZoneTest#groupBesideAStoppedVoterGetsNoFourth")),
        new Mutant(
            "WEIGHT_FOLLOWS_NOISE",
            "core.control.LoadTracker",
            "> tolerance",
            "> 0",
            Detector.runTest(
                "simulation.control.LeadershipTest#hourOnABusyOrSkewedClusterMovesNoLeader")),
        new Mutant(
            "OUTAGE_END_IS_A_WITNESS",
            "core.control.ProviderReach",
            "successful.getFirstAgeMs() > getLastFailureAgeMs(own.getFailing(), overdueMs)",
            "true",
            Detector.runTest("core.schedule.ProviderReachTest#outageOfTheProviderAccusesNoNode")));
  }
}
