package dev.surety.harness.check;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The result of a check.
 *
 * @param examples the first few violations of each kind
 * @param counts what was checked, by snake_case name: acknowledged_event_count, obligation_count,
 *     fulfilled_count, expired_count, failed_count, open_count, effect_count and others
 */
public record Verdict(
    Map<Violation.Kind, Long> violationCounts, List<Violation> examples, Map<String, Long> counts) {

  public long getViolationCount() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  public long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  /** Returns the fields of a JSON report, starting with {@code violations}. */
  public Map<String, Object> toReport() {
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("violations", getViolationCount());
    report.put("violations_by_kind", violationCounts);
    report.put("violation_examples", examples.stream().map(Violation::toString).toList());
    report.put("checked", counts);
    return report;
  }

  /** Returns a summary of a few lines for a terminal. */
  public String describe() {
    return String.format(
            Locale.ROOT,
            "Checked %,d acknowledged events in %,d streams and %,d obligations (%,d fulfilled, %,d"
                + " expired, %,d failed, %,d open) against %,d provider requests.%n",
            getCount("acknowledged_event_count"),
            getCount("stream_count"),
            getCount("obligation_count"),
            getCount("fulfilled_count"),
            getCount("expired_count"),
            getCount("failed_count"),
            getCount("open_count"),
            getCount("request_count"))
        + examples.stream().map(example -> "  " + example + "\n").collect(Collectors.joining())
        + "Violations: "
        + getViolationCount()
        + (violationCounts.isEmpty() ? "" : " " + violationCounts);
  }
}
