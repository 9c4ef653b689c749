package dev.surety.node.partition;

import dev.surety.core.port.ArchivedLog;
import dev.surety.core.port.LanePriority;
import dev.surety.core.port.LeaderLog;
import dev.surety.node.storage.CorruptStateException;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FlushedChanges;
import dev.surety.raft.ReplicatedLog;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated log as a partition's leader uses it in one term. Belongs to the partition's
 * thread.
 */
final class TermLog implements LeaderLog, ArchivedLog {
  private static final Logger LOG = LoggerFactory.getLogger(TermLog.class);

  /** Lets the leader apply the batch that it built instead of parsing it again. */
  record Proposal(CommandBatch batch, Object attachment, long proposedNs) {}

  /**
   * What all terms of a replica share.
   *
   * @param leadingTerm the term in which the replica leads now, or 0
   */
  record Dependencies(
      PartitionRuntime runtime,
      Path directory,
      ChangeSender changeSender,
      LanePriority lanePriority,
      LongSupplier leadingTerm,
      Runnable onUploadRequest) {}

  private final Dependencies replica;
  private final ReplicatedLog replicatedLog;
  private final long term;
  private String lastReadFailure = "";
  private long archivedIndex;
  private long uploadStartNs = Long.MIN_VALUE;

  TermLog(Dependencies replica, ReplicatedLog replicatedLog, long term) {
    this.replica = replica;
    this.replicatedLog = replicatedLog;
    this.term = term;
  }

  /** Ignores a report of another term. */
  void recordArchived(long reportedTerm, long index, long startNs) {
    if (reportedTerm == term) {
      archivedIndex = index;
      uploadStartNs = startNs;
    }
  }

  @Override
  public void propose(CommandBatch batch, Object attachment) {
    replicatedLog.propose(
        term, batch.toByteArray(), new Proposal(batch, attachment, System.nanoTime()));
  }

  @Override
  public void sendChanges(FlushedChanges changes) {
    replica.changeSender().sendChanges(changes, replicatedLog.getReplicaIds());
  }

  @Override
  public LanePriority getLanePriority() {
    return replica.lanePriority();
  }

  @Override
  public ArchivedLog getArchivedLog() {
    return this;
  }

  @Override
  public long getArchivedIndex() {
    return archivedIndex;
  }

  @Override
  public long getUploadStartNs() {
    return uploadStartNs;
  }

  @Override
  public void requestUpload() {
    replica.onUploadRequest().run();
  }

  /** The entries before the barrier are already in the task queue when it completes. */
  @Override
  public void confirmLeadership(Runnable onConfirmed, Runnable onFailed) {
    replicatedLog
        .awaitReadBarrier()
        .whenComplete(
            (result, error) ->
                replica
                    .runtime()
                    .postTask(
                        partition -> {
                          boolean sameTerm =
                              partition.isLeader() && replica.leadingTerm().getAsLong() == term;
                          runRead(error == null && sameTerm ? onConfirmed : onFailed, onFailed);
                        }));
  }

  /**
   * A read changes nothing, so a bug in one must not stop the node: its retries would stop each new
   * leader in turn.
   */
  private void runRead(Runnable read, Runnable onFailed) {
    try {
      read.run();
    } catch (CorruptStateException | UncheckedIOException e) {
      onFailed.run();
      throw e;
    } catch (RuntimeException e) {
      onFailed.run();
      if (!e.toString().equals(lastReadFailure)) {
        lastReadFailure = e.toString();
        LOG.atError()
            .addKeyValue("directory", replica.directory())
            .setCause(e)
            .log("A read failed");
      }
    }
  }
}
