package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds and writes the JSON reports of runs. */
public final class Reports {
  private static final ObjectMapper JSON = new ObjectMapper();

  private Reports() {}

  /** Fails before a run, not after it, if the report cannot be written. */
  public static void requireWritable(@Nullable Path file) {
    requireWritable("--report", file);
  }

  static void requireWritable(String option, @Nullable Path file) {
    if (file != null && (Files.isDirectory(file) || !Files.isWritable(file.resolveSibling(".")))) {
      throw new IllegalArgumentException(
          option + ": expected a file in a writable directory, actual " + file);
    }
  }

  public static void writeReport(@Nullable Path file, Object report) throws IOException {
    if (file != null) {
      Files.writeString(file, JSON.valueToTree(report).toPrettyString() + "\n");
    }
  }

  static ObjectNode createObject() {
    return JSON.createObjectNode();
  }

  static JsonNode toJson(Object value) {
    return JSON.valueToTree(value);
  }

  /** Sets the field unless it has a larger value. Null is infinite. */
  static void putMaximum(ObjectNode report, String field, @Nullable Double value) {
    JsonNode current = report.path(field);
    if (value == null
        || current.isMissingNode()
        || (current.isNumber() && current.asDouble() < value)) {
      report.put(field, value);
    }
  }

  /** Rounds to three decimals. Returns null if an operand is null or {@code divisor} is zero. */
  static @Nullable Double computeRatio(@Nullable Double dividend, @Nullable Double divisor) {
    return dividend == null || divisor == null || divisor == 0
        ? null
        : Math.round(1000 * dividend / divisor) / 1000.0;
  }

  /** Returns the report of one run. With a violation, the figures are not at its top level. */
  static ObjectNode createRunReport(ObjectNode figures, List<Verdict> verdicts) {
    long violationCount = verdicts.stream().mapToLong(Verdict::getViolationCount).sum();
    ObjectNode report = createObject().put("violations", violationCount);
    if (violationCount == 0) {
      report.setAll(figures);
    } else {
      report.set("invalid_figures", figures);
    }
    report.set("checks", toJson(verdicts.stream().map(Verdict::toReport).toList()));
    return report;
  }

  /** Returns the median of each figure (the worse one of two), its worst value, and each run. */
  static ObjectNode combineRuns(List<Figure> figures, List<ObjectNode> runs) {
    if (runs.size() == 1) {
      return runs.getFirst();
    }
    long violationCount = runs.stream().mapToLong(run -> run.path("violations").asLong()).sum();
    ObjectNode report = createObject().put("violations", violationCount);
    ObjectNode worstValues = createObject();
    for (Figure figure : figures) {
      if (runs.stream().allMatch(run -> run.has(figure.field()))) {
        List<JsonNode> values =
            runs.stream()
                .map(run -> run.path(figure.field()))
                .sorted(figure.getComparator())
                .toList();
        report.set(figure.field(), values.get(values.size() / 2));
        worstValues.set(figure.field(), values.getLast());
      }
    }
    report.set("worst", worstValues);
    report.putArray("runs").addAll(runs);
    return report;
  }
}
