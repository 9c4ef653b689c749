package dev.surety.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A state machine whose state is the list of its entries. */
final class RecordingListener implements LogListener {
  volatile boolean awaitsLeader;
  private final List<String> entries = new ArrayList<>();
  private final Map<String, CompletableFuture<Void>> proposals = new ConcurrentHashMap<>();
  volatile ReplicatedLog log;
  volatile long leaderTerm;

  /** Set before each delivery, which blocks while a test holds this object's monitor. */
  volatile boolean isDelivering;

  volatile int loadCount;
  volatile long savedEntryCount;
  volatile Throwable failure;
  volatile IOException loadError;

  /** Completes when the entry is delivered here, and fails if leadership ends first. */
  CompletableFuture<Void> proposeEntry(String entry) {
    var result = new CompletableFuture<Void>();
    proposals.put(entry, result);
    long term = leaderTerm;
    if (term == 0) {
      result.completeExceptionally(new IOException("not the leader"));
    }
    log.propose(term, entry.getBytes(UTF_8), result);
    return result.whenComplete((_, _) -> proposals.remove(entry));
  }

  synchronized List<String> getEntries() {
    return List.copyOf(entries);
  }

  @Override
  public boolean canAcceptEntries() {
    isDelivering = true;
    return true;
  }

  @Override
  public synchronized void onCommitted(long index, ByteBuffer data, Object attachment) {
    entries.add(UTF_8.decode(data).toString());
    if (attachment instanceof CompletableFuture<?> result) {
      result.complete(null);
    }
  }

  @Override
  public boolean awaitsLeader() {
    return awaitsLeader;
  }

  @Override
  public boolean allowsDelayedDelivery() {
    return true;
  }

  @Override
  public void onLeaderStart(long term) {
    leaderTerm = term;
  }

  @Override
  public void onLeaderStop() {
    leaderTerm = 0;
    proposals
        .values()
        .forEach(result -> result.completeExceptionally(new IOException("leadership ended")));
  }

  @Override
  public synchronized CompletableFuture<Long> saveSnapshot(Path directory, long deliveredIndex) {
    try {
      Files.write(directory.resolve("entries"), entries);
      savedEntryCount = entries.size();
      return CompletableFuture.completedFuture(deliveredIndex);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Synchronized.
  public synchronized void loadSnapshot(Path directory, long index) throws IOException {
    if (loadError != null) {
      throw loadError;
    }
    entries.clear();
    entries.addAll(Files.readAllLines(directory.resolve("entries")));
    loadCount++;
  }

  @Override
  public void onFailure(Throwable cause) {
    failure = cause;
  }
}
