package dev.surety.testkit.connector;

import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** A connector, and a test instance of its provider. The suite causes real effects there. */
public interface ConformanceSubject {
  /** The target and payload of an obligation. */
  record Sample(String target, String payloadJson) {}

  Connector getConnector();

  /** Returns the url of a mock or test instance that injects no faults and does not throttle. */
  URI getUrl();

  /** Returns an obligation that the provider applies. Use one target, so that lookups page. */
  Sample createSample(String idempotencyKey);

  /** Returns how often the key took effect, from the provider's own records. */
  int countEffects(String idempotencyKey);

  /** Returns an obligation that the provider refuses, if there is one. */
  default Optional<Sample> createRefusedSample(String idempotencyKey) {
    return Optional.empty();
  }

  /**
   * Starts or ends a correctable condition under which the provider refuses every send, such as a
   * rotated secret or a missing permission. Returns false if the instance has no such control.
   */
  default boolean setMisconfigured(boolean misconfigured) {
    return false;
  }

  /**
   * Starts or ends a condition under which an effect loses the marker that a lookup searches for,
   * as when a bot rewrites a description. Returns false if the provider has no such condition.
   */
  default boolean setDroppingMarkers(boolean dropping) {
    return false;
  }

  /**
   * Starts or ends a condition under which the provider accepts sends but does not finish them.
   * Returns false if the instance has no such control.
   */
  default boolean setSettlementSuspended(boolean suspended) {
    return false;
  }

  /**
   * Whether an effect can disappear from the provider without a trace, as a deleted message does.
   * Only then may a lookup without key retention answer UNTRACEABLE.
   */
  default boolean canLoseEffects() {
    return false;
  }

  /** Returns the connector's settings, with the values of secrets in place of references. */
  default Map<String, String> getSettings() {
    return Map.of();
  }

  /** Returns the operation under test, or an empty string for the connector's default. */
  default String getOperation() {
    return "";
  }

  /** Returns the {@code contract} section of the configuration. */
  default Contract getConfiguredContract() {
    return Contract.NONE;
  }

  /** Returns a number of obligations that fills more than one page of a lookup. */
  default int getPageOverflowCount() {
    return 110;
  }

  /** Returns how long the provider can take to finish a request that it has accepted. */
  default Duration getSettlementTime() {
    return Duration.ofSeconds(1);
  }
}
