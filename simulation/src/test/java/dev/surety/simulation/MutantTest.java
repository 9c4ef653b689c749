package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SimulatedCluster;
import dev.surety.simulation.explore.Explorer;
import java.io.File;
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
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Removes one rule from the production source, recompiles it, and expects a broken promise. */
class MutantTest {
  private static final Path CORE_SOURCES = Path.of("../core/src/main/java/dev/surety/core");
  private static final String WRONG_RESULT =
      "duplicate effect|untrue outcome|effect after|effects after";

  enum Mutant {
    SEND_BEFORE_COMMIT(
        "reconcile/Reconciler.java",
        "if (kind == CallKind.CALL_KIND_SEND) {",
        "if (false) {",
        "simulate",
        "send without an attempt"),
    REFUSAL_CLEARS_DOUBT(
        "effect/EvidenceRules.java",
        "EVIDENCE_KIND_NOT_APPLIED -> keepOpen(answered);",
        "EVIDENCE_KIND_NOT_APPLIED -> keepOpen(answered.toBuilder()"
            + ".setHistory(answered.getHistory().toBuilder().clearAttempts()).build());",
        "explore",
        WRONG_RESULT),
    PASS_HEAD_IN_DOUBT(
        "state/EffectApplier.java",
        "ObligationWriter.updateObligation(stream, offset, result);",
        """
        ObligationWriter.updateObligation(stream, offset, result);
        if (EffectRules.mayHaveEffect(result) && result.hasNextOffset()) {
          long nextOffset = result.getNextOffset();
          var lane = stream.state.findLane(stream.keys, result.getProvider(), result.getTarget());
          stream.store.put(
              stream.keys.createKey(Table.LANES, result.getProvider(), result.getTarget()),
              lane.toBuilder().setHeadOffset(nextOffset).build());
          var next = stream.state.getOpenObligation(stream.keys, nextOffset);
          ObligationWriter.updateObligation(
              stream, nextOffset, next.toBuilder().clearPreviousOffset().build());
        }
        """,
        "simulate",
        "reordered effect"),
    IGNORE_KEY_WINDOW(
        "effect/EffectRules.java",
        "contract.hasKeyRetentionMs() && !obligation.getKeyWindowClosed();",
        "contract.hasKeyRetentionMs();",
        "explore",
        "duplicate effect"),
    TRUST_EARLY_LOOKUP(
        "reconcile/LapseClock.java",
        "long lapseNs = stopNs + waitNs;",
        "long lapseNs = nowNs;",
        "simulate",
        WRONG_RESULT),
    ACCEPT_STALE_LOOKUP(
        "effect/EvidenceRules.java",
        "for (int number : evidence.getLapsedAttemptNumbersList()) {",
        "for (int number : evidence.getLapsedAttemptNumbersCount() == 0"
            + " ? new int[0] : new int[] {1, 2, 3}) {",
        "explore",
        WRONG_RESULT),
    ACCEPT_STALE_DECLINE(
        "effect/EvidenceRules.java",
        "answersSend ? awaited :",
        "answersSend ? true :",
        "explore",
        WRONG_RESULT),
    ACCEPT_STALE_LOOKUP_DECLINE(
        "effect/EvidenceRules.java",
        "evidence.getAttemptNumber() == obligation.getHistory().getAttemptCount();",
        "true;",
        "explore",
        WRONG_RESULT),
    LEADER_CHANGE_STOPS_SENDER(
        "reconcile/LapseClock.java", "seenNs + maxSendDelayNs", "seenNs", "simulate", WRONG_RESULT),
    REPLACEMENT_STOPS_SENDER(
        "Partition.java",
        "ports.process().hasExited().test(sender)",
        "true",
        "simulate",
        WRONG_RESULT),
    IGNORE_PINNED_PROVIDER(
        "state/PartitionState.java",
        "version == current.getVersion() ||",
        "true ||",
        "simulate",
        WRONG_RESULT);

    final String file;
    final String original;
    final String replacement;
    final String searchMethod;
    final String expectedViolation;

    Mutant(
        String file,
        String original,
        String replacement,
        String searchMethod,
        String expectedViolation) {
      this.file = file;
      this.original = original;
      this.replacement = replacement;
      this.searchMethod = searchMethod;
      this.expectedViolation = expectedViolation;
    }
  }

  /** Runs in the mutant's class loader. Each method returns whether it found the violation. */
  public static final class Search {
    private Search() {}

    public static boolean explore(Pattern expected) {
      return Explorer.listContracts().stream()
          .filter(
              contract ->
                  !contract.getPrepare() && !contract.getAbort() && !contract.getCachesErrors())
          .map(contract -> new Explorer(contract, new Explorer.Bounds(2, 2)).explore().violation())
          .anyMatch(violation -> violation != null && expected.matcher(violation).find());
    }

    public static boolean simulate(Pattern expected) {
      return LongStream.range(0, 5_000)
          .anyMatch(
              seed -> {
                try {
                  SimulatedCluster.runSeed(seed);
                  return false;
                } catch (AssertionError e) {
                  return expected.matcher(e.getMessage()).find();
                }
              });
    }
  }

  @ParameterizedTest
  @EnumSource
  void catchesMutant(Mutant mutant, @TempDir Path outputDirectory) throws Exception {
    String classPath = System.getProperty("java.class.path");
    Path source = outputDirectory.resolve(Path.of(mutant.file).getFileName());
    Files.writeString(source, mutateSource(mutant));
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-cp",
                classPath,
                "-d",
                outputDirectory.toString(),
                source.toString());
    assertThat(exitCode).as("compiler exit code").isZero();

    List<URL> urls = new ArrayList<>(List.of(outputDirectory.toUri().toURL()));
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    try (var loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Object caught =
          loader
              .loadClass(Search.class.getName())
              .getMethod(mutant.searchMethod, Pattern.class)
              .invoke(null, Pattern.compile(mutant.expectedViolation));
      assertThat(caught).isEqualTo(true);
    }
  }

  private static String mutateSource(Mutant mutant) throws Exception {
    String source = Files.readString(CORE_SOURCES.resolve(mutant.file));
    String pattern =
        Arrays.stream(mutant.original.split(" "))
            .map(Pattern::quote)
            .collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(pattern).matcher(source);
    assertThat(matcher.results().count()).as("matches of " + mutant.original).isEqualTo(1);
    return matcher.replaceFirst(Matcher.quoteReplacement(mutant.replacement));
  }
}
