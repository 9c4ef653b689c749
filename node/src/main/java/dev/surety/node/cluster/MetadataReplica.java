package dev.surety.node.cluster;

import dev.surety.core.metadata.MetadataRules;
import dev.surety.node.Messages;
import dev.surety.node.Replica;
import dev.surety.node.storage.StorageFiles;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.ReplicatedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A voter of the metadata group. Its state is in memory, and is rebuilt from snapshot and log. */
final class MetadataReplica implements Replica {
  static final MetadataResponse NOT_LEADER =
      MetadataRules.createError(
          ErrorCode.ERROR_CODE_NOT_LEADER, "This node does not lead the metadata group");

  private static final String SNAPSHOT_FILE = "metadata";
  private static final int MAX_PROPOSAL_COUNT = 1000;

  private record Proposal(CompletableFuture<MetadataResponse> result) {}

  private final MetadataCopy copy;
  private final Observer observer;
  private final List<Proposal> proposals = new ArrayList<>();
  private ClusterMetadata state = ClusterMetadata.getDefaultInstance();
  private @Nullable ReplicatedLog log;
  private long appliedIndex;
  private long leadingTerm;

  MetadataReplica(MetadataCopy copy, Observer observer) {
    this.copy = copy;
    this.observer = observer;
  }

  CompletableFuture<MetadataResponse> proposeCommand(byte[] command) {
    var proposal = new Proposal(new CompletableFuture<>());
    ReplicatedLog current;
    long term;
    synchronized (this) {
      current = log;
      term = leadingTerm;
      if (current == null || term == 0) {
        return CompletableFuture.completedFuture(NOT_LEADER);
      }
      if (proposals.size() >= MAX_PROPOSAL_COUNT) {
        return CompletableFuture.completedFuture(
            MetadataRules.createError(
                ErrorCode.ERROR_CODE_OVERLOADED, "Too many metadata commands are in flight"));
      }
      proposals.add(proposal);
    }
    current.propose(term, command, proposal);
    return proposal.result();
  }

  @Override
  public boolean openState() {
    return false;
  }

  @Override
  public void verifyState() {}

  @Override
  public synchronized void attachLog(ReplicatedLog opened) {
    log = opened;
  }

  @Override
  public synchronized ReplicaStatus.Builder getStatus() {
    return ReplicaStatus.newBuilder()
        .setLeading(leadingTerm > 0)
        .setTerm(leadingTerm)
        .setAppliedIndex(appliedIndex)
        .setStoredBytes(state.getSerializedSize());
  }

  @Override
  public void closeState() {
    onLeaderStop();
  }

  @Override
  public void removeState(boolean corrupt) {}

  @Override
  public void onCommitted(long index, ByteBuffer data, @Nullable Object attachment) {
    MetadataCommand command = Messages.parseMessage(MetadataCommand.parser(), data);
    MetadataResponse response;
    synchronized (this) {
      response = MetadataRules.applyCommand(state, command);
      setState(response.hasMetadata() ? response.getMetadata() : state, index);
      proposals.removeIf(proposal -> proposal.equals(attachment));
    }
    if (attachment instanceof Proposal proposal) {
      proposal.result().complete(response);
    }
  }

  @Override
  public void onLeaderStart(long term) {
    synchronized (this) {
      leadingTerm = term;
    }
    observer.onStatusChange();
  }

  @Override
  public void onLeaderStop() {
    List<Proposal> abandoned;
    synchronized (this) {
      leadingTerm = 0;
      abandoned = List.copyOf(proposals);
      proposals.clear();
    }
    // Commands are idempotent, so the caller may repeat one whose result is unknown.
    abandoned.forEach(proposal -> proposal.result().complete(NOT_LEADER));
    observer.onStatusChange();
  }

  @Override
  public CompletableFuture<Long> saveSnapshot(Path directory, long deliveredIndex) {
    MetadataResponse snapshot;
    synchronized (this) {
      snapshot = MetadataResponse.newBuilder().setMetadata(state).build();
    }
    try {
      Files.createDirectories(directory);
      StorageFiles.writeMessage(directory.resolve(SNAPSHOT_FILE), snapshot);
      return CompletableFuture.completedFuture(deliveredIndex);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void loadSnapshot(Path directory, long index) throws IOException {
    try {
      Path file = directory.resolve(SNAPSHOT_FILE);
      setState(StorageFiles.readMessage(file, MetadataResponse.parser()).getMetadata(), index);
    } catch (IOException | RuntimeException e) {
      onFailure(e);
      throw e;
    }
  }

  @Override
  public void onFailure(Throwable cause) {
    observer.onReplicaFailure(cause);
  }

  private synchronized void setState(ClusterMetadata next, long index) {
    state = next;
    appliedIndex = index;
    copy.offerMetadata(next);
  }
}
