package dev.surety.core.rerun;

import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.ScannedKey;
import org.jspecify.annotations.Nullable;

/**
 * Finds the later events that cancel or supersede a rerun's obligations, before those are recorded.
 * The stream cannot tell, because a cancellation that found no open obligation left no record.
 */
public record SupersedeKeyScan(StreamWriter stream, Checkpoint checkpoint) {

  static boolean hasSupersedeKey(EventOutput output) {
    return output.getObligationsList().stream()
        .anyMatch(request -> !request.getSupersedeKey().isEmpty());
  }

  /** Requires the outputs of one scan in the order of their events. */
  void addOutput(EventOutput output) {
    long offset = output.getSourceOffset();
    for (String key : output.getCancelledSupersedeKeysList()) {
      if (findEntry(key) != null) {
        storeEntry(key, offset, Cause.CAUSE_CANCELLED);
      }
    }
    for (ObligationRequest request : output.getObligationsList()) {
      String key = request.getSupersedeKey();
      if (!key.isEmpty()
          && (findEntry(key) != null
              || RerunRules.isPending(stream.state, stream.keys, checkpoint, offset))) {
        storeEntry(key, offset, Cause.CAUSE_SUPERSEDED);
      }
    }
  }

  /** Returns why an event after {@code sourceOffset} withdraws {@code key}, or null. */
  @Nullable Cause findLaterWithdrawal(String key, long sourceOffset) {
    ScannedKey entry = key.isEmpty() ? null : findEntry(key);
    return entry != null && entry.getLastEventOffset() > sourceOffset ? entry.getCause() : null;
  }

  private @Nullable ScannedKey findEntry(String key) {
    ScannedKey entry = stream.store.get(createKey(key), ScannedKey.parser());
    return entry != null && entry.getKeyScanNumber() == checkpoint.getKeyScanNumber()
        ? entry
        : null;
  }

  private void storeEntry(String key, long eventOffset, Cause cause) {
    stream.store.put(
        createKey(key),
        ScannedKey.newBuilder()
            .setKeyScanNumber(checkpoint.getKeyScanNumber())
            .setLastEventOffset(eventOffset)
            .setCause(cause)
            .build());
  }

  private Key createKey(String key) {
    return stream.keys.createKey(Table.SCANNED_KEYS, checkpoint.getProcessorId(), key);
  }
}
