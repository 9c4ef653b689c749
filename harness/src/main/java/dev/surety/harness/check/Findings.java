package dev.surety.harness.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Collects violations and counts in bounded memory. Thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_KIND = 5;

  private final Map<Violation.Kind, Long> violationCounts = new EnumMap<>(Violation.Kind.class);
  private final List<Violation> examples = new ArrayList<>();
  private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();

  public synchronized void report(Violation.Kind kind, String detail) {
    if (violationCounts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
      examples.add(new Violation(kind, detail));
    }
  }

  public void addCount(String name, long amount) {
    counts.computeIfAbsent(name, _ -> new LongAdder()).add(amount);
  }

  public synchronized Verdict toVerdict() {
    Map<String, Long> totals = new TreeMap<>();
    counts.forEach((name, adder) -> totals.put(name, adder.sum()));
    return new Verdict(new EnumMap<>(violationCounts), List.copyOf(examples), totals);
  }
}
