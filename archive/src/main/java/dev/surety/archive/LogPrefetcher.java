package dev.surety.archive;

import dev.surety.archive.proto.LogObject;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Reads log objects ahead of one consumer. It holds at most {@code capacity}. */
final class LogPrefetcher implements AutoCloseable {
  private final int capacity;
  private final SequencedMap<String, FutureTask<LogObject>> reads = new LinkedHashMap<>();

  LogPrefetcher(int capacity) {
    this.capacity = capacity;
  }

  /**
   * Returns the object at {@code sequence}, and requests the next up to {@code lastSequence}.
   *
   * @param runCount how many runs are being read, which share the capacity
   */
  LogObject readObject(RunLog log, long sequence, long lastSequence, int runCount)
      throws IOException {
    int windowSize = capacity / Math.max(3, runCount);
    FutureTask<LogObject> read = reads.remove(log.getKey(sequence));
    for (long next = sequence + 1; next <= lastSequence && next < sequence + windowSize; next++) {
      startRead(log, next);
    }
    if (read == null) {
      return log.readObject(sequence);
    }
    try {
      return read.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading " + log.getKey(sequence));
    }
  }

  private void startRead(RunLog log, long sequence) {
    String key = log.getKey(sequence);
    FutureTask<LogObject> read = reads.get(key);
    if (read == null) {
      read = new FutureTask<>(() -> log.readObject(sequence));
      Thread.startVirtualThread(read);
    }
    reads.putLast(key, read);
    if (reads.size() > capacity) {
      reads.pollFirstEntry().getValue().cancel(true);
    }
  }

  @Override
  public void close() {
    reads.values().forEach(read -> read.cancel(true));
  }
}
