package dev.surety.core.control;

import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ReplicaStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.function.ToDoubleFunction;

/**
 * The load of one node's partition leaders during an interval. Medians keep a single hot partition,
 * which would be as busy on any node, from counting.
 *
 * @param leaderCount in which a hot partition counts by its weight, as it does in {@code busyShare}
 * @param busyShare the median share of the time in which a leader's tasks ran or were preempted
 * @param commitNs the median of the leaders' mean commit times. Zero for a leader without commits
 */
public record LeaderLoad(int leaderCount, double busyShare, double commitNs) {
  private static final long SATURATED_COMMIT_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final double SATURATED_COMMIT_RATIO = 2;

  private static final long STALLED_COMMIT_NS = TimeUnit.MILLISECONDS.toNanos(120);
  private static final double STALLED_COMMIT_RATIO = 4;

  /** Whether a leader with {@code commitNs} is worse off than behind the other node's leaders. */
  static boolean isStalled(double commitNs, double otherCommitNs) {
    return commitNs >= STALLED_COMMIT_NS && commitNs >= STALLED_COMMIT_RATIO * otherCommitNs;
  }

  /** Whether work queues up on a node with {@code commitNs}, and not on one with the other time. */
  static boolean isSaturated(double commitNs, double otherCommitNs) {
    return commitNs >= SATURATED_COMMIT_NS && commitNs >= SATURATED_COMMIT_RATIO * otherCommitNs;
  }

  /** Measures the partitions that a node led in one term from {@code before} to {@code after}. */
  public static LeaderLoad measureInterval(
      NodeStatus before, NodeStatus after, long intervalNs, IntUnaryOperator getWeight) {
    List<ReplicaStatus> leaders =
        after.getReplicasList().stream().filter(ReplicaStatus::getLeading).toList();
    int leaderCount = leaders.stream().mapToInt(ReplicaStatus::getPartition).map(getWeight).sum();
    List<LeaderLoad> loads = new ArrayList<>();
    for (ReplicaStatus end : leaders) {
      for (ReplicaStatus start : before.getReplicasList()) {
        if (start.getPartition() == end.getPartition() && start.getTerm() == end.getTerm()) {
          long commitCount = Math.max(1, end.getCommitCount() - start.getCommitCount());
          loads.add(
              new LeaderLoad(
                  leaderCount,
                  (double) (end.getBusyNs() - start.getBusyNs())
                      / intervalNs
                      / getWeight.applyAsInt(end.getPartition()),
                  (double) (end.getCommitNs() - start.getCommitNs()) / commitCount));
        }
      }
    }
    return loads.isEmpty() ? new LeaderLoad(leaderCount, 0, 0) : computeMedians(loads);
  }

  /**
   * Returns the lower median of each time, and the upper one of the leader count, because the lower
   * may be that of a node with a penalty. {@code loads} must not be empty.
   */
  static LeaderLoad computeMedians(Collection<LeaderLoad> loads) {
    return new LeaderLoad(
        (int) -computeMedian(loads, load -> -load.leaderCount()),
        computeMedian(loads, LeaderLoad::busyShare),
        computeMedian(loads, LeaderLoad::commitNs));
  }

  private static double computeMedian(
      Collection<LeaderLoad> loads, ToDoubleFunction<LeaderLoad> getValue) {
    return loads.stream().mapToDouble(getValue).sorted().toArray()[(loads.size() - 1) / 2];
  }
}
