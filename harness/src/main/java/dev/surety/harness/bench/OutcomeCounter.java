package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Polls the cluster's count of outcomes at the instant provider. It is all that the generators of
 * the scale benchmark share: they exchange no messages. Thread-safe.
 */
final class OutcomeCounter implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /**
   * @param activeMicros when the count last changed or an obligation was last open
   */
  record Sample(long count, long activeMicros, long timeMicros) {}

  private final ClusterClient client;
  private final Thread thread;
  private volatile Sample sample = new Sample(-1, 0, 0);
  private volatile @Nullable ClusterException failure;

  OutcomeCounter(ClusterClient client) {
    this.client = client;
    updateSample();
    thread = Thread.ofPlatform().name("outcome-counter").daemon().start(this::pollUntilClosed);
  }

  /** Throws {@link ClusterException} once polling has failed. */
  Sample getSample() {
    ClusterException error = failure;
    if (error != null) {
      throw error;
    }
    return sample;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void pollUntilClosed() {
    try {
      while (true) {
        Waits.sleep(POLL_INTERVAL);
        updateSample();
      }
    } catch (ClusterException e) {
      failure = e;
    }
  }

  private void updateSample() {
    JsonNode provider = client.getProviderStatus(StandardMocks.INSTANT);
    long count = provider.path("fulfilled_count").asLong();
    long openCount = provider.path("open_count").asLong();
    long nowMicros = WallClock.getEpochMicros();
    Sample previous = sample;
    boolean active = count != previous.count() || openCount > 0;
    sample = new Sample(count, active ? nowMicros : previous.activeMicros(), nowMicros);
  }
}
