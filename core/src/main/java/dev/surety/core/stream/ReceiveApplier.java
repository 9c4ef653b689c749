package dev.surety.core.stream;

import dev.surety.core.state.CommandResult;
import dev.surety.core.state.DerivedIds;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.ReceivedPosition;
import dev.surety.protocol.SentBatch;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends the events that another stream has sent. Their ids identify repeats. One position for
 * each pair of streams does that once a trim or an erasure can have deleted ids.
 */
public final class ReceiveApplier {
  private static final int KEY_HASH_BYTES = 16;

  private ReceiveApplier() {}

  /** The result has the source offsets of the first events, as far as the stream has them. */
  public static CommandResult applyBatch(
      StreamWriter stream, AppendRequest request, AppendApplier appends) {
    SentBatch batch = request.getSent();
    if (batch.getLookupOnly()) {
      return AppendApplier.hasEvent(stream, request.getEvents(0))
              || !listReceivedOffsets(stream.state, stream.keys, batch).isEmpty()
          ? new CommandResult.Applied(List.of(batch.getOrigins(0).getSourceOffset()))
          : CommandResult.APPLIED;
    }
    Key key = createPositionKey(stream.keys, batch.getSourceStream());
    ReceivedPosition position = stream.store.get(key, ReceivedPosition.parser());
    if (position != null && position.getLossyRecoveryCount() > batch.getLossyRecoveryCount()) {
      return CommandResult.STALE;
    }
    long receivedOffset = getReceivedOffset(position, batch);
    // While the stream has every id, that is the record of what it has received.
    long skippedOffset = stream.state.log.getFirstOffset(stream.keys) > 0 ? receivedOffset : -1;
    List<Long> offsets = new ArrayList<>();
    for (int index = 0; index < batch.getOriginsCount(); index++) {
      SentBatch.Origin origin = batch.getOrigins(index);
      if (origin.getSourceOffset() > skippedOffset
          && appendEvent(stream, request.getEvents(index), origin, appends)
              instanceof CommandResult.Rejected rejected) {
        if (offsets.isEmpty()) {
          return rejected.code() == ErrorCode.ERROR_CODE_CONFLICT
              ? new CommandResult.Rejected(ErrorCode.ERROR_CODE_UNDELIVERABLE, rejected.message())
              : rejected;
        }
        break;
      }
      offsets.add(origin.getSourceOffset());
    }
    if (offsets.getLast() > receivedOffset) {
      stream.store.put(
          key,
          ReceivedPosition.newBuilder()
              .setLossyRecoveryCount(batch.getLossyRecoveryCount())
              .setSourceOffset(offsets.getLast())
              .build());
    }
    return new CommandResult.Applied(offsets);
  }

  /** Returns the source offsets in {@code batch} that the pair's position has passed. */
  public static List<Long> listReceivedOffsets(
      PartitionState state, StreamKeys keys, SentBatch batch) {
    ReceivedPosition position =
        state.store.get(
            createPositionKey(keys, batch.getSourceStream()), ReceivedPosition.parser());
    long receivedOffset =
        batch.getLookupOnly() && !batch.getChecksPosition()
            ? -1
            : getReceivedOffset(position, batch);
    return batch.getOriginsList().stream()
        .map(SentBatch.Origin::getSourceOffset)
        .takeWhile(offset -> offset <= receivedOffset)
        .toList();
  }

  private static long getReceivedOffset(@Nullable ReceivedPosition position, SentBatch batch) {
    return position != null && position.getLossyRecoveryCount() == batch.getLossyRecoveryCount()
        ? position.getSourceOffset()
        : -1;
  }

  private static CommandResult appendEvent(
      StreamWriter stream, Event event, SentBatch.Origin origin, AppendApplier appends) {
    StreamRecord.Builder record =
        stream
            .createRecord(origin.getLineage().getRecoveryCount())
            .setEmitRootOffset(origin.getLineage().getChainId())
            .setOriginTimeMs(origin.getTimeMs());
    return appends.applyAppend(
        stream, AppendRequest.newBuilder().addEvents(event).build(), () -> record);
  }

  /** It has neither name, so that an erasure can leave it. */
  private static Key createPositionKey(StreamKeys keys, String sourceStream) {
    byte[] pair = keys.createKey(Table.RECEIVED_POSITIONS, sourceStream, "").getBytes();
    return Table.RECEIVED_POSITIONS.createKey(
        HexFormat.of().formatHex(DerivedIds.createDigest().digest(pair), 0, KEY_HASH_BYTES));
  }
}
