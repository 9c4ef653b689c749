package dev.surety.simulation.mutant;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The check that has to fail for a mutant.
 *
 * @param searchMethod the method of {@link ViolationSearch} that gets {@code argument}
 */
record Detector(String searchMethod, String argument, List<Path> additionalClassPath) {
  static final String WRONG_RESULT = "duplicate effect|untrue outcome|effect after|effects after";

  /** The exploration reports a violation that matches {@code violationPattern}. */
  static Detector explore(String violationPattern) {
    return new Detector("exploreStates", violationPattern, List.of());
  }

  /** As {@link #explore}, with every kind of reply and one message in flight. */
  static Detector exploreAllReplies(String violationPattern) {
    return new Detector("exploreAllReplies", violationPattern, List.of());
  }

  /** One of the first 5,000 seeds reports a violation that matches {@code violationPattern}. */
  static Detector simulate(String violationPattern) {
    return new Detector("simulateSeeds", violationPattern, List.of());
  }

  /** As {@link #simulate}, with the seeds that have a repeatable provider. */
  static Detector simulateRepeatable(String violationPattern) {
    return new Detector("simulateRepeatableSeeds", violationPattern, List.of());
  }

  /** As {@link #explore}, with a restore from the archive. */
  static Detector exploreRestores(String violationPattern) {
    return new Detector("exploreRestores", violationPattern, List.of());
  }

  /** As {@link #simulate}, with the seeds that have an archive. */
  static Detector simulateArchive(String violationPattern) {
    return new Detector("simulateArchiveSeeds", violationPattern, List.of());
  }

  /** As {@link #simulate}, with the seeds that send events and restore copies. */
  static Detector simulateSentEvents(String violationPattern) {
    return new Detector("simulateSentEvents", violationPattern, List.of());
  }

  /** As {@link #simulate}, with the seeds that erase streams. */
  static Detector simulateErasures(String violationPattern) {
    return new Detector("simulateErasureSeeds", violationPattern, List.of());
  }

  /** As {@link #simulate}, with the seeds that trim history. */
  static Detector simulateRetention(String violationPattern) {
    return new Detector("simulateRetentionSeeds", violationPattern, List.of());
  }

  /** As {@link #simulate}, with the seeds that run the billing processor. */
  static Detector simulateBilling(String violationPattern) {
    return new Detector("simulateBillingSeeds", violationPattern, List.of());
  }

  /**
   * A Jupiter test of this module or of one that it depends on fails.
   *
   * @param testName relative to dev.surety, such as core.TimerTest#firesOnce
   */
  static Detector runTest(String testName) {
    Path testClasses = Mutant.getModuleDirectory(testName).resolve("target/test-classes");
    return new Detector("runTest", "dev.surety." + testName, List.of(testClasses));
  }

  /** Runs the check in a class loader in which {@code mutantClasses} hide the production ones. */
  boolean findsViolation(Path mutantClasses) throws Exception {
    List<URL> urls = new ArrayList<>(List.of(mutantClasses.toUri().toURL()));
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    for (Path entry : additionalClassPath) {
      urls.add(entry.toUri().toURL());
    }
    ClassLoader previousLoader = Thread.currentThread().getContextClassLoader();
    try (var loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Thread.currentThread().setContextClassLoader(loader);
      return (boolean)
          loader
              .loadClass(ViolationSearch.class.getName())
              .getMethod(searchMethod, String.class)
              .invoke(null, argument);
    } finally {
      Thread.currentThread().setContextClassLoader(previousLoader);
    }
  }
}
