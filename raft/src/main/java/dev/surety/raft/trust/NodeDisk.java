package dev.surety.raft.trust;

import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.ReplicaState;
import org.jspecify.annotations.Nullable;

/**
 * What a node found out about its data directory when it started.
 *
 * @param damageId changes whenever the log is found damaged, which may concern any group
 */
public record NodeDisk(
    DiskMarker marker, String damageId, boolean hasEverBeenDamaged, boolean hasWitness) {
  /** Has no valid damage id, so the replica counts as damaged until it passes the disk check. */
  public static final ReplicaState LOST_STATE =
      ReplicaState.newBuilder().setCheckedDamageId("discarded").build();

  /** {@code state} is null if the replica has never stored one. */
  public DiskCondition getCondition(@Nullable ReplicaState state, boolean hasEntries) {
    if (state == null) {
      return hasEverBeenDamaged || hasEntries ? DiskCondition.DAMAGED : DiskCondition.EMPTY;
    }
    return DiskProofs.decideCondition(state, damageId, marker);
  }
}
