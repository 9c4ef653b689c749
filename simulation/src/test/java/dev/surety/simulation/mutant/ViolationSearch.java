package dev.surety.simulation.mutant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.cluster.SeedRanges;
import dev.surety.simulation.cluster.SimulatedCluster;
import dev.surety.simulation.consensus.ConsensusSimulation;
import dev.surety.simulation.explore.Explorer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Runs in a mutant's class loader. Each method returns whether it found a violation. */
public final class ViolationSearch {
  private ViolationSearch() {}

  public static boolean exploreStates(String violationPattern) {
    Pattern expected = Pattern.compile(violationPattern);
    return Explorer.listContracts().stream()
        .filter(
            contract ->
                !contract.getPrepare() && !contract.getAbort() && !contract.getCachesErrors())
        .map(contract -> new Explorer(contract, new Explorer.Bounds(2, 2)).explore().violation())
        .anyMatch(violation -> violation != null && expected.matcher(violation).find());
  }

  public static boolean exploreAllReplies(String violationPattern) {
    Pattern expected = Pattern.compile(violationPattern);
    var bounds = new Explorer.Bounds(2, 1, 0, Explorer.Replies.ALL);
    return Explorer.listContracts().stream()
        .filter(contract -> !contract.getPrepare())
        .map(contract -> new Explorer(contract, bounds).explore().violation())
        .anyMatch(violation -> violation != null && expected.matcher(violation).find());
  }

  public static boolean simulateSeeds(String violationPattern) {
    return searchSeeds(SimulatedCluster::runSeed, violationPattern);
  }

  public static boolean simulateBillingSeeds(String violationPattern) {
    return searchSeeds(
        index -> SimulatedCluster.runSeed(SeedRanges.FIRST_BILLING_SEED + index), violationPattern);
  }

  public static boolean simulateRepeatableSeeds(String violationPattern) {
    return searchSeeds(
        index -> SimulatedCluster.runSeed(SeedRanges.REPEATABLE_SEED_OFFSET + index),
        violationPattern);
  }

  public static boolean simulateRetentionSeeds(String violationPattern) {
    return searchSeeds(
        index -> SimulatedCluster.runSeed(SeedRanges.FIRST_RETENTION_SEED + index),
        violationPattern);
  }

  public static boolean exploreRestores(String violationPattern) {
    Pattern expected = Pattern.compile(violationPattern);
    return Explorer.listContracts().stream()
        .filter(contract -> !contract.hasLookupLagMs() && !contract.getAbort())
        .map(contract -> new Explorer(contract, new Explorer.Bounds(1, 1, 1)).explore().violation())
        .anyMatch(violation -> violation != null && expected.matcher(violation).find());
  }

  public static boolean simulateArchiveSeeds(String violationPattern) {
    return searchSeeds(
        index -> SimulatedCluster.runSeed(SeedRanges.FIRST_ARCHIVE_SEED + index), violationPattern);
  }

  public static boolean simulateSentEvents(String violationPattern) {
    long firstSeed = SeedRanges.FIRST_BILLING_SEED + SeedRanges.SENT_EVENT_SEED_OFFSET;
    return searchSeeds(index -> SimulatedCluster.runSeed(firstSeed + index), violationPattern);
  }

  /** Takes turns between restores to an earlier time and the loss of every disk. */
  public static boolean simulateErasureSeeds(String violationPattern) {
    return searchSeeds(
        index ->
            SimulatedCluster.runSeed(
                SeedRanges.FIRST_ERASURE_SEED
                    + (index % 2 == 0
                        ? SeedRanges.FIRST_BILLING_SEED
                        : SeedRanges.FIRST_ARCHIVE_SEED)
                    + index / 2),
        violationPattern);
  }

  public static boolean simulateConsensus(String violationPattern) {
    return searchSeeds(ConsensusSimulation::runSeed, violationPattern);
  }

  private static boolean searchSeeds(LongConsumer runSeed, String violationPattern) {
    Pattern expected = Pattern.compile(violationPattern);
    // A parallel anyMatch would finish every chunk that it has begun, and not take low seeds first.
    var nextSeed = new AtomicLong();
    var found = new AtomicBoolean();
    LongStream.range(0, 5_000)
        .parallel()
        .forEach(
            unused -> {
              try {
                if (!found.get()) {
                  runSeed.accept(nextSeed.getAndIncrement());
                }
              } catch (AssertionError e) {
                if (expected.matcher(e.getMessage()).find()) {
                  found.set(true);
                }
              }
            });
    return found.get();
  }

  /** A missing test or class is an error of the mutant's definition, and not a violation. */
  public static boolean runTest(String testName) throws ClassNotFoundException {
    String[] classAndMethod = testName.split("#", 2);
    Class<?> testClass = Class.forName(classAndMethod[0]);
    var selectors =
        Arrays.stream(testClass.getDeclaredMethods())
            .filter(method -> method.getName().equals(classAndMethod[1]))
            .map(method -> DiscoverySelectors.selectMethod(testClass, method))
            .toList();
    var listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectors)
                .enableImplicitConfigurationParameters(false)
                .build(),
            listener);
    var summary = listener.getSummary();
    assertThat(summary.getTestsStartedCount()).as("runs of " + testName).isPositive();
    for (var failure : summary.getFailures()) {
      if (failure.getException() instanceof LinkageError error) {
        throw error;
      }
    }
    return summary.getTestsFailedCount() > 0;
  }
}
