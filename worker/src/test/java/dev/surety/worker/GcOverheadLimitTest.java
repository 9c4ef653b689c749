package dev.surety.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GcOverheadLimitTest {
  private final List<String> fatalErrors = new ArrayList<>();
  private long usedMib = 600;
  private long collectionCount;
  private final GcOverheadLimit limit =
      new GcOverheadLimit(1017 << 20, () -> usedMib << 20, () -> collectionCount, fatalErrors::add);

  @Test
  void pausesOnlyBrieflyAfterACollectionThatLeavesTheHeapFull() {
    assertThat(limit.mustPause(0)).isFalse();
    usedMib = 1011;
    assertThat(limit.mustPause(0)).isFalse();

    collectionCount++;
    assertThat(limit.mustPause(0)).isTrue();
    assertThat(limit.mustPause(GcOverheadLimit.PAUSE_NS - 1)).isTrue();
    assertThat(limit.mustPause(GcOverheadLimit.PAUSE_NS)).isFalse();
  }

  @Test
  void endsThePauseOnceTheHeapIsFree() {
    recordCollections(1, 900);
    recordCollections(1, 1011);
    assertThat(limit.mustPause(0)).isTrue();
    usedMib = 900;

    assertThat(limit.mustPause(0)).isFalse();
  }

  @Test
  void endsTheProcessOnlyAfterConsecutiveFutileCollections() {
    recordCollections(1, 900);
    recordCollections(GcOverheadLimit.MAX_COLLECTION_COUNT - 1, 1011);
    recordCollections(1, 900);
    recordCollections(GcOverheadLimit.MAX_COLLECTION_COUNT - 1, 1011);
    assertThat(fatalErrors).isEmpty();

    recordCollections(1, 1011);
    assertThat(fatalErrors).containsExactly("The heap is still full after 32 collections");
  }

  private void recordCollections(int count, long remainingMib) {
    usedMib = remainingMib;
    for (int index = 0; index < count; index++) {
      collectionCount++;
      limit.mustPause(0);
    }
  }
}
