package dev.surety.harness.digest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DigestTableTest {
  private static final int ROW_COUNT = 100_000;

  @Test
  void keepsEveryRowWhileItGrowsAndLeavesNoFile(@TempDir Path directory) {
    try (DigestTable table = new DigestTable(2, directory)) {
      for (int index = 0; index < ROW_COUNT; index++) {
        table.set(table.insertRow(Digests.hashText("key-" + index)), 1, index);
      }
      for (int index = 0; index < ROW_COUNT; index++) {
        assertThat(table.get(table.findRow(Digests.hashText("key-" + index)), 1)).isEqualTo(index);
      }
      assertThat(table.insertRow(Digests.hashText("key-0"))).isEqualTo(DigestTable.NO_ROW);
      assertThat(table.findRow(Digests.hashText("other"))).isEqualTo(DigestTable.NO_ROW);
      var visitedCount = new AtomicLong();
      table.forEachRow(_ -> visitedCount.incrementAndGet());
      assertThat(visitedCount).hasValue(ROW_COUNT);
    }
    assertThat(directory).isEmptyDirectory();
  }
}
