package dev.surety.archive;

import static dev.surety.archive.ArchiveFixture.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.surety.archive.proto.LogObject;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UploadQueueTest {
  /** An object holds four small entries, and the queue eight. */
  private final UploadQueue queue = new UploadQueue(Map.of(), 300, 530);

  private Map<Integer, Long> takeArchivedIndexes() {
    return Upload.describeObject(0, queue.takeObject(1)).archivedIndexes();
  }

  @Test
  void choosesIntervalByDemand() {
    assertThat(queue.getIntervalNanos()).isEqualTo(Long.MAX_VALUE);
    queue.offerBatch(0, createBatch(1, 1, "a"));
    assertThat(Duration.ofNanos(queue.getIntervalNanos())).hasSeconds(1);
    queue.requestUpload();
    assertThat(Duration.ofNanos(queue.getIntervalNanos())).hasMillis(100);
    queue.offerBatch(0, createBatch(2, 5, "a"));
    assertThat(queue.getIntervalNanos()).isZero();
    queue.takeObject(1);
    assertThat(Duration.ofNanos(queue.getIntervalNanos())).as("for the rest").hasMillis(100);
    queue.takeObject(1);
    assertThat(queue.getIntervalNanos()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void boundsQueueAndObjects() {
    assertThat(queue.offerBatch(0, createBatch(1, 9, "a"))).isTrue();
    assertThat(queue.offerBatch(0, createBatch(10, 10, "a"))).isFalse();
    assertThat(queue.takeObject(1).getBatchesOrThrow(0)).isEqualTo(createBatch(1, 4, "a"));
    assertThat(queue.offerBatch(0, createBatch(10, 10, "a".repeat(1000)))).isTrue();
    assertThat(queue.takeObject(1).getBatchesOrThrow(0)).isEqualTo(createBatch(5, 8, "a"));
    assertThat(queue.takeObject(1).getBatchesOrThrow(0)).isEqualTo(createBatch(9, 9, "a"));
    assertThat(queue.takeObject(1).getBatchesOrThrow(0).getEntriesCount()).isOne();
    assertThat(queue.getQueuedBytes()).isZero();
  }

  @Test
  void advancesOnlyFromBaseOverConsecutiveBatches() {
    queue.offerBatch(0, createBatch(1, 2, "a"));
    assertThat(takeArchivedIndexes()).isEmpty();
    queue.markArchived(0, 1);
    assertThat(takeArchivedIndexes()).isEqualTo(Map.of(0, 2L));
    queue.offerBatch(0, createBatch(4, 5, "a"));
    assertThat(takeArchivedIndexes()).isEqualTo(Map.of(0, 2L));
    queue.markArchived(0, 3);
    assertThat(takeArchivedIndexes()).isEqualTo(Map.of(0, 5L));
  }

  @Test
  void keepsTimeMonotonic() {
    queue.takeObject(50);
    LogObject object = queue.takeObject(40);
    assertThat(object.getStartTimeMs()).isEqualTo(50);
  }

  @Test
  void rejectsEntryOutsideRange() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> queue.offerBatch(0, createBatch(1, 3, "a").toBuilder().setLastIndex(2).build()));
    assertThat(queue.getQueuedBytes()).isZero();
  }
}
