package dev.surety.examples;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.surety.sdk.Event;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The relay with the costs of a production processor, for benchmarks: each event decodes and
 * encodes a typed state, and may block as a call to a database does. It calls only methods of
 * release 0.3.0, because the benchmarks also run it in that release's workers.
 */
@ProcessorSpec(
    id = "workspace",
    start = StartPosition.EARLIEST,
    eventTypes = "workspace.changed",
    onStateVersionChange = StateChange.REBUILD)
public final class WorkspaceProcessor implements Processor {
  private static final StateKey<Workspace> WORKSPACE = StateKey.of("workspace", Workspace.class);
  private static final long LOADED_AT_MS = System.currentTimeMillis();

  private static final byte[] NEXT_CHARACTERS =
      mapNextCharacters("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_");

  /** Longer than a benchmark needs to kill the worker, and shorter than the event timeout. */
  private static final long HOLD_MS = 25_000;

  /**
   * @param files replaces the workspace's files
   * @param rewrite changes every character and digit of every file
   * @param holdBeforeMs a worker that started before this epoch time blocks until it is killed
   * @param emitCount how many copies of this event it emits, each of which does the same
   */
  record Change(
      List<RelayProcessor.Effect> effects,
      @Nullable List<FileEntry> files,
      @Nullable Boolean rewrite,
      @JsonProperty("block_ms") long blockMs,
      @JsonProperty("hold_before_ms") @Nullable Long holdBeforeMs,
      @JsonProperty("emit_count") @Nullable Integer emitCount) {}

  record Workspace(long revision, List<FileEntry> files) {}

  record FileEntry(String digest, String path, @JsonProperty("size_bytes") long sizeBytes) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    Change change = event.dataAs(Change.class);
    blockHandler(change.blockMs(), change.holdBeforeMs());
    Workspace previous = context.get(WORKSPACE).orElse(new Workspace(0, List.of()));
    List<FileEntry> files = change.files() == null ? previous.files() : change.files();
    if (Boolean.TRUE.equals(change.rewrite())) {
      files = rewriteFiles(files);
    }
    context.set(WORKSPACE, new Workspace(previous.revision() + 1, files));
    RelayProcessor.recordEffects(change.effects(), event, previous.revision() + 1, context);
    if (change.emitCount() != null) {
      for (int count = 0; count < change.emitCount(); count++) {
        context.emitEvent(event.type(), change);
      }
    }
  }

  private static List<FileEntry> rewriteFiles(List<FileEntry> files) {
    List<FileEntry> rewritten = new ArrayList<>(files.size());
    for (FileEntry file : files) {
      // Sizes keep their six digits.
      long sizeBytes = 100_000 + (file.sizeBytes() + 11_111) % 900_000;
      rewritten.add(new FileEntry(rotateText(file.digest()), rotateText(file.path()), sizeBytes));
    }
    return rewritten;
  }

  /** Replaces each character of Base64url with the next one of that alphabet. */
  private static String rotateText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.US_ASCII);
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = NEXT_CHARACTERS[bytes[index]];
    }
    return new String(bytes, StandardCharsets.US_ASCII);
  }

  private static byte[] mapNextCharacters(String alphabet) {
    byte[] nextCharacters = new byte[128];
    for (int index = 0; index < nextCharacters.length; index++) {
      nextCharacters[index] =
          (byte) alphabet.charAt((alphabet.indexOf(index) + 1) % alphabet.length());
    }
    return nextCharacters;
  }

  static void blockHandler(long blockMs, @Nullable Long holdBeforeMs) {
    long durationMs = holdBeforeMs != null && LOADED_AT_MS < holdBeforeMs ? HOLD_MS : blockMs;
    if (durationMs > 0) {
      try {
        Thread.sleep(durationMs);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("Interrupted while blocking for " + durationMs + " ms", e);
      }
    }
  }
}
