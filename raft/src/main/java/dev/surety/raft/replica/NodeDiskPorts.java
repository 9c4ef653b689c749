package dev.surety.raft.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.raft.RestoreRecord;
import dev.surety.raft.consensus.VoteFloor;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.trust.DiskCheckPorts;
import dev.surety.raft.trust.NodeDisk;
import dev.surety.raft.wal.DiskIdentity;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Connects a replica's disk check to the node's files and network. */
record NodeDiskPorts(
    ReplicaContext context,
    ReplicaStorage storage,
    BufferedLog writes,
    Executor replicaThread,
    @Nullable VoteFloor suspendedFloor)
    implements DiskCheckPorts {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

  /** Bounds how long a seal delays a stop. Any other token is sent again. */
  private static final Duration TOKEN_TIMEOUT = Duration.ofSeconds(3);

  @Override
  public NodeDisk getDisk() {
    return storage.store().describeDisk();
  }

  @Override
  public long getRunId() {
    return context.network().getRunId();
  }

  @Override
  public @Nullable VoteFloor getSuspendedFloor() {
    return suspendedFloor;
  }

  @Override
  public long getStartTimeMs() {
    return context.startTimeMs();
  }

  @Override
  public long getWallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public Set<Long> listCheckedDiskIds() {
    Set<Long> diskIds = new HashSet<>(storage.store().listCheckedDiskIds());
    diskIds.addAll(storage.store().getIdentity().getMarker().getEarlierDiskIdsList());
    return diskIds;
  }

  @Override
  public String getClusterId() {
    return context.clusterId().get();
  }

  @Override
  public RestoreRecord getRestores() {
    return context.restores().get();
  }

  @Override
  public @Nullable ReplicaState getState() {
    return storage.log().getState();
  }

  @Override
  public void updateState(UnaryOperator<ReplicaState.Builder> update) {
    writes.updateState(update);
  }

  @Override
  public void runAfterWrites(Runnable task) {
    writes.runAfterWrites(() -> replicaThread.execute(task));
  }

  @Override
  public boolean isReachable(String nodeId) {
    return context.network().isReachable(nodeId);
  }

  @Override
  public boolean hasHungDisk(String nodeId) {
    return context.hasHungDisk().test(nodeId);
  }

  @Override
  public void requestReport(
      String nodeId, DiskReportRequest.Builder request, Consumer<@Nullable DiskReport> onReport) {
    context
        .network()
        .sendRequest(
            nodeId,
            ReplicaService.DISK_REPORT,
            request.setGroupId(storage.log().getGroupId()).build().toByteArray(),
            request.getHasPassed() ? TOKEN_TIMEOUT : REPORT_TIMEOUT)
        .thenApply(reply -> context.network().acceptsReplicasOf(nodeId) ? parseReport(reply) : null)
        // Not whenCompleteAsync, whose future would swallow an exception that has to stop the
        // replica.
        .whenComplete((report, _) -> replicaThread.execute(() -> onReport.accept(report)));
  }

  private static DiskReport parseReport(byte[] reply) {
    try {
      return DiskReport.parseFrom(reply);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long drawId() {
    return DiskIdentity.drawId();
  }
}
