package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.restore.CredentialHistory;
import dev.surety.core.state.PartitionState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CredentialRecorderTest {
  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);
  private final List<Runnable> pendingReads = new ArrayList<>();

  @BeforeEach
  void startSlowRead() {
    fixture.credentialFingerprint = 7;
    fixture.fingerprintReadExecutor = pendingReads::add;
    fixture.changeProvider(provider -> provider.putSettings("token", "file:/token"));
    fixture.advanceTime(Duration.ofSeconds(10));
  }

  @Test
  void slowReadIsNotRepeatedAndIsRecordedWhenItEnds() {
    assertThat(pendingReads).hasSize(1);
    assertThat(getStoredFingerprint()).isZero();

    pendingReads.removeFirst().run();
    fixture.advanceTime(Duration.ofSeconds(2));

    assertThat(getStoredFingerprint()).isEqualTo(7);
    assertThat(pendingReads).hasSize(1);
  }

  @Test
  void readOfAnEndedTermIsNotRecorded() {
    fixture.partition.stopLeading();
    fixture.restart();

    pendingReads.removeFirst().run();
    fixture.advanceTime(Duration.ofSeconds(2));

    assertThat(getStoredFingerprint()).isZero();
  }

  private long getStoredFingerprint() {
    PartitionState state = fixture.partition.getState();
    return CredentialHistory.getFingerprint(
        state, state.getConfiguration().getProviders(0).getName(), "");
  }
}
