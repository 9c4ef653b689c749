package dev.surety.simulation.mutant;

import java.util.List;

class ConsensusMutantTest extends MutantTest {
  private static final String LOSS =
      "durability|leader completeness|state machine safety|index of a new entry";
  private static final String TWO_LEADERS = "election safety|log matching|leader of term";

  @Override
  List<Mutant> listMutants() {
    return List.of(
        new Mutant(
            "VOTES_TWICE",
            "raft.consensus.Election",
            "state.canVoteFor(candidateId) &&",
            "",
            simulate(TWO_LEADERS)),
        new Mutant(
            "FORGETS_ITS_VOTE_AT_A_CRASH",
            "raft.consensus.Election",
            "state.sendAfterWrites( voterId,",
            "state.sendMessage(voterId,",
            simulate(TWO_LEADERS)),
        new Mutant(
            "VOTES_FOR_AN_OLDER_LOG",
            "raft.consensus.Election",
            "compareLog(request) >= 0 &&",
            "",
            simulate(LOSS)),
        new Mutant(
            "COUNTS_A_VOTE_OF_ANOTHER_TERM",
            "raft.consensus.Election",
            "|| grant.term() != state.getTerm() + (grant.isPreVote() ? 1 : 0)",
            "",
            runScenario("candidateIgnoresAVoteOfAnEarlierTerm")),
        new Mutant(
            "ACKNOWLEDGES_BEFORE_THE_SYNC",
            "raft.consensus.Follower",
            "state.sendAfterWrites(",
            "state.sendMessage(",
            simulate("durability")),
        new Mutant(
            "LEADER_COUNTS_ITS_UNSYNCED_ENTRIES",
            "raft.consensus.Leader",
            "computeCommitIndex(durableIndex)",
            "computeCommitIndex(log.getLastIndex())",
            simulate("durability")),
        new Mutant(
            "COMMITS_AN_EARLIER_TERM_BY_COUNTING",
            "raft.consensus.Leader",
            "index >= firstIndex ? index : 0",
            "index",
            simulate("commit rule")),
        new Mutant(
            "APPENDS_WITHOUT_A_MATCH",
            "raft.consensus.Follower",
            "!log.containsEntry(append.previousTerm(), append.previousIndex())",
            "append.previousIndex() > log.getLastIndex()",
            simulate("log matching")),
        new Mutant(
            "FOLLOWER_COMMITS_PAST_THE_MATCH",
            "raft.consensus.Follower",
            "Math.min(append.commitIndex(), matchIndex)",
            "Math.min(append.commitIndex(), log.getLastIndex())",
            simulate(LOSS)),
        new Mutant(
            "IGNORES_THE_OLD_VOTERS",
            "raft.consensus.Quorums",
            "return isChanging(voters) ?",
            "return false ?",
            simulate(LOSS)),
        new Mutant(
            "READS_WITHOUT_A_NEW_ROUND",
            "raft.consensus.Leader",
            "readIndex), round + 1)",
            "readIndex), 0)",
            simulate("stale read")),
        new Mutant(
            "READS_BEFORE_ITS_FIRST_COMMIT",
            "raft.consensus.Leader",
            "Math.max(log.getCommitIndex(), firstIndex)",
            "log.getCommitIndex()",
            simulate("stale read")),
        new Mutant(
            "NEVER_REPEATS_A_LOST_PROBE",
            "raft.consensus.Replicator",
            "hasResponded && (isProbing",
            "false && (isProbing",
            simulate("liveness")),
        new Mutant(
            "VOTES_BELOW_THE_LOG_FLOOR",
            "raft.consensus.VoteFloor",
            "&& !LogPositions.isOlder(candidateLog, log)",
            "",
            simulate(LOSS)),
        new Mutant(
            "LEARNER_GETS_UNCOMMITTED_ENTRIES",
            "raft.consensus.Leader",
            "? !Quorums.isMember(log.getVoters(), nodeId)",
            "? false",
            runScenario("learnerGetsNoUncommittedEntry")),
        new Mutant(
            "NEW_VOTER_LEARNS_FIRST",
            "raft.consensus.Leader",
            ": !oldIds.contains(nodeId)",
            ": false",
            runScenario("newVoterLearnsOfTheChangeAfterMostOldVoters")),
        new Mutant(
            "CONFIRMS_VOTERS_WITHOUT_A_COMMIT",
            "raft.consensus.VoterChange",
            "index <= startIndex",
            "false",
            runScenario("deposedLeaderDoesNotConfirmItsOutdatedVoters")),
        new Mutant(
            "TRUSTS_VOTERS_FROM_BEFORE_A_MOVE",
            "raft.trust.DiskCheck",
            "knownVoters.committed()",
            "LogPosition.getDefaultInstance()",
            runScenario("deletedReplicaThatReturnsDoesNotReviveTheOldVoters")),
        new Mutant(
            "KEEPS_AN_UNREACHABLE_FLOOR",
            "raft.trust.DiskCheck",
            "repeatCheck(passedVerdict);",
            "",
            runScenario("groupRecoversFromLosingTheUncommittedEntryThatItsVotersWaitFor")),
        new Mutant(
            "ACCEPTS_A_REPLACED_RUN",
            "raft.trust.DiskCheck",
            "senderId.equals(nodeId) || fence.acceptsMessages(senderId, runId)",
            "true",
            simulate(LOSS + "|" + TWO_LEADERS + "|stale read")),
        new Mutant(
            "TAKES_THE_RUN_ON_ITS_IMAGE_FOR_AN_EARLIER_ONE",
            "raft.trust.RunFence",
            "ports.getDisk().marker().getStartIdsList().contains(held.getStartId())",
            "held.getDiskId() == getRun(nodeId).getDiskId()",
            simulate("wrong exit")),
        new Mutant(
            "EMPTY_LOG_IS_NO_VOTE_FLOOR",
            "raft.trust.DiskCheck",
            "|| (isTrusted && hasReachedFloor && recoveryTerm == 0)",
            "",
            Detector.runTest(
                "simulation.consensus.ConsensusSimulationTest#recoversFromDiscardingTwoEmptyLogs")),
        new Mutant(
            "FORGETS_THE_TOKEN_BEFORE_A_SEAL",
            "raft.trust.DiskProofs",
            "|| held.getTokenBeforeSeal() == token",
            "",
            runScenario("replicaThatMissesTheReplyToItsSealRestartsBesideADeadVoter")),
        new Mutant(
            "ANY_QUORUM_CONFIRMS_A_SEAL",
            "raft.trust.DiskProofs",
            "&& confirmingIds.containsAll(own.getSealHolderIdsList())",
            "",
            runScenario("sealIsUsedOnceAlthoughTheGroupHasShrunk")),
        new Mutant(
            "SEAL_GOES_TO_EVERY_PEER",
            "raft.trust.DiskProofs",
            "holderIds.remove(id);",
            "",
            runScenario("sealGoesToTwoOfThreeReachablePeers")),
        new Mutant(
            "STORES_A_SEAL_THAT_A_HOLDER_LACKS",
            "raft.trust.TokenExchange",
            "!isStoredById.containsValue(false)",
            "isStoredById.containsValue(true)",
            runScenario("sealThatOneHolderMissesIsNotStored")),
        new Mutant(
            "UNPROVED_VOTER_NEEDS_A_MAJORITY",
            "raft.trust.DiskVerdict",
            "!isVoter &&",
            "",
            runScenario("emptyReplicaOfFiveWaitsForEveryReport")),
        new Mutant(
            "FIVE_VOTERS_KEEP_A_LOST_FLOOR",
            "raft.trust.DiskVerdict",
            "!StoredFloors.mayDropFloors(voters, reports)",
            "true",
            Detector.runTest(
                "simulation.consensus.ConsensusSimulationTest#fiveVotersGoOnWithoutAnUncommittedEntryThatAStoredFloorNames")),
        new Mutant(
            "THREE_VOTERS_DROP_A_LOST_FLOOR",
            "raft.trust.StoredFloors",
            "Math.max(0, 2 - faultyIds.size())",
            "0",
            Detector.runTest(
                "raft.trust.StoredFloorsTest#threeVotersWaitForAFloorThatNoLogReaches")),
        new Mutant(
            "CHECKS_IN_ONE_ROUND",
            "raft.trust.DiskCheck",
            "earlierReporterIds.addAll(reports.keySet()); reports = new TreeMap<>();",
            "earlierReporterIds.addAll(reports.keySet());",
            runScenario("checkCoversAnEntryThatCommitsBetweenTwoReports")));
  }

  private static Detector simulate(String violationPattern) {
    return new Detector("simulateConsensus", violationPattern, List.of());
  }

  private static Detector runScenario(String methodName) {
    return Detector.runTest("simulation.consensus.ConsensusScenarioTest#" + methodName);
  }
}
