package dev.surety.raft.trust;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.trust.MarkerRules.WitnessReading;
import org.junit.jupiter.api.Test;

class MarkerRulesTest {
  private long lastId;
  private final DiskMarker original = startCopy(DiskMarker.getDefaultInstance());

  @Test
  void directoryIsACopyOnceAnotherCopyOfItHasRun() {
    DiskMarker restored = startCopy(original);

    assertThat(restart(original, restored).getDiskId()).isNotEqualTo(original.getDiskId());
  }

  @Test
  void killBetweenTheMarkerAndTheWitnessIsNoFurtherCopy() {
    DiskMarker restored = startCopy(original);

    assertThat(restart(restored, original).getDiskId()).isEqualTo(restored.getDiskId());
  }

  @Test
  void repeatedStartAsACopyKeepsTheDiskIdThatARestoreMayHaveRecorded() {
    DiskMarker first = startCopy(original);

    assertThat(MarkerRules.hasHadDiskId(startCopy(first), first.getDiskId())).isTrue();
    assertThat(MarkerRules.hasHadDiskId(startCopy(original), first.getDiskId())).isFalse();
  }

  private DiskMarker startCopy(DiskMarker stored) {
    return MarkerRules.decideMarker(stored, true, null, 0, () -> ++lastId);
  }

  private DiskMarker restart(DiskMarker stored, DiskMarker lastRun) {
    var witness = new WitnessReading(lastRun.getWitnessId(), 10, lastRun.getDiskId());
    return MarkerRules.decideMarker(stored, false, witness, 20, () -> ++lastId);
  }
}
