package dev.surety.simulation.cluster;

import dev.surety.core.partition.Partition;
import dev.surety.core.port.ArchivedLog;
import dev.surety.core.port.LanePriority;
import dev.surety.core.port.LeaderLog;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FlushedChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What Raft guarantees for one partition, and nothing more: a proposal commits late or never, and a
 * deposed leader may go on for long before it notices.
 */
final class SimulatedLog {
  private record Entry(long term, CommandBatch batch, Object attachment) {}

  private final Timeline timeline;
  private final int partitionIndex;
  private final List<SimulatedNode> nodes;
  private final Consumer<CommandBatch> onProposed;
  private final Consumer<CommandBatch> onCommitted;
  private final List<Entry> committed = new ArrayList<>();
  private final Deque<Entry> uncommitted = new ArrayDeque<>();
  private final ReplayChecker replay;
  private @Nullable NodeProcess leader;
  private long term;
  private boolean leaderStarted;

  SimulatedLog(
      Timeline timeline,
      int partitionIndex,
      List<SimulatedNode> nodes,
      Consumer<CommandBatch> onProposed,
      Consumer<CommandBatch> onCommitted,
      ReplayChecker replay) {
    this.timeline = timeline;
    this.partitionIndex = partitionIndex;
    this.nodes = nodes;
    this.onProposed = onProposed;
    this.onCommitted = onCommitted;
    this.replay = replay;
    timeline.repeatWhile(() -> true, 600, this::checkLeader);
  }

  @Nullable NodeProcess getLeader() {
    return leader;
  }

  boolean isConfirmedLeader(NodeProcess process) {
    return process.equals(leader) && hasQuorum();
  }

  boolean hasUncommittedEntry() {
    return !uncommitted.isEmpty();
  }

  long getCommitIndex() {
    return committed.size();
  }

  /** Starts a new term, in which a random prefix of the old leader's proposals survives. */
  void electLeader() {
    List<NodeProcess> candidates =
        nodes.stream().map(SimulatedNode::getProcess).filter(NodeProcess::isResponsive).toList();
    if (candidates.size() <= nodes.size() / 2) {
      return;
    }
    for (int count = timeline.random.nextInt(uncommitted.size() + 1); count > 0; count--) {
      commitEntry();
    }
    uncommitted.clear();
    term++;
    leader = timeline.drawItem(candidates);
    leaderStarted = false;
    scheduleReplication();
  }

  /** Whether the first {@code count} entries turn the archive's barrier on. */
  boolean hasBarrier(long count) {
    return committed.stream()
        .limit(count)
        .flatMap(entry -> entry.batch().getCommandsList().stream())
        .anyMatch(command -> command.getConfigure().getArchive().getBarrier());
  }

  List<CommandBatch> truncateRandomly() {
    return truncate(timeline.random.nextInt(committed.size() + 1));
  }

  /** Keeps the first {@code count} committed entries, and returns them. No node may be running. */
  List<CommandBatch> truncate(long count) {
    uncommitted.clear();
    committed.subList((int) count, committed.size()).clear();
    replay.truncate(count);
    return committed.stream().map(Entry::batch).toList();
  }

  private void checkLeader() {
    if (leader == null || !leader.isResponsive()) {
      electLeader();
    }
    commitProposals(term);
    scheduleReplication();
  }

  private void commitProposals(long proposalTerm) {
    if (proposalTerm == term && !uncommitted.isEmpty() && hasQuorum()) {
      for (int count = 1 + timeline.random.nextInt(uncommitted.size()); count > 0; count--) {
        commitEntry();
      }
      scheduleReplication();
      timeline.schedule(timeline.drawLatencyNs(), () -> commitProposals(proposalTerm));
    }
  }

  private boolean hasQuorum() {
    long responsiveCount = nodes.stream().filter(node -> node.getProcess().isResponsive()).count();
    return leader != null && leader.isResponsive() && responsiveCount > nodes.size() / 2;
  }

  private void commitEntry() {
    Entry entry = uncommitted.removeFirst();
    committed.add(entry);
    replay.addEntry(entry.batch());
    onCommitted.accept(entry.batch());
  }

  private void scheduleReplication() {
    for (SimulatedNode node : nodes) {
      NodeProcess process = node.getProcess();
      boolean upToDate =
          process.getPartition(partitionIndex).getReceivedIndex() == committed.size()
              && process.leadingTerms[partitionIndex] == (process.equals(leader) ? term : 0);
      if (!upToDate) {
        process.post(timeline.drawLatencyNs(), () -> replicateTo(process));
      }
    }
  }

  private void replicateTo(NodeProcess process) {
    if (process.isIsolated()) {
      return;
    }
    Partition partition = process.getPartition(partitionIndex);
    long[] leadingTerms = process.leadingTerms;
    for (int index = (int) partition.getReceivedIndex(); index < committed.size(); index++) {
      Entry entry = committed.get(index);
      boolean ownEntry = entry.term() == leadingTerms[partitionIndex];
      if (!ownEntry || (entry.term() != term && timeline.drawChance(0.3))) {
        stopLeading(process);
        ownEntry = false;
      }
      if (ownEntry) {
        partition.applyBatch(index + 1, entry.batch(), entry.attachment());
      } else {
        partition.deferBatch(index + 1, entry.batch().toByteString());
      }
      if (timeline.drawChance(0.05)) {
        partition.flushChanges();
      }
    }
    if (leadingTerms[partitionIndex] != term) {
      stopLeading(process);
    }
    if (process.equals(leader) && !leaderStarted) {
      leaderStarted = true;
      leadingTerms[partitionIndex] = term;
      partition.startLeading(term, new TermLog(process, term));
    }
  }

  private void stopLeading(NodeProcess process) {
    process.leadingTerms[partitionIndex] = 0;
    process.getPartition(partitionIndex).stopLeading();
  }

  private final class TermLog implements LeaderLog {
    private final NodeProcess process;
    private final long leaderTerm;
    private final LanePriority priority = new LanePriority();

    TermLog(NodeProcess process, long leaderTerm) {
      this.process = process;
      this.leaderTerm = leaderTerm;
    }

    @Override
    public void propose(CommandBatch batch, Object attachment) {
      if (leaderTerm == term) {
        onProposed.accept(batch);
        uncommitted.addLast(new Entry(term, batch, attachment));
        timeline.schedule(timeline.drawLatencyNs(), () -> commitProposals(leaderTerm));
      }
    }

    /** Commands wait for a time in every second term, so that both kinds of leader run. */
    @Override
    public @Nullable LanePriority getLanePriority() {
      return leaderTerm % 2 == 0 ? priority : null;
    }

    @Override
    public ArchivedLog getArchivedLog() {
      return process.uploader.getLog(partitionIndex);
    }

    /** Loses, repeats and reorders the changes. */
    @Override
    public void sendChanges(FlushedChanges changes) {
      replay.checkChanges(changes);
      for (SimulatedNode node : nodes) {
        NodeProcess follower = node.getProcess();
        for (double chance : new double[] {0.9, 0.1}) {
          if (!follower.equals(process) && timeline.drawChance(chance)) {
            follower.post(
                timeline.drawLatencyNs(),
                () -> follower.getPartition(partitionIndex).offerChanges(changes));
          }
        }
      }
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed, Runnable onFailed) {
      process.post(
          timeline.drawLatencyNs(),
          () -> {
            if (leaderTerm == term && hasQuorum()) {
              replicateTo(process);
              onConfirmed.run();
            } else {
              onFailed.run();
            }
          });
    }
  }
}
