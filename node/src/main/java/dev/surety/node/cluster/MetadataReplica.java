package dev.surety.node.cluster;

import dev.surety.core.metadata.DeclarationGate;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.MetadataTables;
import dev.surety.core.metadata.RecoveryProposals;
import dev.surety.core.port.Clock;
import dev.surety.core.schedule.IssuerLease;
import dev.surety.core.time.CommandDeadlines;
import dev.surety.node.Messages;
import dev.surety.node.Replica;
import dev.surety.node.storage.StorageFiles;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.NewerFeatureException;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.ReplicatedLog;
import dev.surety.raft.wal.DiskIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A voter of the metadata group. Its state is in memory, and is rebuilt from snapshot and log. */
public final class MetadataReplica implements Replica {
  static final MetadataResponse NOT_LEADER =
      MetadataRules.createError(
          ErrorCode.ERROR_CODE_NOT_LEADER, "This node does not lead the metadata group");

  static final int LARGE_COMMAND_BYTES = 64 << 10;

  private static final String SNAPSHOT_FILE = "metadata";
  private static final int MAX_PROPOSAL_COUNT = 1000;

  private record Proposal(CompletableFuture<MetadataResponse> result) {}

  private final MetadataCopy copy;
  private final Clock clock;
  private final Observer observer;
  private final List<Proposal> proposals = new ArrayList<>();
  private ClusterMetadata state = ClusterMetadata.getDefaultInstance();
  private @Nullable ReplicatedLog log;
  private long appliedIndex;
  private long leadingTerm;

  /** The last entry that is applied on another thread. No other is delivered meanwhile. */
  private volatile CompletableFuture<Void> pendingApply = CompletableFuture.completedFuture(null);

  /** Orders the proposals. The log's callbacks never take it. */
  private final Object proposalLock = new Object();

  /** While leading: the state that results if every proposal of this term commits. */
  private ClusterMetadata proposedState = ClusterMetadata.getDefaultInstance();

  public MetadataReplica(MetadataCopy copy, Clock clock, Observer observer) {
    this.clock = clock;
    this.copy = copy;
    this.observer = observer;
  }

  CompletableFuture<MetadataResponse> proposeCommand(MetadataCommand received) {
    MetadataCommand.Builder command = received.toBuilder();
    Member member = command.getAnnounceMember();
    synchronized (proposalLock) {
      long term = getStatus().getTerm();
      if (CommandDeadlines.hasPassed(command.getDeadlineMs(), clock)) {
        return CompletableFuture.completedFuture(
            MetadataResponse.newBuilder().setError(CommandDeadlines.ERROR).build());
      }
      if (command.hasAnnounceMember()) {
        // A stale or delayed announcement must not reduce the record.
        int leaseMs =
            Math.max(member.getPermitLeaseMs(), IssuerLease.getRecordedMs(getProposedMembers()));
        command.getAnnounceMemberBuilder().setPermitLeaseMs(leaseMs);
      }
      return proposeInTerm(term, command.clearDeadlineMs().build());
    }
  }

  /**
   * Sets the lease record by announcing the members again. Each member has a copy, so the record
   * survives a member's removal.
   */
  CompletableFuture<Boolean> recordLease(long term, int leaseMs) {
    synchronized (proposalLock) {
      var committed = CompletableFuture.completedFuture(term == getStatus().getTerm());
      for (Member member : getProposedMembers()) {
        MetadataCommand command =
            MetadataCommand.newBuilder()
                .setAnnounceMember(member.toBuilder().setPermitLeaseMs(leaseMs))
                .build();
        committed =
            committed.thenCombine(
                proposeInTerm(term, command),
                (earlierCommitted, response) -> earlierCommitted && response.hasMetadata());
      }
      return committed;
    }
  }

  private synchronized List<Member> getProposedMembers() {
    return proposedState.getMembersList();
  }

