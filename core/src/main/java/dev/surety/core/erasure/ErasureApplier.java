package dev.surety.core.erasure;

import com.google.protobuf.ByteString;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.state.TrimSchedule;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EraseRequest;
import dev.surety.protocol.Erasure;
import dev.surety.protocol.ErasureIds;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PendingErasure;
import dev.surety.protocol.StreamHead;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a stream's head with a tombstone, which hides the stream and refuses its commands for
 * good. {@link PurgeApplier} then deletes its other keys.
 */
public final class ErasureApplier {
  private ErasureApplier() {}

  public static CommandResult applyErase(StreamWriter stream, EraseRequest request) {
    StreamHead head = stream.state.getHead(stream.keys);
    if (head.getNextOffset() == 0) {
      return new CommandResult.Rejected(
          ErrorCode.ERROR_CODE_NOT_FOUND, "stream: it has no events, so nothing was erased");
    }
    String refusal = findRefusal(stream, head, request.getForce());
    if (refusal != null) {
      return new CommandResult.Rejected(ErrorCode.ERROR_CODE_CONFLICT, "stream: " + refusal);
    }
    Erasure.Builder erasure =
        Erasure.newBuilder()
            .setId(ErasureIds.computeId(stream.keys.getStream()))
            .setErasedAtMs(stream.nowMs)
            .setOperator(request.getOperator());
    eraseStream(stream.state, stream.keys, erasure);
    stream.observer.onStreamErased(stream.keys.getStream());
    return CommandResult.APPLIED;
  }

  /**
   * Repeats an erasure that a restored partition may lack. The obligations that are open at the
   * restored point had settled before the erasure, so they are deleted without a call.
   */
  public static void repeatErasure(PartitionState state, Erasure archived) {
    if (state.getErasures().findErasure(archived.getId()) == null) {
      Erasure.Builder erasure =
          Erasure.newBuilder()
              .setId(archived.getId())
              .setErasedAtMs(archived.getErasedAtMs())
              .setOperator(archived.getOperator());
      eraseStream(state, findStream(state, archived.getId()), erasure);
    }
  }

  private static @Nullable String findRefusal(StreamWriter stream, StreamHead head, boolean force) {
    if (head.getOpenObligationCount() > 0) {
      return "it has %d open obligations. Wait for their outcomes, or cancel them"
          .formatted(head.getOpenObligationCount());
    }
    if (force) {
      return null;
    }
    for (Checkpoint checkpoint : head.getCheckpointsList()) {
      if (stream.state.isBehind(checkpoint)) {
        return "processor \"%s\" has unprocessed events. Wait for it, or discard them with force"
            .formatted(checkpoint.getProcessorId());
      }
    }
    if (hasEntry(stream, Table.UNKNOWN_OUTCOMES)) {
      return "it has an unresolved outcome_unknown. Resolve it, or discard it with force";
    }
    if (hasEntry(stream, Table.WITHHELD)) {
      return "a recovery has withheld an obligation. Resubmit or dismiss it, or discard it with force";
    }
    return hasEntry(stream, Table.CLEANUPS)
        ? "a provider's cleanup call is pending. Wait for it, or discard it with force"
        : null;
  }

  private static boolean hasEntry(StreamWriter stream, Table table) {
    Key prefix = stream.keys.createKey(table);
    return !stream.store.listKeys(prefix, prefix.getPrefixEnd(), 1).isEmpty();
  }

  /** Returns null if the partition has no stream with {@code erasureId}. */
  private static @Nullable StreamKeys findStream(PartitionState state, ByteString erasureId) {
    Key prefix = Table.STREAMS.createKey(erasureId.substring(0, Integer.BYTES).toByteArray());
    for (Key from = prefix; from != null; ) {
      var page = state.scan(prefix, from, 16, StreamHead.parser());
      for (var entry : page.entries()) {
        String name = StreamKeys.parseStream(entry.key());
        if (ErasureIds.computeId(name).equals(erasureId)) {
          return new StreamKeys(name);
        }
      }
      from = page.nextKey();
    }
    return null;
  }

  private static void eraseStream(
      PartitionState state, @Nullable StreamKeys keys, Erasure.Builder erasure) {
    PendingErasure.Builder pending = PendingErasure.newBuilder();
    if (keys != null) {
      StreamHead head = state.getHead(keys);
      pending
          .setStream(keys.getStream())
          .setNextOffset(head.getFirstOffset())
          .setEndOffset(head.getNextOffset());
      erasure.setRecordCount(pending.getEndOffset() - pending.getNextOffset());
      TrimSchedule.unscheduleStream(state, keys);
      state.getErasures().deleteHead(keys);
    }
    long number = state.getErasures().addErasure(erasure.setEntryIndex(state.getEntryIndex()));
    state.store.insert(PurgeApplier.createPendingKey(number), pending.build());
  }
}
