package dev.surety.simulation.control;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A Raft group as its controllers see it: a leader, voters, and how long their changes take. */
final class ModelGroup {
  final int index;
  Set<String> voterIds;
  @Nullable String leaderId;
  long term;
  double commandsPerSecond = 100;

  /** The voters of the change under way, or those of the group. */
  Set<String> nextVoterIds;

  private @Nullable String candidateId;
  private long electionMs;
  private long changeEndMs;

  ModelGroup(int index, List<String> initialIds) {
    this.index = index;
    voterIds = new TreeSet<>(initialIds);
    nextVoterIds = voterIds;
  }

  boolean isChanging() {
    return !nextVoterIds.equals(voterIds);
  }

  void startElection(String nodeId, long nowMs) {
    endTerm();
    candidateId = nodeId;
    electionMs = nowMs;
  }

  void startChange(Set<String> ids, long endMs) {
    if (!isChanging()) {
      nextVoterIds = ids;
      changeEndMs = endMs;
    }
  }

  /** Returns the voters that were added in this step. */
  List<String> runStep(Predicate<String> canVote, RandomGenerator random, long nowMs) {
    List<String> availableIds = voterIds.stream().filter(canVote).toList();
    boolean hasQuorum = 2 * availableIds.size() > voterIds.size();
    if (leaderId != null && !(hasQuorum && availableIds.contains(leaderId))) {
      endTerm();
      electionMs = nowMs + random.nextInt(1200);
    } else if (leaderId == null && hasQuorum && nowMs >= electionMs) {
      leaderId =
          candidateId != null && availableIds.contains(candidateId)
              ? candidateId
              : availableIds.get(random.nextInt(availableIds.size()));
      term++;
    } else if (isChanging() && nowMs >= changeEndMs) {
      List<String> addedIds = nextVoterIds.stream().filter(id -> !voterIds.contains(id)).toList();
      if (addedIds.stream().allMatch(canVote)) {
        voterIds = nextVoterIds;
        return addedIds;
      }
      nextVoterIds = voterIds;
    }
    return List.of();
  }

  private void endTerm() {
    leaderId = null;
    candidateId = null;
    nextVoterIds = voterIds;
  }
}
