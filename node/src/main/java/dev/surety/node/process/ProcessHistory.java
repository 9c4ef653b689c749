package dev.surety.node.process;

import dev.surety.core.port.LocalProcess;
import dev.surety.node.storage.DataDirectory;
import dev.surety.protocol.ProcessRecord;
import dev.surety.protocol.Sender;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that an earlier process of this node has exited. Thread-safe. There are three proofs:
 *
 * <ul>
 *   <li>It recorded its own stop.
 *   <li>A later process locked the same inode under the same running kernel.
 *   <li>Its pid is unused in the same pid namespace of the same running kernel.
 * </ul>
 *
 * <p>A reboot after a crash gives none, because it looks like a start on a copy of the disk while
 * the original machine is suspended. Everything in the file stays true, so a lost, corrupt or old
 * file only loses proofs.
 */
public final class ProcessHistory {
  private static final int MAX_EXITED_COUNT = 64;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Logger LOG = LoggerFactory.getLogger(ProcessHistory.class);

  private final Path file;
  private final ProcessTable processTable;
  private final ProcessRecord record;
  private volatile boolean isStopped;
  private boolean isStopWritten;

  ProcessHistory(DataDirectory directory, long bootId, ProcessTable processTable)
      throws IOException {
    this.processTable = processTable;
    file = directory.getProcessFile();
    UUID kernelBootId = processTable.getKernelBootId();
    Object fileKey = directory.readLockFileKey();
    String lockId = kernelBootId == null || fileKey == null ? "" : kernelBootId + " " + fileKey;
    record =
        ProcessRecord.newBuilder()
            .setBootId(bootId)
            .setLockId(lockId)
            .addAllExitedBootIds(listExitedBootIds(readRecord(file), lockId))
            .build();
    if (!tryWriteRecord()) {
      Thread.ofPlatform().name("process-record").daemon().start(this::awaitRecordWrite);
    }
  }

  /** Records that the process with {@code bootId} holds the lock of {@code directory}. */
  public static ProcessHistory recordStart(DataDirectory directory, long bootId)
      throws IOException {
    return new ProcessHistory(
        directory, bootId, new ProcessTable(Path.of("/proc"), ProcessHandle.current().pid()));
  }

  /** Requires that this process can write no further request to a provider. */
  public void recordStop() {
    isStopped = true;
    awaitRecordWrite();
  }

  public LocalProcess getLocalProcess() {
    return new LocalProcess(
        record.getBootId(),
        processTable.getPidNamespaceId(),
        processTable.getPid(),
        this::hasExited);
  }

  private boolean hasExited(Sender sender) {
    return record.getExitedBootIdsList().contains(sender.getBootId())
        || processTable.hasExited(sender);
  }

  private static List<Long> listExitedBootIds(ProcessRecord previous, String lockId) {
    List<Long> bootIds = new ArrayList<>(previous.getExitedBootIdsList());
    if (previous.getStopped() || (!lockId.isEmpty() && lockId.equals(previous.getLockId()))) {
      bootIds.add(previous.getBootId());
    }
    return bootIds.subList(Math.max(0, bootIds.size() - MAX_EXITED_COUNT), bootIds.size());
  }

  private static ProcessRecord readRecord(Path file) {
    try {
      ByteBuffer body = Files.exists(file) ? DurableFiles.readChecksummedFile(file) : null;
      return body == null ? ProcessRecord.getDefaultInstance() : ProcessRecord.parseFrom(body);
    } catch (IOException e) {
      LOG.warn("Cannot read {}, so calls in doubt may wait for max_sender_pause", file, e);
      return ProcessRecord.getDefaultInstance();
    }
  }

  private void awaitRecordWrite() {
    while (!tryWriteRecord() && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
  }

  /** Returns false if the disk is full. Writes nothing after the stop, which releases the lock. */
  private synchronized boolean tryWriteRecord() {
    if (isStopWritten) {
      return true;
    }
    ProcessRecord current = record.toBuilder().setStopped(isStopped).build();
    try {
      if (!DurableFiles.tryWriteChecksummedFile(file, current.toByteArray())) {
        return false;
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}, so calls in doubt may wait for max_sender_pause", file, e);
    }
    isStopWritten = current.getStopped();
    return true;
  }
}
