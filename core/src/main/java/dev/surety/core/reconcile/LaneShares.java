package dev.surety.core.reconcile;

import dev.surety.core.share.FairShare;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the shared part of a provider's lane table. A lane's weight is the number of shared lanes
 * of its stream, plus those of its account, plus those of its target. Each replacement of a lane by
 * a lighter one evens these numbers out, so rescans cannot replace lanes in a cycle.
 */
final class LaneShares {
  /** Lanes that cannot be evicted are skipped, up to this many for each newcomer and dimension. */
  private static final int MAX_SKIP_COUNT = 8;

  private static final int DIMENSION_COUNT = 3;

  /** A lane's items, one in each dimension. */
  record Share(String account, List<FairShare.Item<String, Lane>> items) {
    long getWeight() {
      return items.stream().mapToLong(FairShare.Item::getOwnerCost).sum();
    }
  }

  private final List<FairShare<String, Lane>> dimensions =
      List.of(new FairShare<>(), new FairShare<>(), new FairShare<>());

  /** Returns the cost of all shared lanes. */
  long getTotalCost() {
    return dimensions.getFirst().getTotalCost();
  }

  void addLane(Lane lane, String account) {
    List<String> keys = listKeys(lane.id, account);
    lane.share =
        new Share(
            account,
            IntStream.range(0, DIMENSION_COUNT)
                .mapToObj(
                    index -> dimensions.get(index).add(keys.get(index), lane, lane.id.getCost()))
                .toList());
  }

  void removeLane(Share share) {
    for (int index = 0; index < DIMENSION_COUNT; index++) {
      dimensions.get(index).remove(share.items().get(index));
    }
  }

  /**
   * Returns the lane that gives way to {@code id}, or null.
   *
   * @param winsTies whether a lane of equal weight gives way too
   */
  @Nullable Lane findVictim(Lane.Id id, String account, boolean winsTies) {
    List<String> keys = listKeys(id, account);
    long minWeight = winsTies ? 0 : DIMENSION_COUNT * id.getCost() + 1;
    for (int index = 0; index < DIMENSION_COUNT; index++) {
      minWeight += dimensions.get(index).getCost(keys.get(index));
    }
    Lane victim = null;
    for (FairShare<String, Lane> dimension : dimensions) {
      Lane lane = findEvictableLane(dimension);
      long weight = lane == null ? -1 : Objects.requireNonNull(lane.share).getWeight();
      if (weight >= minWeight) {
        victim = lane;
        minWeight = weight + 1;
      }
    }
    return victim;
  }

  private static @Nullable Lane findEvictableLane(FairShare<String, Lane> dimension) {
    for (int count = 0; count < MAX_SKIP_COUNT; count++) {
      FairShare.Item<String, Lane> item = dimension.findHeaviest();
      if (item == null) {
        break;
      }
      if (item.getValue().isEvictable()) {
        return item.getValue();
      }
      dimension.skipVictim(item);
    }
    return null;
  }

  private static List<String> listKeys(Lane.Id id, String account) {
    return List.of(id.stream(), account, id.target());
  }
}
