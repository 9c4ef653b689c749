package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.cluster.Sdk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A benchmark. docs/performance.md defines each one. */
record Scenario(String name, Control control, Body body, List<Figure> figures) {
  private static final Map<String, Figure> PRODUCTION_FIGURES_BY_SDK =
      Map.of(
          "typescript", new Figure("resume_p99_ms", 5000, 2500),
          "python", new Figure("resume_p99_ms", 10_000, 5000));

  /** What a scenario does to the cluster's processes. */
  enum Control {
    NONE,
    /** It replaces every worker, which a command can do for an existing cluster. */
    DEPLOY,
    /** It needs a cluster that this program started. */
    FULL
  }

  /** Runs the scenario and adds its figures to the report. */
  interface Body {
    void run(BenchRunner runner, ObjectNode report) throws IOException;
  }

  static List<Scenario> listAll() {
    return List.of(
        create(
            ResumeScenarios.PRODUCTION_NAME,
            Control.DEPLOY,
            ResumeScenarios::runDeployProduction,
            new Figure("resume_p99_ms", 2500, 1000),
            new Figure("refused_append_count", 0, 0)),
        create(
            ResumeScenarios.PROCESSORS_NAME,
            Control.FULL,
            ResumeScenarios::runDeployProduction,
            new Figure("resume_p99_ms", 5000, 2500),
            new Figure("refused_append_count", 0, 0)),
        create(
            BlockingDeployScenario.NAME,
            Control.DEPLOY,
            BlockingDeployScenario::run,
            new Figure("resume_max_ms", 3000, 1500),
            new Figure("refused_append_count", 0, 0)),
        create(
            "deploy-storm",
            Control.DEPLOY,
            ResumeScenarios::runDeployStorm,
            new Figure("resume_p99_ms", 4000, 1500),
            new Figure("resume_max_ms", 5000, 2000),
            new Figure("refused_append_count", 0, 0)),
        create(
            "deploy-quiet",
            Control.DEPLOY,
            ResumeScenarios::runDeployQuiet,
            new Figure("resume_p99_ms", 1500, 300)),
        create(
            "rolling-deploy",
            Control.FULL,
            ResumeScenarios::runRollingDeploy,
            new Figure("longest_pause_ms", 100, 100)),
        create(
            "node-kill",
            Control.FULL,
            ResumeScenarios::runNodeKill,
            new Figure("resume_p99_ms", 3000, 1000)),
        create(
            ReplicaScenarios.TWO_NODE_KILL_NAME,
            Control.FULL,
            ReplicaScenarios::runTwoNodeKill,
            new Figure("resume_p99_ms", 5000, 1000)),
        create(
            ReplicaScenarios.REBUILD_NAME,
            Control.FULL,
            ReplicaScenarios::runRebuild,
            new Figure("rebuild_ms", 120_000, 60_000),
            new Figure("rebuild_append_p99_ms", 250, 50)),
        create(
            ReplicaScenarios.GROWTH_NAME,
            Control.FULL,
            ReplicaScenarios::runGrowth,
            new Figure("rate_ratio", 0.85, 1)),
        create(
            "full-restart",
            Control.FULL,
            ResumeScenarios::runFullRestart,
            new Figure("resume_p99_ms", 10_000, 5000)),
        create(
            GrayFailureScenario.NAME,
            Control.FULL,
            GrayFailureScenario::run,
            new Figure("effect_max_ms", 5000, 1000),
            new Figure("unreachable_max_ms", 10_000, 3000)),
        create(
            "long-history",
            Control.FULL,
            LongHistoryScenario::run,
            new Figure("resume_ratio", 1.5, 1.1)),
        create(
            "backlog",
            Control.FULL,
            BacklogScenario::run,
            new Figure("quota_utilization", 0.90, 0.98),
            new Figure("first_request_ms", 10_000, 4000),
            new Figure("throttled_share", 0.02, 0.002),
            new Figure("quiet_stream_p99_ms", 5000, 1000)),
        create(
            LargeBacklogScenario.NAME,
            Control.FULL,
            LargeBacklogScenario::run,
            new Figure("first_request_ms", 3000, 1000)),
        create(
            ThrottleScenario.NAME,
            Control.NONE,
            ThrottleScenario::run,
            new Figure("quota_utilization", 0.90, 0.97),
            new Figure("throttled_share", 0.02, 0.01),
            new Figure("recovery_ms", 10_000, 2000)),
        create(
            NoisyNeighborScenario.NAME,
            Control.FULL,
            NoisyNeighborScenario::run,
            new Figure("quiet_stream_p99_ms", 500, 100),
            new Figure("retry_share", 0.1, 0.1)),
        create(
            OverloadScenario.NAME,
            Control.NONE,
            OverloadScenario::run,
            new Figure("goodput_ratio", 0.85, 0.97),
            new Figure("effect_p99_ms", 5000, 2000),
            new Figure("timeout_count", 0, 0),
            new Figure("moved_leader_count", 0, 0)),
        create(
            AccountChangeScenario.NAME,
            Control.FULL,
            AccountChangeScenario::run,
            new Figure("append_max_ms", 100, 20)),
        create(
            "hot-stream",
            Control.FULL,
            HotStreamScenario::run,
            new Figure("effect_p99_ms", 1000, 100)),
        create(
            "latency",
            Control.NONE,
            LatencyScenario::run,
            new Figure("effect_p50_ms", 6, 3),
            new Figure("effect_p99_ms", 12, 6),
            new Figure("used_core_count", 1, 0.5)),
        create(
            "throughput",
            Control.NONE,
            ThroughputScenario::run,
            new Figure("events_per_second", 16_000, 40_000),
            new Figure("events_per_cpu_second", 1300, 3300),
            new Figure("zipf_events_per_second", 2400, 6000)),
        create(
            "footprint",
            Control.FULL,
            FootprintScenario::run,
            new Figure("node_rss_mib", 2048, 768),
            new Figure("host_bytes", 2048, 512)),
        create(
            RestoreScenario.NAME,
            Control.FULL,
            RestoreScenario::run,
            new Figure("recovery_ms", 120_000, 30_000),
            new Figure("lost_window_ms", 2000, 1000),
            new Figure("manual_count", 0, 0)),
        new Scenario(
            ZoneLossScenario.NAME, Control.FULL, ZoneLossScenario::run, ZoneLossScenario.FIGURES),
        create(
            ResidentDeployScenario.NAME,
            Control.FULL,
            ResidentDeployScenario::run,
            new Figure("resume_p99_ms", 13_800, 12_000),
            new Figure("refused_append_count", 0, 0)),
        create(
            RetentionScenario.NAME,
            Control.FULL,
            RetentionScenario::run,
            new Figure("disk_ratio", 1.3, 1.1),
            new Figure("append_p99_ms", 100, 20)),
        create(LoadCurveScenario.NAME, Control.NONE, LoadCurveScenario::run),
        create(
            "soak",
            Control.FULL,
            SoakScenario::run,
            new Figure("node_rss_ratio", 1.1, 1.02),
            new Figure("worker_rss_ratio", 1.1, 1.02),
            new Figure("append_p99_ratio", 1.5, 1.1),
            new Figure("effect_p99_ratio", 1.5, 1.1)));
  }

  /** Returns the figures that have a floor with the workers of {@code sdk}. */
  List<Figure> listRatedFigures(Sdk sdk) {
    if (sdk.equals(Sdk.JAVA)) {
      return figures;
    }
    Figure resumeTime =
        name.equals(ResumeScenarios.PRODUCTION_NAME)
            ? PRODUCTION_FIGURES_BY_SDK.get(sdk.name())
            : null;
    return Stream.concat(
            Stream.ofNullable(resumeTime),
            figures.stream().filter(figure -> !figure.field().endsWith("_ms")))
        .toList();
  }

  private static Scenario create(String name, Control control, Body body, Figure... figures) {
    return new Scenario(name, control, body, List.of(figures));
  }
}
