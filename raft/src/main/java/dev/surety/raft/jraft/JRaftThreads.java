package dev.surety.raft.jraft;

import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The pool for JRaft's short tasks. JRaft wakes each replicator through it, which costs a thread
 * hand-off per follower and entry; {@link #runWithTasks} runs them on the proposing thread instead.
 */
public final class JRaftThreads extends ThreadPoolExecutor {
  private static final ThreadLocal<@Nullable Queue<Runnable>> DEFERRED_TASKS = new ThreadLocal<>();
  private static final Set<String> GROUP_IDS = ConcurrentHashMap.newKeySet();
  private static final JRaftThreads INSTANCE = new JRaftThreads();

  private JRaftThreads() {
    super(
        0,
        Integer.MAX_VALUE,
        10,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        new NamedThreadFactory("raft-task-", true));
  }

  /** Sizes JRaft's static thread pools. Must run before any JRaft class reads these properties. */
  public static void configureLibrary() {
    // Protobuf warns that JRaft's old generated code is open to denial of service by crafted
    // messages. Only peers that have proved the cluster's secret can send those.
    System.getProperties().putIfAbsent("com.google.protobuf.use_unsafe_pre22_gencode", "true");
    System.getProperties().putIfAbsent("jraft.available_processors", "2");
    System.getProperties().putIfAbsent("jraft.timer.global_scheduler_workers", "2");
    System.getProperties().putIfAbsent("jraft.append.entries.threads.send", "1");
    System.getProperties().putIfAbsent("jraft.max_collector_size_per_thread", "4");
  }

  static synchronized void registerGroup(String groupId) {
    if (GROUP_IDS.add(groupId)) {
      ThreadPoolsFactory.registerThreadPool(groupId, INSTANCE);
    }
  }

  /** Runs {@code action}, and then the tasks that it submitted, when it holds no lock any more. */
  static void runWithTasks(Runnable action) {
    Queue<Runnable> tasks = new ArrayDeque<>(4);
    DEFERRED_TASKS.set(tasks);
    try {
      action.run();
    } finally {
      DEFERRED_TASKS.set(null);
      tasks.forEach(Runnable::run);
    }
  }

  @Override
  public void execute(Runnable task) {
    Queue<Runnable> tasks = DEFERRED_TASKS.get();
    if (tasks == null) {
      super.execute(task);
    } else {
      tasks.add(task);
    }
  }
}
