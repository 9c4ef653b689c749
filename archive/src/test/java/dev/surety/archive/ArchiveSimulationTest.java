package dev.surety.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The system property {@code seedCount} widens the search. */
class ArchiveSimulationTest {
  @TempDir Path directory;

  @Test
  void keepsEveryInvariant() throws IOException {
    Map<String, Integer> eventCounts = new TreeMap<>();
    for (int seed = 1; seed <= Integer.getInteger("seedCount", 100); seed++) {
      var simulation = new ArchiveSimulation(seed, directory);
      Throwable violation = simulation.runSimulation();
      if (violation != null) {
        throw new AssertionError("seed " + seed, violation);
      }
      simulation.eventCounts.forEach((name, count) -> eventCounts.merge(name, count, Integer::sum));
    }

    assertThat(eventCounts)
        .containsKeys(
            "FENCED",
            "deletion",
            "deletion after a restore",
            "history 3",
            "leader without the log",
            "restore to a time",
            "verification");
  }

  @Test
  void repeatsFromItsSeed() throws IOException {
    var first = new ArchiveSimulation(7, directory);
    var second = new ArchiveSimulation(7, directory);
    first.runSimulation();
    second.runSimulation();
    assertThat(second.store.objects.keySet()).isEqualTo(first.store.objects.keySet());
    assertThat(second.eventCounts).isEqualTo(first.eventCounts);
  }
}
