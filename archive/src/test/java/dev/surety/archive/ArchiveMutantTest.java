package dev.surety.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Removes one condition from the source, recompiles it, and expects the simulation to find a
 * violation. The system property {@code mutant} selects by name, with a regular expression.
 */
class ArchiveMutantTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 2000);

  /**
   * @param original occurs exactly once in the class; a space matches any amount of whitespace
   * @param firstSeed where the search starts. One that finds the violation saves time
   */
  private record Mutant(
      String name, int firstSeed, String className, String original, String replacement) {}

  private static final List<Mutant> MUTANTS =
      List.of(
          new Mutant(
              "upload-ignores-terminal",
              1,
              "PendingUpload",
              "!context.tryCreateObject(key, object)",
              "context.createObject(key, object) == null"),
          new Mutant(
              "own-retry-is-a-fence",
              1,
              "ArchiveContext",
              "createObject(key, object).getWriterId().equals(object.getWriterId())",
              "createObject(key, object) == object"),
          new Mutant(
              "join-shares-a-run",
              1,
              "StoredHistory",
              "winner.getWriterId().equals(object.getWriterId())",
              "true"),
          new Mutant(
              "join-passes-terminal",
              2,
              "StoredHistory",
              "if (winner.hasTerminal())",
              "if (false)"),
          new Mutant(
              "run-list-not-fenced", 13, "StoredHistory", "getRunList().terminate(1, null);", ""),
          new Mutant("runs-not-fenced", 1, "StoredHistory", "fenceRuns(listRunNumbers());", ""),
          new Mutant(
              "runs-listed-before-fence",
              15,
              "StoredHistory",
              "getRunList().terminate(1, null); fenceRuns(listRunNumbers());",
              "fenceRuns(listRunNumbers()); getRunList().terminate(1, null);"),
          new Mutant(
              "deletion-not-fenced",
              14,
              "StoredHistory",
              "getRetentionList().terminate(1, null, Terminal.newBuilder().setByRestore(isRestore).build());",
              ""),
          new Mutant(
              "fence-gives-up-after-race",
              1,
              "ObjectSequence",
              "sequence++;",
              "if (sequence > 0) return;"),
          new Mutant(
              "fence-ignores-deletion",
              4,
              "StoredHistory",
              "runWithStableRetention(state -> context.mapConcurrently(runs,",
              "retryAfterDeletion(state -> context.mapConcurrently(runs,"),
          new Mutant(
              "node-fences-later-runs",
              28,
              "Archive",
              "number < run.getNumber()",
              "number != run.getNumber()"),
          new Mutant(
              "cuts-read-before-fence",
              1,
              "Histories",
              "planRestore(newest, until); newest.fenceHistory(/* isRestore= */ true); History plan = planRestore(newest, until, /* isFenced= */ true);",
              "History plan = planRestore(newest, until); newest.fenceHistory(true);"),
          new Mutant(
              "loser-keeps-own-history",
              1,
              "Histories",
              "return winner;",
              "return history.build();"),
          new Mutant(
              "loser-adopts-other-request",
              12,
              "Histories",
              "!winner.getRequestId().equals(history.getRequestId())",
              "false"),
          new Mutant(
              "late-node-restores-again",
              25,
              "Histories",
              "number >= 1;",
              "number == newest.getNumber();"),
          new Mutant(
              "restore-to-deleted-history",
              488,
              "Histories",
              "checkRetained(source.readRetention(), time);",
              ""),
          new Mutant("restore-to-deleted-time", 3, "Histories", "checkRetained(state, until);", ""),
          new Mutant(
              "archived-index-skips-gap",
              3,
              "UploadQueue",
              "&& span.getFirstIndex() <= summary.getArchived().getIndex() + 1",
              ""),
          new Mutant(
              "batch-hides-gap",
              1,
              "UploadQueue",
              "batch != null && item.firstIndex() != batch.getLastIndex() + 1",
              "false"),
          new Mutant(
              "span-hides-gap",
              1,
              "UploadQueue",
              "&& batch.getFirstIndex() == previous.getLastIndex() + 1",
              ""),
          new Mutant(
              "base-after-cut",
              1,
              "RestoreReader",
              "listBaseKeys(group, oldestIndex, Math.min(cutIndex, maxBaseIndex))",
              "listBaseKeys(group, oldestIndex, Long.MAX_VALUE)"),
          new Mutant(
              "entries-after-cut",
              1,
              "RunLog",
              "Math.min(lastIndex, span.getLastIndex())",
              "span.getLastIndex()"),
          new Mutant(
              "overlap-delivered-twice",
              1,
              "GroupCursor",
              "if (entry.getIndex() > deliveredIndex)",
              "if (true)"),
          new Mutant(
              "deleted-cuts-forgotten",
              2,
              "StoredHistory",
              "mergeCuts(cuts, state.retention().getOldestBasesMap());",
              ""),
          new Mutant(
              "deletion-is-damage",
              1,
              "StoredHistory",
              "readRetention().sequence() == state.sequence()",
              "true"),
          new Mutant(
              "deletion-after-lost-race",
              1,
              "RetentionCleaner",
              "return deleteObjects(stored.readRetention());",
              "RetentionState now = stored.readRetention(); return deleteObjects(new RetentionState(now.sequence(), next, false));"),
          new Mutant(
              "unreported-base-is-oldest",
              1,
              "RetentionCleaner",
              "state.getOldestBaseIndex(group), cut.getIndex())",
              "state.getOldestBaseIndex(group), Long.MAX_VALUE)"),
          new Mutant(
              "deletion-without-every-base",
              1,
              "RetentionCleaner",
              "if (keys.isEmpty()) { return current;",
              "if (keys.isEmpty()) { continue;"),
          new Mutant(
              "pending-entries-deleted",
              1,
              "RetentionCleaner",
              "entry.getValue().getMaxIndex()",
              "0"),
          new Mutant(
              "needed-cut-deleted",
              113,
              "RetentionCleaner",
              "entry.getValue().getArchived().getIndex()",
              "0"),
          new Mutant(
              "terminal-deleted",
              54,
              "RetentionCleaner",
              "log.findHighestListed()",
              "log.findHighestListed() + 1"),
          new Mutant("reservation-ignored", 68, "RetentionCleaner", "reservation != null", "false"),
          new Mutant(
              "reuse-of-deleted-base",
              369,
              "BaseSnapshots",
              "isRetained ? reused : Map.of()",
              "reused"));

  @TestFactory
  Stream<DynamicTest> detectsEveryMutant(@TempDir Path directory) {
    return MUTANTS.stream()
        .filter(mutant -> mutant.name().matches(System.getProperty("mutant", ".*")))
        .map(
            mutant ->
                DynamicTest.dynamicTest(mutant.name(), () -> expectDetection(mutant, directory)));
  }

  /** The simulation does not reach this interleaving of two deletions and an upload. */
  @Test
  void detectsDeletionThatMissesAReservation(@TempDir Path directory) throws Exception {
    var mutant =
        new Mutant(
            "reservation-read-too-late",
            0,
            "RetentionCleaner",
            "oldestIndex); if (stored.readRetention().sequence() != state.sequence())",
            "oldestIndex); if (false)");
    try (URLClassLoader loader = loadMutant(mutant, directory)) {
      Class<?> type = loader.loadClass(ArchiveTest.class.getName());
      Object test = ReflectionSupport.newInstance(type);
      ReflectionSupport.invokeMethod(
          type.getDeclaredMethod("writeArchive", Path.class), test, directory);
      Method method = type.getDeclaredMethod("stopsDeletionThatALaterOneHasOvertaken");
      assertThatThrownBy(() -> ReflectionSupport.invokeMethod(method, test))
          .hasMessageContaining("is missing");
    }
  }

  private static URLClassLoader loadMutant(Mutant mutant, Path directory) throws IOException {
    Path outputDirectory = Files.createDirectory(directory.resolve(mutant.name()));
    String classPath = System.getProperty("java.class.path");
    compileMutant(mutant, classPath, outputDirectory);
    List<URL> urls = new ArrayList<>(List.of(outputDirectory.toUri().toURL()));
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  private static void expectDetection(Mutant mutant, Path directory) throws Exception {
    try (URLClassLoader loader = loadMutant(mutant, directory)) {
      Object violation =
          loader
              .loadClass(ArchiveSimulation.class.getName())
              .getMethod("findViolation", int.class, int.class, Path.class)
              .invoke(null, mutant.firstSeed(), SEED_COUNT, directory);
      System.out.printf("%s: %.150s%n", mutant.name(), violation);
      assertThat(violation).as("a violation for %s", mutant.name()).isNotNull();
    }
  }

  private static void compileMutant(Mutant mutant, String classPath, Path outputDirectory)
      throws IOException {
    String fileName = mutant.className() + ".java";
    String pattern =
        Arrays.stream(mutant.original().split(" |(?<=\\()"))
            .map(Pattern::quote)
            .collect(Collectors.joining("\\s*"));
    Matcher matcher =
        Pattern.compile(pattern)
            .matcher(Files.readString(Path.of("src/main/java/dev/surety/archive", fileName)));
    assertThat(matcher.results().count()).as("matches of %s", mutant.original()).isEqualTo(1);
    Path file = outputDirectory.resolve(fileName);
    Files.writeString(file, matcher.replaceFirst(Matcher.quoteReplacement(mutant.replacement())));
    String[] arguments = {"-cp", classPath, "-d", outputDirectory.toString(), file.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }
}
