package dev.surety.core.dispatch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One processor's hosts that wait for a worker, in round-robin order, and its workers. */
final class ProcessorQueue {
  final String processorId;
  final Deque<Host> readyHosts = new ArrayDeque<>();
  final Set<Host> parkedHosts = new LinkedHashSet<>();
  final List<WorkerSlot> slots = new ArrayList<>();

  ProcessorQueue(String processorId) {
    this.processorId = processorId;
  }

  /**
   * Returns the worker for {@code stream} among those of the highest connected version, or null if
   * none has credit. A worker of another state version cannot read the state.
   */
  @Nullable WorkerSlot chooseSlot(String stream, int stateVersion) {
    int version = Integer.MIN_VALUE;
    for (WorkerSlot slot : slots) {
      if (isUsable(slot, stateVersion)) {
        version = Math.max(version, slot.processor.getVersion());
      }
    }
    WorkerSlot best = null;
    for (WorkerSlot slot : slots) {
      if (isUsable(slot, stateVersion)
          && slot.processor.getVersion() == version
          && slot.hasCredit()
          && (best == null || slot.getWeight(stream) > best.getWeight(stream))) {
        best = slot;
      }
    }
    return best;
  }

  private static boolean isUsable(WorkerSlot slot, int stateVersion) {
    return !slot.draining && slot.processor.getStateVersion() == stateVersion;
  }
}
