package dev.surety.raft.consensus;

import dev.surety.raft.proto.Voters;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A quorum is a majority of the voters and, during a change, also one of the old voters. */
public final class Quorums {
  private Quorums() {}

  /** Returns the old and the new voters, sorted. */
  public static Set<String> listMembers(Voters voters) {
    Set<String> memberIds = new TreeSet<>(voters.getNodeIdsList());
    memberIds.addAll(voters.getOldNodeIdsList());
    return memberIds;
  }

  static boolean isMember(Voters voters, String nodeId) {
    return voters.getNodeIdsList().contains(nodeId) || voters.getOldNodeIdsList().contains(nodeId);
  }

  static boolean isChanging(Voters voters) {
    return voters.getOldNodeIdsCount() > 0;
  }

  public static boolean hasQuorum(Voters voters, Predicate<String> isIncluded) {
    return voters.getNodeIdsCount() > 0
        && computeQuorumValue(voters, nodeId -> isIncluded.test(nodeId) ? 1 : 0) == 1;
  }

  /** Returns the highest value that a quorum has reached. There must be a voter. */
  static long computeQuorumValue(Voters voters, ToLongFunction<String> getValue) {
    long value = computeMajorityValue(voters.getNodeIdsList(), getValue);
    return isChanging(voters)
        ? Math.min(value, computeMajorityValue(voters.getOldNodeIdsList(), getValue))
        : value;
  }

  static long computeMajorityValue(List<String> nodeIds, ToLongFunction<String> getValue) {
    long[] values = new long[nodeIds.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = getValue.applyAsLong(nodeIds.get(i));
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
