package dev.surety.harness.chaos;

import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.provider.MockProviders;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** The cluster and the mock providers that a run tests. */
interface ChaosTarget extends AutoCloseable {
  /** Returns once the cluster and the mocks answer. */
  void start() throws IOException;

  ClusterClient getClient();

  MockProviders getMocks();

  /** Returns a text that makes the run's stream names new to the cluster. */
  String getStreamSuffix();

  /** Returns how far a node's clock may be behind this machine's. */
  Duration measureClockLag();

  /** Returns the faults that cannot be injected here, each with the reason. */
  Map<Fault, String> getUnavailableFaults();

  /** Returns after {@code duration} or later, with every fault removed. */
  void injectFaults(FaultSchedule schedule, Duration duration, Clients clients) throws IOException;

  /** Throws ClusterException if the cluster does not become ready. */
  void waitForRecovery();

  /** Reports what is left of the streams that faults have erased. */
  default void checkErasures() throws IOException {}

  /** Reports each process that has exited by itself. */
  void reportCrashes();

  @Override
  void close() throws IOException;
}
