package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;

/** A field of a report, with the value that has to be reached and the one that is aimed for. */
record Figure(String field, double floor, double goal) {
  /** Orders values from the best to the worst. A null, which stands for infinity, is the worst. */
  Comparator<JsonNode> getComparator() {
    return Comparator.comparingDouble(
        value -> value.isNumber() ? toCost(value.asDouble()) : Double.POSITIVE_INFINITY);
  }

  String rateValue(JsonNode value) {
    if (!value.isNumber()) {
      return "no value";
    }
    double cost = toCost(value.asDouble());
    return cost <= toCost(goal)
        ? "goal reached"
        : cost <= toCost(floor) ? "floor reached" : "floor missed";
  }

  private double toCost(double value) {
    return goal > floor ? -value : value;
  }
}
