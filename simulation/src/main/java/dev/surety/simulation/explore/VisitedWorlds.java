package dev.surety.simulation.explore;

import dev.surety.simulation.explore.World.Item;
import dev.surety.simulation.explore.World.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The states of an exploration, numbered in the order of their discovery. Many states share each
 * part, so a state is stored as the ids of its parts. Equality is exact.
 */
final class VisitedWorlds {
  /** A row has the ids of two items, the messages and the rest. The parent's index follows them. */
  private static final int ID_COUNT = 4;

  private static final int ROW_LENGTH = ID_COUNT + 1;
  private static final int INITIAL_CAPACITY = 1 << 10;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private record Rest(boolean reordered, World.@Nullable Archive archive) {}

  private static final class IdTable<T> {
    final List<T> values = new ArrayList<>();
    private final Map<T, Integer> ids = new HashMap<>();

    int assignId(T value) {
      return ids.computeIfAbsent(
          value,
          _ -> {
            values.add(value);
            return values.size() - 1;
          });
    }
  }

  private final IdTable<Item> items = new IdTable<>();
  private final IdTable<Set<Message>> messageSets = new IdTable<>();
  private final IdTable<Rest> rests = new IdTable<>();
  private int[] rows = new int[INITIAL_CAPACITY * ROW_LENGTH];

  /** A hash table with linear probing. Each slot has a state's index plus 1, or 0 if it is free. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  private int count;

  int getCount() {
    return count;
  }

  /** Does nothing if an equal state is stored. */
  void addWorld(World world, int parentIndex) {
    int start = count * ROW_LENGTH;
    rows[start] = items.assignId(world.lane().get(0));
    rows[start + 1] = items.assignId(world.lane().get(1));
    rows[start + 2] = messageSets.assignId(world.messages());
    rows[start + 3] = rests.assignId(new Rest(world.reordered(), world.archive()));
    rows[start + ID_COUNT] = parentIndex;
    if (insertRow(count) && ++count * ROW_LENGTH == rows.length) {
      rows = Arrays.copyOf(rows, Math.multiplyExact(2, rows.length));
      slots = new int[2 * slots.length];
      for (int index = 0; index < count; index++) {
        insertRow(index);
      }
    }
  }

  World getWorld(int index) {
    int start = index * ROW_LENGTH;
    Rest rest = rests.values.get(rows[start + 3]);
    return new World(
        List.of(items.values.get(rows[start]), items.values.get(rows[start + 1])),
        messageSets.values.get(rows[start + 2]),
        rest.reordered(),
        rest.archive());
  }

  int getParentIndex(int index) {
    return rows[index * ROW_LENGTH + ID_COUNT];
  }

  /** Returns false if the table has another row with the same ids. */
  private boolean insertRow(int index) {
    int start = index * ROW_LENGTH;
    long hash = 0;
    for (int column = 0; column < ID_COUNT; column++) {
      hash = (hash + rows[start + column]) * HASH_MULTIPLIER;
    }
    int mask = slots.length - 1;
    int slot = (int) (hash >>> Integer.SIZE) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int otherStart = (slots[slot] - 1) * ROW_LENGTH;
      if (Arrays.equals(rows, start, start + ID_COUNT, rows, otherStart, otherStart + ID_COUNT)) {
        return false;
      }
    }
    slots[slot] = index + 1;
    return true;
  }
}
