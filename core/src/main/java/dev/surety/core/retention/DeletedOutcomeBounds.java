package dev.surety.core.retention;

import dev.surety.core.state.PartitionState;
import dev.surety.protocol.DeletedOutcomes;
import dev.surety.protocol.OutcomeChunkOrBuilder;
import dev.surety.protocol.ReadOutcomesRequest;
import dev.surety.protocol.RetentionState;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Records which readers of the feed a deleted chunk of the outcome log concerns. The prefixes of
 * the retention rules divide the streams, and each part has one bound.
 */
public final class DeletedOutcomeBounds {
  /** Above this count, the bounds of removed rules are merged into the others. */
  private static final int MAX_BOUND_COUNT = 512;

  private DeletedOutcomeBounds() {}

  /** Returns the latest time of a deleted outcome that {@code request} may have missed. */
  public static OptionalLong findMissedTimeMs(
      RetentionState retention, ReadOutcomesRequest request) {
    List<DeletedOutcomes> bounds = retention.getDeletedOutcomesList();
    var overlapping = new ArrayList<DeletedOutcomes>();
    overlapping.add(
        DeletedOutcomes.newBuilder()
            .setMaxTimeMs(retention.getOutcomeMaxTimeMs())
            .setExpiryMs(retention.getOutcomeExpiryMs())
            .build());
    overlapping.add(selectBound(bounds, request.getStreamPrefix()));
    bounds.stream()
        .filter(bound -> bound.getPrefix().startsWith(request.getStreamPrefix()))
        .forEach(overlapping::add);
    return overlapping.stream()
        .filter(
            bound ->
                request.getSinceMs() <= bound.getMaxTimeMs()
                    && request.getStartedAtMs() < bound.getExpiryMs())
        .mapToLong(DeletedOutcomes::getMaxTimeMs)
        .max();
  }

  static void addChunk(
      PartitionState state, RetentionState.Builder next, OutcomeChunkOrBuilder chunk) {
    List<DeletedOutcomes> old = next.getDeletedOutcomesList();
    var bounds = new TreeMap<String, DeletedOutcomes>();
    if (old.size() < MAX_BOUND_COUNT) {
      old.forEach(bound -> bounds.put(bound.getPrefix(), bound));
    }
    // A new prefix inherits the bound that had its streams, and a dropped one passes its own on.
    bounds.put("", selectBound(old, ""));
    state
        .getConfiguration()
        .getRetentionRulesList()
        .forEach(
            rule ->
                bounds.put(
                    rule.getPrefix(),
                    selectBound(old, rule.getPrefix()).toBuilder()
                        .setPrefix(rule.getPrefix())
                        .build()));
    old.forEach(
        bound -> raiseBound(bounds, bound.getPrefix(), bound.getMaxTimeMs(), bound.getExpiryMs()));
    for (int index = 0; index < chunk.getStreamsCount(); index++) {
      long expiryMs = OutcomeTrims.getExpiryMs(state, chunk, index);
      if (expiryMs > 0) { // An erased stream has no trim, and the feed omits it.
        long timeMs = chunk.getBaseTimeMs() + chunk.getTimeDeltasMs(index);
        raiseBound(bounds, chunk.getStreams(index), timeMs, expiryMs);
      }
    }
    next.clearDeletedOutcomes().addAllDeletedOutcomes(bounds.values());
  }

  private static void raiseBound(
      TreeMap<String, DeletedOutcomes> bounds, String name, long timeMs, long expiryMs) {
    DeletedOutcomes bound = selectBound(bounds.values(), name);
    bounds.put(
        bound.getPrefix(),
        bound.toBuilder()
            .setMaxTimeMs(Math.max(bound.getMaxTimeMs(), timeMs))
            .setExpiryMs(Math.max(bound.getExpiryMs(), expiryMs))
            .build());
  }

  /**
   * Returns the bound with the longest prefix of {@code name}, which is the last in sorted order.
   */
  private static DeletedOutcomes selectBound(Iterable<DeletedOutcomes> sortedBounds, String name) {
    DeletedOutcomes selected = DeletedOutcomes.getDefaultInstance();
    for (DeletedOutcomes bound : sortedBounds) {
      if (name.startsWith(bound.getPrefix())) {
        selected = bound;
      }
    }
    return selected;
  }
}
