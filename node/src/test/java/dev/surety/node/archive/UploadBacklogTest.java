package dev.surety.node.archive;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UploadBacklogTest {
  private final UploadBacklog backlog = new UploadBacklog(0);

  @Test
  void datesTheLagByTheOldestEntryThatIsNotArchived() {
    backlog.recordApplied(5, 1, SECONDS.toNanos(1));
    backlog.recordApplied(9, 1, SECONDS.toNanos(3));

    backlog.recordArchived(4);
    assertThat(backlog.getLagMs(SECONDS.toNanos(10))).isEqualTo(9_000);
    backlog.recordArchived(5);
    assertThat(backlog.getLagMs(SECONDS.toNanos(10))).isEqualTo(7_000);
    backlog.recordArchived(9);
    assertThat(backlog.getLagMs(SECONDS.toNanos(10))).isZero();
  }

  /** The samples are bounded, so later ones are merged. */
  @Test
  void reportsNoVersionBeforeItsIndexIsArchivedAfterALongOutage() {
    for (int index = 1; index <= 5000; index++) {
      backlog.recordApplied(index, index, SECONDS.toNanos(index));
    }

    for (int index = 0; index <= 5000; index++) {
      backlog.recordArchived(index);
      assertThat(backlog.getArchivedVersion()).isLessThanOrEqualTo(index);
    }
    assertThat(backlog.getArchivedVersion()).isEqualTo(5000);
  }
}
