package dev.surety.raft.replica;

import dev.surety.raft.consensus.ConsensusPorts;
import dev.surety.raft.consensus.LogEntry;
import dev.surety.raft.consensus.RaftMessage;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.wal.GroupLog;
import dev.surety.raft.wal.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Collects one burst's writes for the node's log writer, and keeps the newest entries in memory
 * until they are durable and delivered. Belongs to the {@link ReplicaLoop}.
 */
final class BufferedLog implements ConsensusPorts.Storage {
  private record CachedEntry(LogEntry entry, long writeNumber) {}

  private final GroupLog log;
  private final BiConsumer<String, RaftMessage> sendMessage;
  private final Consumer<Throwable> onFailure;
  private final List<CachedEntry> cache = new ArrayList<>();
  private final List<Runnable> notifications = new ArrayList<>();
  private List<LogRecord> records = new ArrayList<>();
  private List<Runnable> actions = new ArrayList<>();
  private long cachedBytes;
  private long submittedWriteCount;
  private volatile long durableWriteCount;

  /** {@code sendMessage} and {@code onFailure} are also called on the writer's thread. */
  BufferedLog(
      GroupLog log, BiConsumer<String, RaftMessage> sendMessage, Consumer<Throwable> onFailure) {
    this.log = log;
    this.sendMessage = sendMessage;
    this.onFailure = onFailure;
  }

  long getCachedBytes() {
    return cachedBytes;
  }

  void updateState(UnaryOperator<ReplicaState.Builder> update) {
    records.addAll(log.prepareState(update));
  }

  /** Runs {@code action} on this or the writer's thread, unless a write fails. */
  void runAfterWrites(Runnable action) {
    actions.add(action);
  }

  /** Like {@link #runAfterWrites}, but once {@link #trimCache} can drop what was written. */
  void runWhenTrimmable(Runnable action) {
    notifications.add(action);
  }

  long getEntryBytes(long index) {
    long offset = cache.isEmpty() ? -1 : index - cache.getFirst().entry().index();
    return offset >= 0
        ? cache.get(Math.toIntExact(offset)).entry().getSize()
        : log.sumBytes(index, index);
  }

  @Override
  public void writeVote(long term, String votedFor) {
    updateState(state -> state.setTerm(term).setVotedFor(votedFor));
  }

  @Override
  public void writeEntries(List<LogEntry> entries) {
    while (!cache.isEmpty() && cache.getLast().entry().index() >= entries.getFirst().index()) {
      cachedBytes -= cache.removeLast().entry().getSize();
    }
    for (LogEntry entry : entries) {
      LogRecord.Type type = entry.hasVoters() ? LogRecord.Type.VOTERS : LogRecord.Type.DATA;
      records.add(
          new LogRecord(type, log.getGroupId(), entry.index(), entry.term(), entry.payload()));
      cache.add(new CachedEntry(entry, submittedWriteCount + 1));
      cachedBytes += entry.getSize();
    }
  }

  @Override
  public void resetLog(long nextIndex) {
    cache.clear();
    cachedBytes = 0;
    records.add(LogRecord.createMarker(LogRecord.Type.RESET, log.getGroupId(), nextIndex));
  }

  @Override
  public void sendAfterWrites(String nodeId, RaftMessage message) {
    runAfterWrites(() -> sendMessage.accept(nodeId, message));
  }

  @Override
  public LogEntry readEntry(long index) {
    long offset = cache.isEmpty() ? -1 : index - cache.getFirst().entry().index();
    if (offset >= 0) {
      return cache.get(Math.toIntExact(offset)).entry();
    }
    try {
      LogRecord record = Objects.requireNonNull(log.readEntry(index));
      boolean hasVoters = record.type() == LogRecord.Type.VOTERS;
      return new LogEntry(record.term(), record.index(), hasVoters, record.payload());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void submitWrites() {
    if (records.isEmpty() && actions.isEmpty() && notifications.isEmpty()) {
      return;
    }
    List<Runnable> dueActions = actions;
    actions = new ArrayList<>();
    List<Runnable> dueNotifications = List.copyOf(notifications);
    notifications.clear();
    if (records.isEmpty() && durableWriteCount == submittedWriteCount) {
      dueActions.forEach(Runnable::run);
      dueNotifications.forEach(Runnable::run);
      return;
    }
    long writeNumber = ++submittedWriteCount;
    log.submitRecords(
        records,
        failure -> {
          if (failure == null) {
            dueActions.forEach(Runnable::run);
            durableWriteCount = writeNumber;
            dueNotifications.forEach(Runnable::run);
          } else {
            onFailure.accept(failure);
          }
        });
    records = new ArrayList<>();
  }

  /**
   * Drops the durable entries up to {@code consumedIndex}, and those that exceed {@code maxBytes}.
   */
  void trimCache(long consumedIndex, long maxBytes) {
    int count = 0;
    for (CachedEntry cached : cache) {
      if (cached.writeNumber() > durableWriteCount
          || (cached.entry().index() > consumedIndex && cachedBytes <= maxBytes)) {
        break;
      }
      cachedBytes -= cached.entry().getSize();
      count++;
    }
    cache.subList(0, count).clear();
  }
}
