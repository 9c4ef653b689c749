package dev.surety.raft;

import dev.surety.raft.proto.LogPosition;
import java.util.List;

/**
 * What a replica's owner knows about the group, from outside the replica's disk.
 *
 * @param nodeIds for a new group the same on each voter, with the preferred leader first. Empty for
 *     a replica without data once the voters have changed. Voters in the log take precedence, but a
 *     log that names only this node is checked against the others listed here
 * @param committed the result of the last {@link ReplicatedLog#changeVoters}. Older logs name
 *     voters whose replicas may have been deleted, so the disk check waits for a log at least this
 *     new
 */
public record KnownVoters(List<String> nodeIds, LogPosition committed) {
  public static KnownVoters of(List<String> nodeIds) {
    return new KnownVoters(List.copyOf(nodeIds), LogPosition.getDefaultInstance());
  }
}
