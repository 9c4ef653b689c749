package dev.surety.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.obligation.ObligationRecovery;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.FeatureVersions;
import org.junit.jupiter.api.Test;

class LaneFilterTest {
  private final PartitionState state =
      new PartitionState(
          new MemoryStore(),
          1,
          PartitionMemory.createUnlimited(),
          ObligationRecovery::accountForRecovery);
  private final StreamWriter stream = new StreamWriter(state, "stream", StateObserver.NONE, 0);

  @Test
  void onlyAnAddedLaneMayExist() {
    assertThat(addObligation("a")).isFalse();
    assertThat(addObligation("b")).isFalse();
    assertThat(addObligation("a")).isTrue();
    assertThat(addObligation("b")).isTrue();
  }

  @Test
  void anyLaneMayExistUntilThoseOfAnEarlierVersionAreEmpty() {
    state.setEntryFeatureVersion(2);
    addObligation("a");
    state.setEntryFeatureVersion(FeatureVersions.LATEST);
    assertThat(addObligation("b")).isTrue();
    assertThat(addObligation("a")).isTrue();

    stream.addOpenObligationCount(-3);

    assertThat(addObligation("b")).isFalse();
    assertThat(addObligation("a")).isFalse();
  }

  private boolean addObligation(String target) {
    boolean mayExist = stream.addLane("provider", target);
    stream.addOpenObligationCount(1);
    return mayExist;
  }
}
