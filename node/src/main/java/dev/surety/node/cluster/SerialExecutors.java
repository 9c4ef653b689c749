package dev.surety.node.cluster;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads for rare tasks that take too long for the thread that carries the heartbeats. */
final class SerialExecutors {
  private static final int MAX_QUEUED_TASK_COUNT = 1000;

  private SerialExecutors() {}

  /** Runs tasks in their order, on a thread that ends when it is idle. */
  static Executor createExecutor(String threadName) {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(MAX_QUEUED_TASK_COUNT),
        Thread.ofPlatform().name(threadName).daemon().factory());
  }
}
