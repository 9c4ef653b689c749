package dev.surety.raft.wal;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that writes a node's log. All groups' records that arrive during one fdatasync
 * share the next write and fdatasync. Thread-safe.
 */
final class LogWriter implements AutoCloseable {
  private static final int MAX_BATCH_BYTES = 16 << 20;
  private static final long SYNC_TIME_RETENTION_NS = TimeUnit.SECONDS.toNanos(1);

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
  private boolean isClosed;
  private boolean isRunning = true;

  LogWriter(WriteAheadLog wal) {
    this.wal = wal;
    Thread.ofPlatform().daemon().name("raft-log-writer").start(this::runWriter);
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
    return !isClosed && queue.add(item);
  }

  private void runWriter() {
    try {
      while (isRunning) {
        Object item = queue.take();
        if (item instanceof Write write) {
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
