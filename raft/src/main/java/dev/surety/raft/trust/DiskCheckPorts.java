package dev.surety.raft.trust;

import dev.surety.raft.RestoreRecord;
import dev.surety.raft.consensus.VoteFloor;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.ReplicaState;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The node around a {@link DiskCheck}. Callbacks run later, on the replica's thread. */
public interface DiskCheckPorts {
  NodeDisk getDisk();

  /** Returns the positive id of this process, which its peers get with each of its messages. */
  long getRunId();

  /** Returns the wall-clock time at which this process started. It may be wrong. */
  long getStartTimeMs();

  /** Reads the clock of {@link #getStartTimeMs}. */
  long getWallClockMs();

  /**
   * Returns the term and the end of the log with which this process last suspended the replica, or
   * null. See {@link DiskCheck#findVoteFloor}.
   */
  @Nullable VoteFloor getSuspendedFloor();

  /** Returns the disk ids under which any replica of the data directory has passed the check. */
  Set<Long> listCheckedDiskIds();

  /** Returns an empty id until the node knows its cluster. */
  String getClusterId();

  RestoreRecord getRestores();

  /** Includes the updates that are not durable yet. Returns null if there never was one. */
  @Nullable ReplicaState getState();

  void updateState(UnaryOperator<ReplicaState.Builder> update);

  /** Runs {@code task} once all earlier writes of the replica are durable. */
  void runAfterWrites(Runnable task);

  boolean isReachable(String nodeId);

  /**
   * Returns whether {@code nodeId} reports a write that does not end, so it would store no token.
   */
  boolean hasHungDisk(String nodeId);

  /** Calls {@code onReport} once, with null if the request fails. */
  void requestReport(
      String nodeId, DiskReportRequest.Builder request, Consumer<@Nullable DiskReport> onReport);

  /** Returns an unpredictable id that is not zero. */
  long drawId();
}
