package dev.surety.simulation.cluster;

import dev.surety.core.store.BaseStore;
import dev.surety.core.store.ChangeSet;
import dev.surety.core.store.MemoryStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store that applies writes late, and keeps only a prefix of them through a crash. */
final class SimulatedDisk implements BaseStore {
  private final Timeline timeline;
  private final MemoryStore contents;
  private final Deque<ChangeSet> unwritten = new ArrayDeque<>();
  private MemoryStore durable;

  SimulatedDisk(Timeline timeline, MemoryStore initial) {
    this.timeline = timeline;
    durable = initial;
    contents = initial.copy();
  }

  /** Returns the disk as the next process finds it. */
  SimulatedDisk reopen() {
    MemoryStore survivor = timeline.drawChance(0.1) ? new MemoryStore() : durable;
    return new SimulatedDisk(timeline, timeline.drawChance(0.3) ? contents.copy() : survivor);
  }

  void completeWrites() {
    while (!unwritten.isEmpty()) {
      contents.write(unwritten.removeFirst());
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return contents.get(key);
  }

  @Override
  public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
    return contents.scan(from, to, limit, maxBytes);
  }

  @Override
  public void write(ChangeSet changes) {
    unwritten.addLast(changes);
    timeline.schedule(
        timeline.drawNs(500),
        () -> {
          if (!unwritten.isEmpty()) {
            contents.write(unwritten.removeFirst());
          }
          if (timeline.drawChance(0.1)) {
            durable = contents.copy();
          }
        });
  }

  @Override
  public void awaitWrites() {
    completeWrites();
  }
}
