package dev.surety.core.dispatch;

import dev.surety.core.leader.LeaderContext;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.HostWaitReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads why a host is behind from the configuration, its checkpoint and its workers. */
final class HostWaitReasons {
  private HostWaitReasons() {}

  /** Changes nothing. Of several reasons, returns the one that has to end first. */
  static HostWaitReason getReason(
      LeaderContext context, HostTable hosts, String stream, Checkpoint checkpoint) {
    String processorId = checkpoint.getProcessorId();
    if (context.barrier().awaitsConfirmation()) {
      return HostWaitReason.HOST_WAIT_REASON_UNCONFIRMED_RESTORE;
    }
    if (context.state().isStopped(processorId)) {
      return context.state().isRemoved(processorId)
          ? HostWaitReason.HOST_WAIT_REASON_REMOVED
          : HostWaitReason.HOST_WAIT_REASON_PAUSED;
    }
    if (checkpoint.getFailure().getParked()) {
      return HostWaitReason.HOST_WAIT_REASON_PARKED;
    }
    Host host = hosts.findHost(new Host.Id(stream, processorId));
    if (host != null && host.awaitsRerun) {
      return HostWaitReason.HOST_WAIT_REASON_RERUN;
    }
    return switch (host == null ? Host.State.UNASSIGNED : host.getState()) {
      case DELIVERED, COMMITTING, MERGING -> HostWaitReason.HOST_WAIT_REASON_PROCESSING;
      default -> getWorkerReason(hosts.findQueue(processorId), host, checkpoint);
    };
  }

  /**
   * @param host null if it is only in the index of streams that are behind
   */
  private static HostWaitReason getWorkerReason(
      @Nullable ProcessorQueue queue, @Nullable Host host, Checkpoint checkpoint) {
    if (queue == null || queue.workers.slots.stream().allMatch(slot -> slot.draining)) {
      return HostWaitReason.HOST_WAIT_REASON_NO_WORKER;
    }
    if (!queue.workers.hasActiveSlot()) {
      return HostWaitReason.HOST_WAIT_REASON_STANDBY;
    }
    if (!queue.workers.hasResponsiveSlot()) {
      return HostWaitReason.HOST_WAIT_REASON_WORKER_UNAVAILABLE;
    }
    if (host == null) {
      return HostWaitReason.HOST_WAIT_REASON_QUEUED;
    }
    List<WorkerSlot> slots = queue.workers.selectGroup(host, checkpoint).slots();
    if (slots.isEmpty() || host.getState() == Host.State.DEFERRED) {
      return HostWaitReason.HOST_WAIT_REASON_STANDBY;
    }
    if (slots.stream().noneMatch(WorkerSlot::isResponsive)) {
      return HostWaitReason.HOST_WAIT_REASON_WORKER_UNAVAILABLE;
    }
    return host.getState() == Host.State.BACKING_OFF
        ? HostWaitReason.HOST_WAIT_REASON_RETRY_BACKOFF
        : HostWaitReason.HOST_WAIT_REASON_QUEUED;
  }
}
