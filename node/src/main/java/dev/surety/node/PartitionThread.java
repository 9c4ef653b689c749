package dev.surety.node;

import io.vertx.core.Context;
import java.util.concurrent.Executor;

/** The thread of one partition: a Vert.x event loop that it shares with other partitions. */
public interface PartitionThread extends Executor {
  /** Queues {@code task}, from any thread, and never runs it inline. Pending work runs after it. */
  @Override
  void execute(Runnable task);

  /** Like {@link #execute}, but {@code task} precedes the tasks that were queued by that method. */
  void executeFirst(Runnable task);

  /** Returns the event loop's context, the same object for all partitions that share it. */
  Context getContext();
}
