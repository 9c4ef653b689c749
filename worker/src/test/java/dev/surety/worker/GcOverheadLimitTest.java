package dev.surety.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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

  @Test
  void ignoresYoungCollectionsOfANearlyFullHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xms64m",
                "-Xmx64m",
                "-Xmn2m",
                "-cp",
                System.getProperty("java.class.path"),
                YoungCollectionProgram.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().lines()).contains("fatal errors: []");
    assertThat(process.waitFor()).isZero();
  }

  /** Leaves about 6 MiB of the heap free, and then causes hundreds of young collections. */
  static final class YoungCollectionProgram {
    private static final List<byte[]> RETAINED = new ArrayList<>();

    public static void main(String[] arguments) {
      List<String> errors = new ArrayList<>();
      var heapLimit = new GcOverheadLimit(errors::add);
      while (Runtime.getRuntime().freeMemory() > 6 << 20) {
        RETAINED.add(new byte[64 << 10]);
        heapLimit.mustPause(0);
      }
      for (int count = 0; count < 10_000; count++) {
        RETAINED.set(0, new byte[64 << 10]);
        heapLimit.mustPause(0);
      }
      System.out.println("fatal errors: " + errors);
    }
  }

  private void recordCollections(int count, long remainingMib) {
    usedMib = remainingMib;
    for (int index = 0; index < count; index++) {
      collectionCount++;
      limit.mustPause(0);
    }
  }
}
