package dev.surety.harness.provider;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;

/**
 * One mock, as {@code GET /control/providers} reports it.
 *
 * @param configuredRequestsPerSecond the limit that its YAML states; zero for none
 * @param pendingCommitCount requests that were received and may still take effect
 */
public record MockStatus(
    String name, double configuredRequestsPerSecond, Behavior behavior, long pendingCommitCount) {
  static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
}
