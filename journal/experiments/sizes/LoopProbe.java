import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;

/**
 * A Java agent that submits an empty task to each Netty executor every 10 ms, and logs its delay.
 * The delay bounds the rest of the running task, and includes queued tasks, collections and waits
 * for a core. The thread's CPU time during the delay excludes the last two.
 */
public final class LoopProbe implements Runnable {
  private static final long INTERVAL_MS = 10;
  private static final long DISCOVERY_INTERVAL_COUNT = 100;
  private static final long STACK_INTERVAL_MS = 200;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static PrintStream log;

  private final Thread thread;
  private final EventExecutor executor;
  private volatile boolean isPending;
  private long startNs;
  private long startCpuNs;
  private long nextStackDelayMs;

  private LoopProbe(Thread thread, EventExecutor executor) {
    this.thread = thread;
    this.executor = executor;
  }

  public static void premain(String outputDirectory) throws FileNotFoundException {
    String path = outputDirectory + "/loops-" + ProcessHandle.current().pid() + ".log";
    log = new PrintStream(new FileOutputStream(path), true);
    Thread.ofPlatform().name("loop-probe").daemon().start(LoopProbe::runProbes);
  }

  private static void runProbes() {
    Map<Thread, LoopProbe> probes = new HashMap<>();
    try {
      for (long index = 0; ; index++) {
        if (index % DISCOVERY_INTERVAL_COUNT == 0) {
          discoverExecutors(probes);
        }
        probes.values().removeIf(probe -> !probe.submitProbe());
        Thread.sleep(INTERVAL_MS);
      }
    } catch (InterruptedException | ReflectiveOperationException e) {
      throw new IllegalStateException("the loop probe has stopped", e);
    }
  }

  /** Netty keeps a thread's executor in that thread's InternalThreadLocalMap. */
  private static void discoverExecutors(Map<Thread, LoopProbe> probes)
      throws ReflectiveOperationException {
    ThreadGroup group = Thread.currentThread().getThreadGroup();
    Thread[] threads = new Thread[group.activeCount() * 2];
    group.enumerate(threads);
    for (Thread thread : threads) {
      if (!(thread instanceof FastThreadLocalThread) || probes.containsKey(thread)) {
        continue;
      }
      Object map = readField(FastThreadLocalThread.class, "threadLocalMap", thread);
      if (map == null) {
        continue;
      }
      for (Object value : (Object[]) readField(map.getClass(), "indexedVariables", map)) {
        if (value instanceof EventExecutor executor && executor.inEventLoop(thread)) {
          probes.put(thread, new LoopProbe(thread, executor));
          log.println("loop " + thread.getName());
        }
      }
    }
  }

  private static Object readField(Class<?> type, String name, Object instance)
      throws ReflectiveOperationException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field.get(instance);
  }

  /** Returns false once the executor has shut down. */
  private boolean submitProbe() {
    if (isPending) {
      if (getDelayMs() >= nextStackDelayMs) {
        nextStackDelayMs += STACK_INTERVAL_MS;
        log.println(formatLine("stack", Arrays.toString(thread.getStackTrace())));
      }
      return true;
    }
    isPending = true;
    nextStackDelayMs = STACK_INTERVAL_MS;
    startCpuNs = THREADS.getThreadCpuTime(thread.threadId());
    startNs = System.nanoTime();
    try {
      executor.execute(this);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  @Override
  public void run() {
    if (getDelayMs() >= INTERVAL_MS) {
      long cpuMs = (THREADS.getCurrentThreadCpuTime() - startCpuNs) / 1_000_000;
      log.println(formatLine("delay", Long.toString(cpuMs)));
    }
    isPending = false;
  }

  private long getDelayMs() {
    return (System.nanoTime() - startNs) / 1_000_000;
  }

  private String formatLine(String kind, String detail) {
    return String.join(
        " ",
        kind,
        Long.toString(System.currentTimeMillis()),
        thread.getName(),
        Long.toString(getDelayMs()),
        detail);
  }
}
