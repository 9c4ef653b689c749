package dev.surety.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureListsTest {
  private static final ByteString FIRST = ByteString.copyFromUtf8("first");
  private static final ByteString SECOND = ByteString.copyFromUtf8("second");

  private ArchiveFixture fixture;
  private ErasureLists lists;

  @BeforeEach
  void createArchive(@TempDir Path directory) throws IOException {
    fixture = new ArchiveFixture(directory);
    lists = fixture.archive.getErasureLists();
  }

  @Test
  void listsOutlastTheirHistory() throws IOException {
    lists.addList(fixture.history, 0, 999_999, FIRST);
    lists.addList(fixture.history, 0, 1_000_000, SECOND);
    assertThat(lists.readLastNumber(fixture.history, 0)).isEqualTo(1_000_000);

    fixture.history = fixture.archive.startHistory("cluster", List.of(0), "again");
    ArchiveFixture.Writer writer = fixture.joinHistory();
    fixture.uploadBase(1, "shared", "old");
    writer.markArchived(1).uploadEntries(2, 3, "a");
    fixture.archive.deleteExpired(fixture.history, Instant.ofEpochMilli(fixture.nowMs));

    assertThat(fixture.archive.findEarliestRetainedTime(fixture.history)).isNotNull();
    assertThat(lists.readLastNumber(fixture.history, 0)).isZero();
    assertThat(lists.readLists(1, 0)).containsExactly(FIRST, SECOND);
  }

  /** A restore may have read the lists before this one. */
  @Test
  void listThatFollowsAFenceIsNotAcknowledged() throws IOException {
    fixture.archive.startHistory("cluster", List.of(0), "again");

    assertThatThrownBy(() -> lists.addList(fixture.history, 0, 1, FIRST))
        .hasMessageContaining("fenced");
    assertThatThrownBy(() -> lists.readLastNumber(fixture.history, 0))
        .hasMessageContaining("fenced");
  }
}
