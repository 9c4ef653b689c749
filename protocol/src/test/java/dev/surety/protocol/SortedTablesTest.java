package dev.surety.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SortedTablesTest {
  private static final SortedTable EMPTY = SortedTable.getDefaultInstance();

  /** The table grows to several chunks and shrinks to none, so chunks split and merge. */
  @Test
  void dependsOnlyOnItsContentsAndDecodesEveryDelta() {
    var random = new Random(1);
    NavigableMap<String, OffsetValue> expected = new TreeMap<>();
    SortedTable table = EMPTY;
    for (int round = 0; round < 40 || !expected.isEmpty(); round++) {
      SortedTable previous = table;
      for (int step = 0; step < 100; step++) {
        String key = "key-" + random.nextInt(3000);
        if (round < 40 && random.nextInt(4) > 0) {
          expected.put(key, createValue(random.nextInt(3)));
          table = SortedTables.putValues(table, Map.of(key, expected.get(key)));
        } else {
          key = round >= 40 && expected.ceilingKey(key) != null ? expected.ceilingKey(key) : key;
          expected.remove(key);
          table = SortedTables.removeKey(table, key);
        }
        assertThat(SortedTables.findValue(table, key, OffsetValue.parser()))
            .isEqualTo(expected.get(key));
      }
      assertThat(table).isEqualTo(SortedTables.putValues(EMPTY, expected));
      assertThat(SortedTables.parseValues(table, OffsetValue.parser())).isEqualTo(expected);
      assertThat(SortedTables.streamEntries(table, "key-2").map(TableEntry::getKey).toList())
          .containsExactlyElementsOf(expected.tailMap("key-2").keySet());
      SortedTable delta = SortedTables.encodeDelta(previous, table);
      assertThat(SortedTables.countChanges(delta.getDelta())).isLessThanOrEqualTo(100);
      assertThat(SortedTables.decodeDelta(previous, delta)).isEqualTo(table);
      if (round == 39) {
        assertThat(table.getChunksCount()).isGreaterThan(3);
      }
    }
    assertThat(table).isEqualTo(EMPTY);
  }

  @Test
  void refusesADeltaAgainstAnotherTable() {
    SortedTable base = SortedTables.putValues(EMPTY, Map.of("a", createValue(1)));
    SortedTable other = SortedTables.putValues(EMPTY, Map.of("a", createValue(2)));
    SortedTable delta = SortedTables.encodeDelta(base, base);

    assertThatThrownBy(() -> SortedTables.decodeDelta(other, delta))
        .isInstanceOf(DeltaBaseException.class);
  }

  @Test
  void sharesTheChunksOfAParsedTable() throws Exception {
    SortedTable table = SortedTables.putValues(EMPTY, Map.of("a", createValue(1)));
    SortedTable parsed = SortedTable.parseFrom(table.toByteString());

    assertThat(SortedTables.decodeDelta(EMPTY, parsed).getChunks(0)).isSameAs(table.getChunks(0));
  }

  @Test
  void encodesAValueIndependentlyOfTheOrderOfItsMap() {
    var first = AccountDefinition.newBuilder().putSettings("a", "1").putSettings("b", "2");
    var second = AccountDefinition.newBuilder().putSettings("b", "2").putSettings("a", "1");

    assertThat(SortedTables.putValues(EMPTY, Map.of("key", first.build())))
        .isEqualTo(SortedTables.putValues(EMPTY, Map.of("key", second.build())));
  }

  private static OffsetValue createValue(long offset) {
    return OffsetValue.newBuilder().setOffset(offset).build();
  }
}
