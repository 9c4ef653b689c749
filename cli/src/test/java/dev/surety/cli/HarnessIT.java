package dev.surety.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.ProcessSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Short runs of the demo and of benchmarks, on real processes. */
class HarnessIT {
  @TempDir Path directory;

  @Test
  void demoFindsNoViolation() throws IOException {
    JsonNode report = runCommand("demo", "--seconds=30");

    assertThat(report.required("violations").asLong()).isZero();
    assertThat(report.at("/checked/acknowledged_event_count").asLong()).isEqualTo(30 * 417);
    assertThat(report.at("/checked/fulfilled_count").asLong()).isGreaterThan(5000);
    assertThat(report.at("/checked/repeated_after_restore_count").asLong()).isPositive();
    assertThat(report.at("/checked/open_count").asLong()).isZero();
  }

  @Test
  void deployStormResumesEveryStream() throws IOException {
    JsonNode report = runCommand("bench", "deploy-storm", "--streams=1000");

    assertThat(report.required("violations").asLong()).isZero();
    assertThat(report.required("resume_max_ms").asDouble()).isPositive();
    assertThat(report.required("waiting_obligation_count").asLong()).isGreaterThanOrEqualTo(1000);
  }

  @Test
  void productionDeployRepeatsHeldEventsAndReportsItsSettings() throws IOException {
    JsonNode report =
        runCommand(
            "bench",
            "deploy-production",
            "--streams=500",
            "--rate=50",
            "--distribution=" + ProcessSpec.getHome());

    assertThat(report.required("violations").asLong()).isZero();
    assertThat(report.required("resume_max_ms").asDouble()).isPositive();
    assertThat(report.required("held_event_count").asLong()).isEqualTo(20);
    assertThat(report.required("held_event_max_ms").asDouble()).isPositive();
    assertThat(report.requiredAt("/timeline/cohorts/held/stream_count").asLong()).isEqualTo(20);
    assertThat(report.requiredAt("/timeline/phases/workers/started_max_ms").asDouble())
        .isPositive();
    assertThat(report.requiredAt("/timeline/phases/workers/connected_max_ms").asDouble())
        .isPositive();
    assertThat(report.at("/timeline/usage/error").asText()).isEmpty();
    assertThat(report.requiredAt("/settings/tls").asBoolean()).isTrue();
    assertThat(report.requiredAt("/settings/node_aot_cache").asBoolean()).isFalse();
    assertThat(report.requiredAt("/settings/worker_aot_cache").asBoolean()).isTrue();
  }

  @Test
  void productionDeployChecksStatesThatChangeWhole() throws IOException {
    JsonNode report =
        runCommand(
            "bench", "deploy-production", "--streams=500", "--rate=50", "--state-change=whole");

    assertThat(report.required("violations").asLong()).isZero();
    assertThat(report.required("held_event_count").asLong()).isEqualTo(20);
  }

  @Test
  void deployOfSixteenProcessorsChecksEveryHost() throws IOException {
    JsonNode report = runCommand("bench", "deploy-processors", "--streams=50", "--rate=10");

    assertThat(report.required("violations").asLong()).isZero();
    assertThat(report.required("resume_max_ms").asDouble()).isPositive();
    assertThat(report.required("waiting_obligation_count").asLong()).isGreaterThanOrEqualTo(800);
  }

  @Test
  void fiveReplicasResumeWithoutTwoNodes() throws IOException {
    JsonNode report =
        runCommand("bench", "two-node-kill", "--streams=200", "--rate=50", "--seconds=2");

    assertThat(report.required("violations").asLong()).isZero();
    assertThat(report.required("resume_max_ms").asDouble()).isPositive();
    assertThat(report.required("repair_ms").asDouble()).isPositive();
  }

  @Test
  void latencyRunsOverTls() throws IOException {
    JsonNode report =
        runCommand("bench", "latency", "--tls", "--streams=200", "--rate=50", "--seconds=5");

    assertThat(Files.readString(directory.resolve("output.log"))).contains("at https://");
    assertThat(report.required("violations").asLong()).isZero();
    assertThat(report.required("event_count").asLong()).isEqualTo(250);
    assertThat(report.required("used_core_count").asDouble()).isPositive();
  }

  @Test
  void overloadChecksSingleAndBatchedAppends() throws IOException {
    JsonNode report = runCommand("bench", "overload", "--streams=200", "--rate=100", "--seconds=3");

    assertThat(report.required("violations").asLong()).isZero();
    assertThat(report.at("/single/effect_max_ms").asDouble()).isPositive();
    assertThat(report.at("/batched/effect_max_ms").asDouble()).isPositive();
  }

  private JsonNode runCommand(String subcommand, String... arguments) throws IOException {
    Path reportFile = directory.resolve("report.json");
    var spec = new ProcessSpec(subcommand).addArguments(List.of(arguments));
    spec.setOption("--data", directory).setOption("--report", reportFile);
    var process = new ManagedProcess(subcommand, spec, directory.resolve("output.log"));
    process.start();
    process.waitForExit(Duration.ofMinutes(10));
    process.terminate(Duration.ofSeconds(30));
    assertThat(process.describeExit())
        .as(Files.readString(process.getLogFile()))
        .contains("exited with status 0.");
    return new ObjectMapper().readTree(reportFile.toFile());
  }
}
