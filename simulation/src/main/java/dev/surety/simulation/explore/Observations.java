package dev.surety.simulation.explore;

import dev.surety.core.effect.Observation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Evaluates a rule for every combination of the observations that it asks for. */
final class Observations {
  private Observations() {}

  /**
   * @param fixed the observations that have only one value
   */
  static <T> Set<T> listResults(
      Map<Observation, Boolean> fixed, Function<Predicate<Observation>, T> rule) {
    Set<T> results = new LinkedHashSet<>();
    Deque<Map<Observation, Boolean>> pending = new ArrayDeque<>();
    pending.add(fixed);
    while (!pending.isEmpty()) {
      Map<Observation, Boolean> values = new EnumMap<>(Observation.class);
      values.putAll(pending.removeFirst());
      results.add(
          rule.apply(
              observation -> {
                if (!values.containsKey(observation)) {
                  Map<Observation, Boolean> alternative = new EnumMap<>(values);
                  alternative.put(observation, true);
                  pending.addLast(alternative);
                  values.put(observation, false);
                }
                return values.getOrDefault(observation, false);
              }));
    }
    return results;
  }
}
