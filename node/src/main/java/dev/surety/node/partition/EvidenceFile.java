package dev.surety.node.partition;

import dev.surety.node.storage.CorruptStateException;
import dev.surety.node.storage.StorageFiles;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.UncommittedEvidence;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the evidence that this node could not get committed yet for its next process. Thread-safe.
 */
public final class EvidenceFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EvidenceFile.class);

  /** After an ordinary change of leader, evidence is committed sooner, and is never written. */
  private static final Executor DELAYED_WRITER =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private final Path file;
  private final Set<PartitionRequest> requests = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean writeScheduled = new AtomicBoolean();
  private Set<PartitionRequest> written;
  private boolean closed;

  /**
   * Deletes an interrupted write and an unreadable file, which no erasure would reach. Their doubts
   * are then resolved as after a lost disk.
   */
  public EvidenceFile(Path file) throws IOException {
    this.file = file;
    Files.deleteIfExists(DurableFiles.getTemporaryFile(file));
    if (Files.exists(file)) {
      try {
        requests.addAll(
            StorageFiles.readMessage(file, UncommittedEvidence.parser()).getRequestsList());
      } catch (IOException | CorruptStateException e) {
        LOG.atError().addKeyValue("file", file).setCause(e).log("Cannot read the saved evidence");
        Files.delete(file);
      }
    }
    written = Set.copyOf(requests);
  }

  public List<PartitionRequest> listRequests() {
    return List.copyOf(requests);
  }

  void addRequest(PartitionRequest request) {
    requests.add(request);
    scheduleWrite();
  }

  void removeRequest(PartitionRequest request) {
    requests.remove(request);
    scheduleWrite();
  }

  @Override
  public synchronized void close() {
    writeFile();
    closed = true;
  }

  private void scheduleWrite() {
    if (writeScheduled.compareAndSet(false, true)) {
      DELAYED_WRITER.execute(this::writeFile);
    }
  }

  /** After a failure, the next retry of any request schedules another write. */
  private synchronized void writeFile() {
    writeScheduled.set(false);
    Set<PartitionRequest> current = Set.copyOf(requests);
    if (closed) {
      return;
    }
    try {
      Files.deleteIfExists(DurableFiles.getTemporaryFile(file)); // A failed write leaves it.
      if (current.equals(written)) {
        return;
      }
      if (current.isEmpty()) {
        Files.deleteIfExists(file);
      } else {
        StorageFiles.writeMessage(
            file, UncommittedEvidence.newBuilder().addAllRequests(current).build());
      }
      written = current;
    } catch (IOException e) {
      LOG.atError().addKeyValue("file", file).setCause(e).log("Cannot save uncommitted evidence");
    }
  }
}
