package dev.surety.core.leader;

import dev.surety.core.state.PartitionState;

/**
 * Bounds one loop of a leader's task, whose thread also sends heartbeats. The unit is the cost of
 * reading a small record. Stream heads count by themselves, because any step can load a large one.
 */
public final class WorkBudget {
  public static final int MAX_COST = 1024;

  private final PartitionState state;
  private long maxHeadCost;

  public WorkBudget(PartitionState state) {
    this.state = state;
    maxHeadCost = state.getHeadCost() + MAX_COST;
  }

  public void addCost(long cost) {
    maxHeadCost -= cost;
  }

  public boolean isExhausted() {
    return state.getHeadCost() >= maxHeadCost;
  }
}