  private CompletableFuture<MetadataResponse> proposeInTerm(long term, MetadataCommand command) {
    var proposal = new Proposal(new CompletableFuture<>());
    ReplicatedLog current;
    ClusterMetadata base;
    synchronized (this) {
      current = log;
      if (current == null || term == 0 || term != leadingTerm) {
        return CompletableFuture.completedFuture(NOT_LEADER);
      }
      if (proposals.size() >= MAX_PROPOSAL_COUNT) {
        return CompletableFuture.completedFuture(
            MetadataRules.createError(
                ErrorCode.ERROR_CODE_OVERLOADED, "Too many metadata commands are in flight"));
      }
      base = proposedState;
    }
    // A whole file takes seconds, during which the log and the node's status need the monitor.
    MetadataCommand.Builder completed = command.toBuilder();
    RecoveryProposals.completeCommand(
        completed, base, copy.getNewest(), DiskIdentity::drawId, clock.getWallMs());
    completed.setFeatureVersion(MetadataRules.selectFeatureVersion(base, command));
    DeclarationGate.limitCreation(completed);
    MetadataCommand stamped = completed.build();
    MetadataResponse preview;
    try {
      preview = MetadataRules.applyCommand(base, stamped);
    } catch (NewerFeatureException e) {
      return CompletableFuture.completedFuture(
          MetadataRules.createError(ErrorCode.ERROR_CODE_CONFLICT, String.valueOf(e.getMessage())));
    }
    synchronized (this) {
      if (term != leadingTerm) {
        return CompletableFuture.completedFuture(NOT_LEADER);
      }
      proposedState = preview.hasMetadata() ? preview.getMetadata() : base;
      proposals.add(proposal);
    }
    current.propose(term, stamped.toByteArray(), proposal);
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
        .setConfigurationVersion(state.getVersion())
        .setStoredBytes(state.getSerializedSize());
  }

  @Override
  public void closeState() {
    awaitApply();
    onLeaderStop();
  }

  @Override
  public void removeState(boolean corrupt) {}

  @Override
  public boolean canAcceptEntries() {
    return pendingApply.state() == Future.State.SUCCESS;
  }

  /** A file is merged with every account, which must not delay this thread's heartbeats. */
  @Override
  public void onCommitted(long index, ByteBuffer data, @Nullable Object attachment) {
    Supplier<MetadataCommand> parser = () -> Messages.parseMessage(MetadataCommand.parser(), data);
    MetadataCommand command = data.remaining() < LARGE_COMMAND_BYTES ? parser.get() : null;
    if (command != null && !command.hasApplyConfigurationFile()) {
      applyCommand(index, command, attachment);
      return;
    }
    pendingApply =
        CompletableFuture.runAsync(
                () -> applyCommand(index, command == null ? parser.get() : command, attachment),
                task -> Thread.ofPlatform().name("metadata-apply").daemon().start(task))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    onFailure(Objects.requireNonNullElse(failure.getCause(), failure));
                  }
                });
  }

  private void applyCommand(long index, MetadataCommand command, @Nullable Object attachment) {
    ClusterMetadata base = getState();
    MetadataResponse response = MetadataRules.applyCommand(base, command);
    setState(response.hasMetadata() ? response.getMetadata() : base, index);
    if (attachment instanceof Proposal proposal) {
      synchronized (this) {
        proposals.remove(proposal);
      }
      proposal.result().complete(response);
    }
  }

  private synchronized ClusterMetadata getState() {
    return state;
  }

  private void awaitApply() {
    pendingApply.exceptionally(_ -> null).join();
  }

  @Override
  public void onLeaderStart(long term) {
    synchronized (this) {
      leadingTerm = term;
      proposedState = state;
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
    // The next delivery waits for this too, so the snapshot has exactly the delivered entries.
    var captured = new CompletableFuture<ClusterMetadata>();
    pendingApply = pendingApply.thenRun(() -> captured.complete(getState()));
    return pendingApply.thenApplyAsync(
        _ -> {
          MetadataResponse snapshot =
              MetadataResponse.newBuilder().setMetadata(captured.join()).build();
          try {
            Files.createDirectories(directory);
            StorageFiles.writeMessage(directory.resolve(SNAPSHOT_FILE), snapshot);
            return deliveredIndex;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread::startVirtualThread);
  }

  @Override
  public void loadSnapshot(Path directory, long index) throws IOException {
    try {
      awaitApply();
      setState(readSnapshot(directory), index);
    } catch (IOException | RuntimeException e) {
      onFailure(e);
      throw e;
    }
  }

  public static ClusterMetadata readSnapshot(Path directory) throws IOException {
    return StorageFiles.readMessage(directory.resolve(SNAPSHOT_FILE), MetadataResponse.parser())
        .getMetadata();
  }

  @Override
  public void onFailure(Throwable cause) {
    observer.onReplicaFailure(cause);
  }

  private void setState(ClusterMetadata next, long index) {
    MetadataRules.requireSupported(next);
    ClusterMetadata interned = MetadataTables.internTables(next);
    var _ = interned.getSerializedSize(); // Is remembered, so getStatus need not compute it.
    synchronized (this) {
      state = interned;
      appliedIndex = index;
    }
    copy.offerMetadata(interned);
  }
}
