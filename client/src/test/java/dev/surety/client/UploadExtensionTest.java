package dev.surety.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadExtensionTest {
  private static final long RETRY_TIMEOUT_MS = 60_000;

  @ParameterizedTest
  @ValueSource(longs = {10_000, 20_000, 30_000, 40_000})
  void extendsAnUploadAndLeavesTimeForItsRepeat(long timeoutMs) {
    long endMs = RequestExecution.getExtensionEndMs(timeoutMs, RETRY_TIMEOUT_MS);

    assertThat(endMs).isPositive();
    assertThat(endMs + timeoutMs).as("latest expiry").isBetween(45_000L, 50_000L);
  }
}
