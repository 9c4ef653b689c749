package dev.surety.harness.provider;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** The append-only file that every mock of a process logs to. Thread-safe. */
final class ProviderLog implements AutoCloseable {
  private final OutputStream output;
  private long byteCount;

  ProviderLog(Path file) throws IOException {
    this.output = new BufferedOutputStream(Files.newOutputStream(file), 256 << 10);
  }

  void append(
      String provider, ProviderLogEntry.Call call, ProviderLogEntry.Result result, Effect effect) {
    byte[] entry = new ProviderLogEntry(0, provider, call, result, effect).encode();
    synchronized (this) {
      // The time is read under the lock so that the log is sorted by it.
      ByteBuffer.wrap(entry).putLong(WallClock.getEpochMicros());
      try {
        output.write(entry);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      byteCount += entry.length;
    }
  }

  /** Writes buffered entries to the file and returns its length. */
  synchronized long flush() throws IOException {
    output.flush();
    return byteCount;
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }
}
