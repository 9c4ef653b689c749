package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.cli.operator.Output.Column;
import java.io.IOException;
import java.util.List;

/** Prints the versions of a processor's rollout side by side. */
final class RolloutOutput {
  private RolloutOutput() {}

  static void printRollout(Output output, JsonNode cluster, String processorId) throws IOException {
    JsonNode processor =
        cluster
            .path("processors")
            .valueStream()
            .filter(each -> each.path("id").asText().equals(processorId))
            .findFirst()
            .orElseThrow(
                () -> new IOException("processor: \"" + processorId + "\" is not registered"));
    JsonNode rollout = processor.path("rollout");
    boolean complete = cluster.path("complete").asBoolean();
    output.printResult(
        processor,
        () -> {
          if (!rollout.isObject()) {
            output.printLine(
                "No rollout. Version " + processor.path("version") + " is registered.");
            for (JsonNode version : processor.path("barred_versions")) {
              output.printLine("Version " + version + " was aborted, and gets no events.");
            }
            return;
          }
          output.printLine(
              "Version %s has %s%% of the streams while it has a worker."
                  .formatted(rollout.path("version"), rollout.path("percent")));
          if (rollout.hasNonNull("standby_reason")) {
            output.printLine("On standby: " + rollout.path("standby_reason").asText());
          }
          output.printSection(
              rollout.path("versions"),
              List.of(
                  createColumn("VERSION", "version"),
                  createCount(
                      "WORKERS", "worker_count", cluster.path("workers_complete").asBoolean()),
                  createCount("EVENTS", "event_count", complete),
                  createCount("FAILURES", "failure_count", complete),
                  createCount("PARKS", "park_count", complete),
                  createCount("LOST DELIVERIES", "lost_delivery_count", complete),
                  createCount("FULFILLED", "fulfilled_count", complete),
                  createCount("EXPIRED", "expired_count", complete),
                  createCount("FAILED", "failed_count", complete),
                  createCount("UNKNOWN", "unknown_count", complete)));
        });
  }

  private static Column<JsonNode> createCount(String heading, String field, boolean complete) {
    return new Column<>(heading, row -> Output.formatCount(row.path(field).asLong(), complete));
  }
}
