package dev.surety.core.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.surety.core.replay.PinnedLog.Digests;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.MetadataCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An entry of a released feature version applies as it did in its release, or replicas diverge. The
 * digests never change: a failure means that a changed rule needs a new feature version.
 */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.3.0-supplement", "0.4.0"})
class PinnedLogTest {
  private final List<PinnedLog> partitionLogs = new ArrayList<>();
  private final List<PinnedLog> metadataLogs = new ArrayList<>();

  PinnedLogTest(String release) throws IOException {
    String resource = "/pinned-logs/" + release + ".zip";
    try (var archive = new ZipInputStream(PinnedLogTest.class.getResourceAsStream(resource))) {
      for (ZipEntry file; (file = archive.getNextEntry()) != null; ) {
        PinnedLog log = PinnedLog.decodeLog(release + "/" + file.getName(), archive.readAllBytes());
        (log.isMetadata() ? metadataLogs : partitionLogs).add(log);
      }
    }
    assertThat(partitionLogs).isNotEmpty();
    assertThat(metadataLogs).isNotEmpty();
  }

  @Test
  void matchesTheDigestsAfterEachEntry() throws IOException {
    for (PinnedLog log : partitionLogs) {
      var replayer = new LogReplayer();
      for (PinnedLog.Entry entry : log.entries()) {
        int results = replayer.applyBatch(entry);
        checkDigests(log, entry, new Digests(replayer.flushChanges(), results));
      }
    }
  }

  @Test
  void matchesTheDigestsWithBufferedEntriesAndRestarts() throws IOException {
    for (PinnedLog log : partitionLogs) {
      var replayer = new LogReplayer();
      for (PinnedLog.Entry entry : log.entries()) {
        int results = replayer.applyBatch(entry);
        if (entry.index() % 37 == 0 || entry.index() == log.entries().getLast().index()) {
          checkDigests(log, entry, new Digests(replayer.flushChanges(), results));
          replayer.restartMachine();
        }
      }
    }
  }

  @Test
  void matchesTheDigestsOfMetadataCommands() throws IOException {
    for (PinnedLog log : metadataLogs) {
      PinnedLog.Entry entry = log.entries().getFirst();
      checkDigests(log, entry, LogReplayer.applyMetadataCommand(entry));
    }
  }

  private static void checkDigests(PinnedLog log, PinnedLog.Entry entry, Digests actual)
      throws IOException {
    if (!actual.equals(entry.digests())) {
      Message message =
          log.isMetadata()
              ? MetadataCommand.parseFrom(entry.data())
              : CommandBatch.parseFrom(entry.data());
      assertThat(actual)
          .as("the digests of %s at index %d:%n%s", log.name(), entry.index(), message)
          .isEqualTo(entry.digests());
    }
  }
}
