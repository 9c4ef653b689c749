package dev.surety.core.metadata;

import dev.surety.protocol.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * Decides which leadership a node gives away, as a pure function. Each transfer either lowers the
 * sum of the squared leader counts, or keeps it and reaches a preferred leader, so transfers end
 * while penalties are constant. A node's count includes its {@link LeaderPenalty}.
 */
public final class LeaderPolicy {
  /** Counts that differ by less are balanced. */
  static final int MIN_COUNT_GAP = 2;

  /** A leadership transfer of {@code partition} to {@code nodeId}. */
  public record Transfer(int partition, String nodeId) {}

  /** A node's penalty, and its {@link LeaderLoad#busyShare}, which decides between equal counts. */
  public record Weight(int penalty, double busyShare) {}

  private record Candidate(Transfer transfer, int score, double busyShare) {}

  private LeaderPolicy() {}

  /**
   * Returns the best transfer from {@code nodeId}, if one is due.
   *
   * @param leaderIds by partition, for those that have a leader
   * @param canLead whether a node's replica of a partition is healthy and has caught up
   */
  public static Optional<Transfer> planTransfer(
      String nodeId,
      List<Placement> partitions,
      Map<Integer, String> leaderIds,
      Function<String, Weight> getWeight,
      BiPredicate<String, Integer> canLead) {
    int ownCount =
        Collections.frequency(leaderIds.values(), nodeId) + getWeight.apply(nodeId).penalty();
    List<Candidate> candidates = new ArrayList<>();
    for (int partition = 0; partition < partitions.size(); partition++) {
      Placement placement = partitions.get(partition);
      if (!nodeId.equals(leaderIds.get(partition)) || Groups.isMoving(placement)) {
        continue;
      }
      for (String otherId : placement.getReplicaIdsList()) {
        Weight weight = getWeight.apply(otherId);
        int countGap =
            ownCount - Collections.frequency(leaderIds.values(), otherId) - weight.penalty();
        int score = countGap + (otherId.equals(placement.getReplicaIds(0)) ? 1 : 0);
        if (score >= MIN_COUNT_GAP && canLead.test(otherId, partition)) {
          candidates.add(
              new Candidate(new Transfer(partition, otherId), score, weight.busyShare()));
        }
      }
    }
    return candidates.stream()
        .max(
            Comparator.comparingInt(Candidate::score)
                .thenComparing(Candidate::busyShare, Comparator.reverseOrder()))
        .map(Candidate::transfer);
  }
}
