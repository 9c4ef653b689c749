package dev.surety.core.retention;

import dev.surety.core.state.PartitionState;
import dev.surety.protocol.DeletedOutcomes;
import dev.surety.protocol.OutcomeChunkOrBuilder;
import dev.surety.protocol.ReadOutcomesRequest;
import dev.surety.protocol.RetentionRule;
import dev.surety.protocol.RetentionState;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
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

  /** A rule's bound outlasts the rule, since a chunk can be deleted long after its outcomes. */
  static void addRules(RetentionState.Builder next, List<RetentionRule> rules) {
    List<DeletedOutcomes> old = next.getDeletedOutcomesList();
    SortedMap<String, DeletedOutcomes> bounds =
        indexBounds(old.size() < MAX_BOUND_COUNT ? old : List.of());
    // A new prefix inherits the bound that had its streams, and a dropped one passes its own on.
    for (RetentionRule rule : rules) {
      String prefix = rule.getPrefix();
      bounds.put(prefix, selectBound(old, prefix).toBuilder().setPrefix(prefix).build());
    }
    old.forEach(
        bound -> raiseBound(bounds, bound.getPrefix(), bound.getMaxTimeMs(), bound.getExpiryMs()));
    next.clearDeletedOutcomes().addAllDeletedOutcomes(bounds.values());
  }

  static void addChunk(
      PartitionState state, RetentionState.Builder next, OutcomeChunkOrBuilder chunk) {
    SortedMap<String, DeletedOutcomes> bounds = indexBounds(next.getDeletedOutcomesList());
    for (int index = 0; index < chunk.getStreamsCount(); index++) {
      long expiryMs = OutcomeTrims.getExpiryMs(state, chunk, index);
      if (expiryMs > 0) { // An erased stream has no trim, and the feed omits it.
        long timeMs = chunk.getBaseTimeMs() + chunk.getTimeDeltasMs(index);
        raiseBound(bounds, chunk.getStreams(index), timeMs, expiryMs);
      }
    }
    next.clearDeletedOutcomes().addAllDeletedOutcomes(bounds.values());
  }

  private static SortedMap<String, DeletedOutcomes> indexBounds(List<DeletedOutcomes> bounds) {
    var boundsByPrefix = new TreeMap<String, DeletedOutcomes>();
    bounds.forEach(bound -> boundsByPrefix.put(bound.getPrefix(), bound));
    return boundsByPrefix;
  }

  private static void raiseBound(
      SortedMap<String, DeletedOutcomes> bounds, String name, long timeMs, long expiryMs) {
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
