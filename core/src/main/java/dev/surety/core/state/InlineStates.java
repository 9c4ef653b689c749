package dev.surety.core.state;

import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StateEntry;
import java.util.List;

/**
 * The state entries that a checkpoint holds itself. Each step of one processor loads the
 * checkpoints of all, so more than a few entries stay encoded until their own processor needs them.
 */
public final class InlineStates {
  private static final int MAX_PARSED_COUNT = 8;

  private InlineStates() {}

  public static List<StateEntry> listEntries(Checkpoint checkpoint) {
    return EncodedStateEntries.selectEntries(
        checkpoint.getInlineStateList(), checkpoint.getEncodedInlineState());
  }

  public static Checkpoint.Builder setEntries(
      PartitionState state, Checkpoint.Builder checkpoint, List<StateEntry> entries) {
    checkpoint.clearInlineState().clearEncodedInlineState();
    return shouldEncode(state, entries.size())
        ? checkpoint.setEncodedInlineState(EncodedStateEntries.encodeEntries(entries))
        : checkpoint.addAllInlineState(entries);
  }

  /** If an earlier release has stored the entries of {@code checkpoint}, encodes those of all. */
  public static void encodeEarlierStates(StreamWriter stream, Checkpoint checkpoint) {
    if (!shouldEncode(stream.state, checkpoint.getInlineStateCount())) {
      return;
    }
    for (ProcessorDefinition processor : stream.state.getConfiguration().getProcessorsList()) {
      Checkpoint each = stream.findCheckpoint(processor.getId());
      if (each != null && each.getInlineStateCount() > 0) {
        stream.setCheckpoint(setEntries(stream.state, each.toBuilder(), listEntries(each)));
      }
    }
  }

  private static boolean shouldEncode(PartitionState state, int entryCount) {
    return entryCount > MAX_PARSED_COUNT && state.isApplying(Rule.ENCODED_INLINE_STATE);
  }
}
