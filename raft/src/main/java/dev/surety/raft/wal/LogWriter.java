package dev.surety.raft.wal;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that writes a node's log. All groups' records that arrive during one fdatasync
 * share the next write and fdatasync. Large writes also wait for each other. Thread-safe.
 */
final class LogWriter implements AutoCloseable {
  private static final int MAX_BATCH_BYTES = 16 << 20;
  private static final long SYNC_TIME_RETENTION_NS = TimeUnit.SECONDS.toNanos(1);

  /** A smaller write never waits, because it can be a step of one event or of a lagging lane. */
  private static final int MIN_DELAYED_BYTES = 2 << 10;

  /** A larger write repays an fdatasync by itself. */
  private static final int MAX_DELAYED_BYTES = 256 << 10;

  private static final long SYNC_INTERVAL_NS_PER_BYTE = 1_000;
  private static final long MAX_SYNC_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(6);

  /** A group's writes wait only while another group has had a large one within this time. */
  private static final long SHARING_RETENTION_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Runs between two batches, so it sees every earlier write and no later one. */
  interface Task {
    void run() throws IOException;
  }

  /** {@code onDone} gets null or the failure, on the writer's thread. It must not block. */
  record Write(GroupLog log, List<LogRecord> records, Consumer<@Nullable IOException> onDone) {}

  /** While a write runs, {@code durationNs} is that of the previous one. */
  private record Sync(long startNs, long durationNs, boolean isRunning) {}

  private final WriteAheadLog wal;

  /** Has writes and runnables. Replicas bound their writes, and a task's caller waits for it. */
  private final BlockingQueue<Object> queue = new LinkedBlockingQueue<>();

  private volatile Sync lastSync = new Sync(System.nanoTime(), 0, false);
  private final Thread thread;

  /** While the writer waits for more writes, the interval after the last sync at which it stops. */
  private volatile long awaitedIntervalNs;

  // These belong to the writer's thread.
  private @Nullable GroupLog lastLargeWriteLog;
  private long sharingEndNs = System.nanoTime();

  private boolean isClosed;
  private boolean isRunning = true;

  LogWriter(WriteAheadLog wal) {
    this.wal = wal;
    thread = Thread.ofPlatform().daemon().name("raft-log-writer").unstarted(this::runWriter);
    thread.start();
  }

  /**
   * Returns how long after the start of the previous fdatasync a write of {@code byteCount} needs
   * its own. An fdatasync and its acknowledgements cost as much as hundreds of KiB, and large
   * entries come from busy leaders. So those of several groups share one.
   */
  static long computeSyncIntervalNs(int byteCount) {
    return byteCount < MIN_DELAYED_BYTES || byteCount > MAX_DELAYED_BYTES
        ? 0
        : Math.min(MAX_SYNC_INTERVAL_NS, SYNC_INTERVAL_NS_PER_BYTE * byteCount);
  }

  void submitWrite(Write write) {
    if (!offerItem(write)) {
      write.onDone().accept(createClosedError());
    }
  }

  Duration getSyncTime() {
    Sync sync = lastSync;
    long ageNs = System.nanoTime() - sync.startNs();
    if (sync.isRunning()) {
      return Duration.ofNanos(Math.max(ageNs, sync.durationNs()));
    }
    return Duration.ofNanos(
        ageNs - sync.durationNs() < SYNC_TIME_RETENTION_NS ? sync.durationNs() : 0);
  }

  /** Blocks until {@code task} has run. */
  void runTask(Task task) throws IOException {
    var result = new CompletableFuture<@Nullable IOException>();
    Runnable item = () -> result.complete(tryRun(task));
    IOException failure = offerItem(item) ? result.join() : createClosedError();
    if (failure != null) {
      throw failure;
    }
  }

  /** Makes the records of {@code log} durable. Only for a {@link Task}. */
  void writeRecords(GroupLog log, List<LogRecord> records) throws IOException {
    log.indexRecords(records, wal.appendRecords(records));
  }

  private synchronized boolean offerItem(Object item) {
    if (isClosed) {
      return false;
    }
    queue.add(item);
    long awaitedNs = awaitedIntervalNs;
    if (awaitedNs > 0 && getSyncIntervalNs(item) < awaitedNs) {
      LockSupport.unpark(thread);
    }
    return true;
  }

  private static long getSyncIntervalNs(Object item) {
    return item instanceof Write write
        ? computeSyncIntervalNs(WriteAheadLog.sumSizes(write.records()))
        : 0;
  }

  /** Returns once {@code first} or a queued item needs its fdatasync. */
  private void awaitMoreWrites(Write first) {
    long intervalNs = System.nanoTime() - sharingEndNs < 0 ? getSyncIntervalNs(first) : 0;
    while (System.nanoTime() - lastSync.startNs() < intervalNs) {
      awaitedIntervalNs = intervalNs; // Before the scan, so that no item is missed.
      for (Object item : queue) {
        intervalNs = Math.min(intervalNs, getSyncIntervalNs(item));
      }
      LockSupport.parkNanos(lastSync.startNs() + intervalNs - System.nanoTime());
    }
    awaitedIntervalNs = 0;
  }

  private void runWriter() {
    try {
      while (isRunning) {
        Object item = queue.take();
        if (item instanceof Write write) {
          awaitMoreWrites(write);
          writeBatch(write);
        } else {
          ((Runnable) item).run();
        }
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("the log writer was interrupted", e);
    }
  }

  private void writeBatch(Write first) {
    List<Write> writes = new ArrayList<>(List.of(first));
    List<LogRecord> records = new ArrayList<>(first.records());
    int size = WriteAheadLog.sumSizes(records);
    while (size < MAX_BATCH_BYTES && queue.peek() instanceof Write write) {
      queue.remove();
      writes.add(write);
      records.addAll(write.records());
      size += WriteAheadLog.sumSizes(write.records());
    }
    long startNs = System.nanoTime();
    writes.forEach(write -> recordSharing(write, startNs));
    lastSync = new Sync(startNs, lastSync.durationNs(), true);
    IOException failure =
        tryRun(
            () -> {
              long position = wal.appendRecords(records);
              for (Write write : writes) {
                position = write.log().indexRecords(write.records(), position);
              }
            });
    lastSync = new Sync(startNs, System.nanoTime() - startNs, false);
    writes.forEach(write -> write.onDone().accept(failure));
  }

  private void recordSharing(Write write, long nowNs) {
    if (getSyncIntervalNs(write) > 0 && !write.log().equals(lastLargeWriteLog)) {
      lastLargeWriteLog = write.log();
      sharingEndNs = nowNs + SHARING_RETENTION_NS;
    }
  }

  private static @Nullable IOException tryRun(Task task) {
    try {
      task.run();
      return null;
    } catch (IOException e) {
      return e;
    } catch (RuntimeException e) {
      return new IOException("cannot write the log: " + e, e);
    }
  }

  private static IOException createClosedError() {
    return new IOException("the log is closed");
  }

  /** Finishes the submitted writes, and refuses later ones. */
  @Override
  public void close() {
    var stopped = new CompletableFuture<Void>();
    Runnable stop =
        () -> {
          isRunning = false;
          stopped.complete(null);
        };
    synchronized (this) {
      if (!offerItem(stop)) {
        return;
      }
      isClosed = true;
    }
    stopped.join();
  }
}
