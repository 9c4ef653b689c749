package dev.surety.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A short fault run on real processes, at a rate that suits a small machine. */
class ChaosIT {
  /** A seed shuffles the list of faults, so only a fixed list keeps its sequence. */
  private static final String REGRESSION_FAULTS =
      """
      kill_node kill_two_nodes kill_all_nodes restart_node pause_node pause_two_nodes
      pause_all_nodes isolate_node isolate_node_one_way cut_link isolate_all_nodes slow_disk
      full_disk torn_log_tail corrupt_file wiped_disk old_disk old_disk_from_last_run
      wiped_disk_with_lagging_replica old_disk_with_lagging_replica evict deploy rolling_deploy
      kill_worker pause_worker pause_all_workers provider_outage provider_throttling
      ambiguous_calls late_effects
      """;

  @ParameterizedTest
  @ValueSource(strings = {"", REGRESSION_FAULTS})
  void findsNoViolationUnderFaultsWithoutAnArchive(String faults, @TempDir Path directory)
      throws IOException {
    JsonNode report = runChaos(directory, faults, "--duration=30s", "--archive=none");

    assertThat(report.get("fault_counts").size()).isGreaterThanOrEqualTo(3);
    assertThat(report.at("/checked/acknowledged_event_count").asLong()).isGreaterThan(3_000);
    for (String count :
        new String[] {
          "fulfilled_count",
          "expired_count",
          "failed_count",
          "expiry_scope_obligation_count",
          "linearizable_read_count",
          "tailed_record_count",
          "proxied_peer_byte_count"
        }) {
      assertThat(report.path("checked").path(count).asLong()).as(count).isPositive();
    }
  }

  @Test
  void findsNoViolationAcrossRestoresFromTheArchive(@TempDir Path directory) throws IOException {
    String faults =
        "old_images restore_beside_old_cluster trim deploy ambiguous_calls erase_stream";

    JsonNode report = runChaos(directory, faults, "--duration=0s", "--each-fault");

    assertThat(report.get("fault_counts").fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder(faults.split(" ", -1));
    assertThat(report.at("/checked/repeated_after_restore_count").asLong()).isPositive();
    assertThat(report.at("/checked/erased_effect_count").asLong()).isPositive();
    assertThat(report.at("/checked/trimmed_record_count").asLong()).isPositive();
    assertThat(report.at("/checked/fulfilled_count").asLong()).isPositive();
  }

  /** No TTL and no node fault sets a deadline, so busy cores only delay the result. */
  @Test
  void findsRightResultOfPlatformExample(@TempDir Path directory) throws IOException {
    JsonNode report =
        runChaos(
            directory,
            "deploy ambiguous_calls",
            "--providers=platform",
            "--archive=none",
            "--duration=0s",
            "--each-fault");

    for (String count : List.of("charged_cents", "deleted_sandbox_count", "posted_review_count")) {
      assertThat(report.path("checked").path(count).asLong()).as(count).isPositive();
    }
  }

  /** Returns the report of a run without a violation. Empty {@code faults} selects all. */
  private static JsonNode runChaos(Path directory, String faults, String... options)
      throws IOException {
    Path reportFile = directory.resolve("report.json");
    var command =
        new ArrayList<>(List.of("chaos", "--seed=1", "--rate=100", "--report=" + reportFile));
    command.addAll(List.of(options));
    if (!faults.isEmpty()) {
      command.add("--faults=" + faults.strip().replaceAll("\\s+", ","));
    }
    String[] arguments = command.toArray(String[]::new);
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);

    int status = Main.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);

    assertThat(status).as(output.toString()).isZero();
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    assertThat(report.get("violations").asLong()).isZero();
    return report;
  }
}
