package dev.surety.worker;

import dev.surety.protocol.Delivery;
import dev.surety.worker.host.HostId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides which delivery may run next: one at a time for each host, and one traced delivery at a
 * time. The credit that the nodes give bounds its size. Not thread-safe.
 */
final class DeliveryQueue {
  /** A delivery and where its result goes. Compared by identity. */
  static final class Task {
    final Delivery delivery;
    final ResultSink sink;
    final long queuedMs;
    private final HostId host;

    /** Later deliveries for the same host, which only a second leader can have sent. */
    private @Nullable List<Task> successors;

    Task(Delivery delivery, ResultSink sink, long queuedMs) {
      this.queuedMs = queuedMs;
      this.delivery = delivery;
      this.sink = sink;
      host = HostId.of(delivery);
    }
  }

  private final Queue<Task> readyTasks = new ArrayDeque<>();
  private final Queue<Task> tracedTasks = new ArrayDeque<>();
  private final Map<HostId, Task> tasksByHost = new HashMap<>();
  private @Nullable Task runningTracedTask;

  void addTask(Task task) {
    Task predecessor = tasksByHost.putIfAbsent(task.host, task);
    if (predecessor == null) {
      (task.delivery.getTraced() ? tracedTasks : readyTasks).add(task);
    } else {
      if (predecessor.successors == null) {
        predecessor.successors = new ArrayList<>();
      }
      predecessor.successors.add(task);
    }
  }

  @Nullable Task peekTask() {
    return canStartTracedTask() ? tracedTasks.peek() : readyTasks.peek();
  }

  @Nullable Task pollTask() {
    if (canStartTracedTask()) {
      runningTracedTask = tracedTasks.remove();
      return runningTracedTask;
    }
    return readyTasks.poll();
  }

  /** Lets the next traced delivery start, if {@code task} is the current one. */
  void releaseTracing(Task task) {
    if (task.equals(runningTracedTask)) {
      runningTracedTask = null;
    }
  }

  void completeTask(Task task) {
    releaseTracing(task);
    tasksByHost.remove(task.host);
    if (task.successors != null) {
      task.successors.forEach(this::addTask);
    }
  }

  private boolean canStartTracedTask() {
    return runningTracedTask == null && !tracedTasks.isEmpty();
  }
}
