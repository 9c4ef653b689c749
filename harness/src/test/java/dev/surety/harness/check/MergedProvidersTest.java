package dev.surety.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.check.MergedProviders.PagedLog;
import dev.surety.harness.provider.Effect;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import dev.surety.harness.provider.StandardMocks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MergedProvidersTest {
  @Test
  void mergesByTimeAndSkipsTheStreamsOfOtherGenerators() throws IOException {
    List<ProviderLogEntry> entries =
        mergeLogs(
            createLog(
                createEntry(1, "own-1", "a"),
                createEntry(2, "other-1", "b"),
                createEntry(5, "own-1", "c")),
            createLog(),
            createLog(createEntry(3, "own-2", "d")));

    assertThat(entries).extracting(entry -> entry.effect().key()).containsExactly("a", "d", "c");
    assertThat(entries).allMatch(ProviderLogEntry::isEffect);
  }

  @Test
  void deduplicatesAKeyAcrossMocksOnlyWithinItsRetention() throws IOException {
    long retentionMicros = 1000 * StandardMocks.INSTANT_KEY_RETENTION_MS;

    List<ProviderLogEntry> entries =
        mergeLogs(
            createLog(createEntry(0, "own-1", "a")),
            createLog(createEntry(retentionMicros, "own-1", "a")),
            createLog(createEntry(retentionMicros + 1, "own-1", "a")));

    assertThat(entries)
        .extracting(ProviderLogEntry::result)
        .containsExactly(Result.APPLIED, Result.RECEIVED, Result.APPLIED);
  }

  private static List<ProviderLogEntry> mergeLogs(PagedLog... logs) throws IOException {
    List<ProviderLogEntry> entries = new ArrayList<>();
    new MergedProviders(List.of(logs), "own", _ -> {}, new Findings()).readLog(entries::add);
    return entries;
  }

  /** Each page has one entry. */
  private static PagedLog createLog(ProviderLogEntry... entries) {
    return (position, consumer) -> {
      if (position == entries.length) {
        return position;
      }
      consumer.accept(entries[(int) position]);
      return position + 1;
    };
  }

  private static ProviderLogEntry createEntry(long timeMicros, String stream, String key) {
    return new ProviderLogEntry(
        timeMicros,
        StandardMocks.INSTANT,
        Call.SEND,
        Result.APPLIED,
        new Effect(key, stream, "event", 1, 0, 0));
  }
}
