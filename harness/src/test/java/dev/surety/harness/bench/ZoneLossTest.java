package dev.surety.harness.bench;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.ZonePlan.Phase;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.check.Violation;
import dev.surety.harness.load.StreamSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneLossTest {
  private static final String START_AT = "2027-01-31T09:30:00Z";

  private final ZonePlan plan = new ZonePlan(List.of("a", "b", "c"), "d", "e", 7400, 2, 100, 60);
  private final ObjectNode report = Reports.createObject();

  @Test
  void reportsTheWorstGeneratorAndEveryViolation(@TempDir Path directory) throws IOException {
    var findings = new Findings();
    findings.report(Violation.Kind.LOST_EVENT, "detail");
    ZonePart second = createLoadPart("load-2", 30, findings);
    second.getPhase(Phase.ZONE).putNull("resume_p99_ms");
    second.writeFile(directory);

    List<Verdict> verdicts =
        ZoneLossScenario.mergeParts(
            plan, addOtherParts(ZonePart.readFile(ZonePart.getFile(directory, "load-2"))), report);

    assertThat(report.path("append_p99_ms").asDouble()).isEqualTo(30);
    assertThat(report.path("deploy_resume_p99_ms").asDouble()).isEqualTo(30);
    assertThat(report.path("zone_resume_p99_ms").isNull()).isTrue();
    assertThat(verdicts).extracting(Verdict::getViolationCount).containsExactlyInAnyOrder(0L, 1L);
  }

  @Test
  void refusesAMissingRoleAndMixedRuns() {
    assertThatThrownBy(() -> ZoneLossScenario.mergeParts(plan, addOtherParts(), report))
        .hasMessageContaining("Expected one report of each of [load-1, load-2,");
    var later = new ZonePart("load-2", "2027-02-01T09:30:00Z", Reports.createObject(), null);
    assertThatThrownBy(() -> ZoneLossScenario.mergeParts(plan, addOtherParts(later), report))
        .hasMessageContaining("Expected one --start-at");
  }

  @Test
  void capsTheShareOfTheBusiestStreams() {
    var streams = StreamSet.createZipf("s", 10_000, 0.01);
    var random = new SplittableRandom(1);

    Map<String, Long> counts =
        Stream.generate(() -> streams.sampleName(random))
            .limit(500_000)
            .collect(groupingBy(name -> name, counting()));

    assertThat(counts.get("s-0")).isBetween(4400L, 5200L);
    assertThat(counts.get("s-9")).isBetween(4400L, 5200L);
    assertThat(counts.get("s-99")).isBetween(500L, 750L);
  }

  private static List<ZonePart> addOtherParts(ZonePart... givenParts) {
    List<ZonePart> parts = new ArrayList<>(List.of(givenParts));
    parts.add(createLoadPart("load-1", 20, new Findings()));
    for (String role : List.of("node-1", "node-2", "node-3", "store")) {
      parts.add(new ZonePart(role, START_AT, Reports.createObject(), null));
    }
    return parts;
  }

  private static ZonePart createLoadPart(String role, double p99Ms, Findings findings) {
    var part = new ZonePart(role, START_AT, Reports.createObject(), findings.toVerdict());
    for (Phase phase : Phase.values()) {
      part.getPhase(phase).put("append_p99_ms", p99Ms).put("resume_p99_ms", p99Ms);
    }
    return part;
  }
}
