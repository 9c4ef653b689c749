package dev.surety.harness.conformance;

import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.PortRange;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Runs checks on one cluster, one at a time. */
final class ConformanceSuite {
  private static final int NODE_COUNT = 3;
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final LocalCluster cluster;
  private int sessionCount;
  private boolean hasSeenHello;

  /** Starts nothing. The caller starts and closes {@link #getCluster}. */
  ConformanceSuite(Path directory, PortRange ports) {
    cluster = new LocalCluster(new ClusterOptions(directory, ports, NODE_COUNT, 0, null, null));
    cluster.limitCompilersOnFewCores();
  }

  LocalCluster getCluster() {
    return cluster;
  }

  /** Returns whether any worker has got as far as its hello. */
  boolean hasSeenHello() {
    return hasSeenHello;
  }

  /** Returns the first rule that the worker breaks. */
  Optional<RuleViolation> runCheck(Check check, List<String> command, Timing timing) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        runAttempt(check, command, timing);
        return Optional.empty();
      } catch (RuleViolation violation) {
        return Optional.of(violation);
      } catch (Session.ConnectionLostException loss) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          String detail = "a connection ended too early in each of " + attemptCount + " attempts";
          return Optional.of(new RuleViolation(loss.rule, detail));
        }
      }
    }
  }

  private void runAttempt(Check check, List<String> command, Timing timing) {
    sessionCount++;
    var session = new Session(cluster, command, timing, check + "-" + sessionCount);
    try (session) {
      check.runCheck(session);
      session.getProxy().throwViolation();
    } finally {
      hasSeenHello |= session.hasSeenHello();
    }
  }
}
