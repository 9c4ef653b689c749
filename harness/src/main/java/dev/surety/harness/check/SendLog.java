package dev.surety.harness.check;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A file of everything that clients sent. Thread-safe. */
public final class SendLog implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;

  private final Path file;
  private final DataOutputStream output;
  private long eventCount;

  /** Overwrites {@code file}. The checker keeps its temporary files beside it. */
  public SendLog(Path file) throws IOException {
    this.file = file.toAbsolutePath();
    this.output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES));
  }

  /**
   * Records an event when it is acknowledged or its client gives up. An event that is sent again
   * later, to test deduplication, is recorded again.
   */
  public synchronized void record(SentEvent event) {
    try {
      output.writeUTF(event.stream());
      output.writeUTF(event.id());
      output.writeUTF(event.type());
      output.writeLong(event.dataHash());
      output.writeLong(event.sentAtMicros());
      output.writeLong(event.acknowledgedAtMicros());
      output.writeLong(event.offset());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    eventCount++;
  }

  synchronized void forEach(Consumer<SentEvent> consumer) throws IOException {
    output.flush();
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      for (long index = 0; index < eventCount; index++) {
        consumer.accept(
            new SentEvent(
                input.readUTF(),
                input.readUTF(),
                input.readUTF(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong()));
      }
    }
  }

  Path getDirectory() {
    return file.resolveSibling(".");
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }
}
