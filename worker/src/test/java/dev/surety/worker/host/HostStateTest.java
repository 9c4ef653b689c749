package dev.surety.worker.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.StateEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HostStateTest {
  /** "Aa" and "BB" have the same hash. */
  private static final List<String> KEYS = List.of("Aa", "BB", "é", "k".repeat(200), "a", "b", "c");

  @Test
  void encodedEntriesBehaveLikeParsedOnes() {
    var random = new SplittableRandom(1);
    for (int run = 0; run < 200; run++) {
      List<StateEntry> parsed = new ArrayList<>();
      List<StateEntry> encoded = new ArrayList<>();
      for (String key : KEYS.subList(random.nextInt(2), 6)) {
        StateEntry entry = createEntry(key, 1 + random.nextInt(200));
        (random.nextInt(3) == 0 ? parsed : encoded)
            .add(random.nextBoolean() ? entry : entry.toBuilder().setWriterVersion(3).build());
      }
      var state = new HostState(parsed, EncodedStateEntries.encodeEntries(encoded));
      parsed.addAll(encoded);
      var expected = new HostState(parsed, ByteString.EMPTY);
      for (int step = 0; step < 6; step++) {
        assertSameState(state, expected);
        List<StateEntry> changes =
            List.of(createEntry(KEYS.get(random.nextInt(KEYS.size())), random.nextInt(4)));
        assertThat(state.getByteCountAfter(changes)).isEqualTo(expected.getByteCountAfter(changes));
        assertSameState(state.copyWithChanges(changes), expected.copyWithChanges(changes));
        state.applyChanges(changes);
        expected.applyChanges(changes);
      }
    }
  }

  private static void assertSameState(HostState actual, HostState expected) {
    assertThat(actual.getKeys()).containsExactlyInAnyOrderElementsOf(expected.getKeys());
    assertThat(actual.getByteCount()).isEqualTo(expected.getByteCount());
    KEYS.forEach(key -> assertThat(actual.findEntry(key)).isEqualTo(expected.findEntry(key)));
  }

  private static StateEntry createEntry(String key, int valueLength) {
    ByteString value = ByteString.copyFromUtf8("1".repeat(valueLength));
    return StateEntry.newBuilder().setKey(key).setValueJson(value).build();
  }
}
