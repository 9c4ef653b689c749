package dev.surety.core.processor;

import dev.surety.core.record.EventFilter;
import dev.surety.core.state.HeadUpdater;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ProcessorOffsets;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the offset at which a LATEST processor was registered, which unversioned entries did not
 * store. A rebuild parks at each declared event between the bounds, and an operator's decision
 * narrows them. A rerun refuses such an event.
 */
public final class RegistrationBounds {
  /** Stored failures are recognized by this text, so it must not change. */
  public static final String UNDECIDED_EVENT_ERROR =
      "Release 0.1.0 did not store whether this event preceded the processor's registration. Skip"
          + " it if it did. Otherwise retry, which includes it and all later events in the rebuild";

  private RegistrationBounds() {}

  /**
   * Returns the first offset that is known to follow the registration, or 0 if none is in doubt.
   */
  public static long getUpperBound(PartitionState state, StreamKeys keys, Checkpoint checkpoint) {
    return checkpoint.getCursor() >= checkpoint.getRebuildUntilOffset()
        ? 0
        : getUpperBound(state, keys, checkpoint.getProcessorId(), checkpoint);
  }

  /** Like the other overload, but also outside a rebuild and without a checkpoint. */
  public static long getUpperBound(
      PartitionState state, StreamKeys keys, String processorId, @Nullable Checkpoint checkpoint) {
    if (!state.hasCommitted(Rule.REGISTRATION_BOUNDS)) {
      return 0;
    }
    if (checkpoint != null && checkpoint.hasMaxStartOffset()) {
      return checkpoint.getMaxStartOffset();
    }
    ProcessorOffsets offsets =
        HeadUpdater.getOffsets(state.getHead(keys), state.getProcessorIndex(processorId));
    return offsets.getStartIsUpperBound() ? offsets.getStartOffset() : 0;
  }

  /** Whether {@code record}, which is below the upper bound, was withheld despite its type. */
  public static boolean precedesRegistration(
      PartitionState state, String processorId, StreamRecord record) {
    return EventFilter.matches(state.getDeployment(processorId).getUnversionedDefinition(), record);
  }

  /** Whether the record at the cursor can be on either side of the registration. */
  public static boolean isCursorUndecided(
      PartitionState state, StreamKeys keys, Checkpoint checkpoint) {
    return checkpoint.getCursor() >= checkpoint.getMinStartOffset()
        && checkpoint.getCursor() < getUpperBound(state, keys, checkpoint);
  }
}
