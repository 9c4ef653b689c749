package dev.surety.core;

import com.google.protobuf.MessageLite;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes the entries that one state machine applies, from an empty store on, in the format of
 * PinnedLog without digests. bin/pin-logs compiles it into a copy of a release.
 */
public final class LogRecorder {
  private static final int MAX_LOG_BYTES = 1 << 20;
  private static final Path OUTPUT_DIRECTORY = Path.of(System.getenv("SURETY_RECORDED_LOGS"));
  private static final Cleaner CLEANER = Cleaner.create();
  private static final Set<LogRecorder> OPEN_RECORDERS = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> OPEN_RECORDERS.forEach(LogRecorder::writeFile)));
  }

  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final String extension;
  private long lastIndex;

  private LogRecorder(String extension) {
    this.extension = extension;
    OPEN_RECORDERS.add(this);
  }

  public static LogRecorder createFor(Object machine) {
    var recorder = new LogRecorder(".partition");
    CLEANER.register(machine, recorder::writeFile);
    return recorder;
  }

  public static void recordCommand(MessageLite state, MessageLite command) {
    var recorder = new LogRecorder(".metadata");
    recorder.appendEntry(0, state.toByteArray(), command.toByteArray());
    recorder.writeFile();
  }

  /** Ignores every entry after a gap, such as installed changes or a store that was not empty. */
  public synchronized void recordBatch(long appliedIndex, long index, MessageLite batch) {
    if (appliedIndex == lastIndex && buffer.size() + batch.getSerializedSize() <= MAX_LOG_BYTES) {
      appendEntry(index, new byte[0], batch.toByteArray());
      lastIndex = index;
    }
  }

  private void appendEntry(long index, byte[] state, byte[] data) {
    try (var output = new DataOutputStream(buffer)) {
      output.writeLong(index);
      for (byte[] bytes : List.of(state, data)) {
        output.writeInt(bytes.length);
        output.write(bytes);
      }
      output.writeLong(0);
      output.writeInt(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void writeFile() {
    if (OPEN_RECORDERS.remove(this) && buffer.size() > 0) {
      byte[] bytes = buffer.toByteArray();
      try {
        Files.write(OUTPUT_DIRECTORY.resolve(UUID.nameUUIDFromBytes(bytes) + extension), bytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
