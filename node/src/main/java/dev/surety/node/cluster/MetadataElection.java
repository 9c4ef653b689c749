package dev.surety.node.cluster;

import dev.surety.core.metadata.Groups;
import dev.surety.core.schedule.IssuerLease;
import dev.surety.node.permit.IssuerElection;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.raft.ReplicatedLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The metadata group as the issuer's election, and the only writer of this node's member. */
final class MetadataElection implements IssuerElection {
  private final Member member;
  private final MetadataClient metadata;
  private final MetadataCopy copy;
  private final ReplicaSet replicas;

  /** Null until the node announces itself. One write at a time keeps the leases in order. */
  private @Nullable CompletableFuture<MetadataResponse> lastWrite;

  MetadataElection(Member member, MetadataClient metadata, MetadataCopy copy, ReplicaSet replicas) {
    this.member = member;
    this.metadata = metadata;
    this.copy = copy;
    this.replicas = replicas;
  }

  /** Commits this node's addresses. Keeps its lease, which the previous process may have used. */
  synchronized CompletableFuture<MetadataResponse> announceMember() {
    lastWrite =
        lastWrite == null || lastWrite.isDone()
            ? submitAnnouncement()
            : lastWrite.thenCompose(_ -> submitAnnouncement());
    return lastWrite;
  }

  @Override
  public synchronized CompletableFuture<Boolean> recordLease(int leaseMs) {
    if (lastWrite == null || !lastWrite.isDone()) {
      return CompletableFuture.completedFuture(false);
    }
    lastWrite = metadata.submitCommand(createCommand(leaseMs));
    return lastWrite.thenApply(MetadataResponse::hasMetadata);
  }

  @Override
  public @Nullable String getLeaderId() {
    return metadata.getLeaderId();
  }

  @Override
  public long getLeaderTerm() {
    return metadata.getLeaderTerm();
  }

  @Override
  public List<Member> getMembers() {
    return copy.getNewest().getMembersList();
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    ReplicatedLog log = replicas.getLog(Groups.METADATA);
    return log == null
        ? CompletableFuture.failedFuture(new IllegalStateException("This node is not a voter"))
        : log.awaitReadBarrier();
  }

  private CompletableFuture<MetadataResponse> submitAnnouncement() {
    return metadata.submitUnlessApplied(
        createCommand(IssuerLease.getRecordedMs(getMembers(), member.getId())));
  }

  private MetadataCommand createCommand(int leaseMs) {
    return MetadataCommand.newBuilder()
        .setAnnounceMember(member.toBuilder().setPermitLeaseMs(leaseMs))
        .build();
  }
}
