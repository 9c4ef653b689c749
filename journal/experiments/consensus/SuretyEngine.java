import module java.base;

import dev.surety.raft.*;

/** The raft module of a distribution: the consensus core, or JRaft in release f51b94a. */
public final class SuretyEngine implements BenchNode.Engine {
  private final List<Group> groups =
      IntStream.range(0, BenchNode.GROUP_COUNT).mapToObj(Group::new).toList();

  private static final class Group implements LogListener {
    final int index;
    volatile ReplicatedLog log;
    volatile long term;

    Group(int index) {
      this.index = index;
    }

    public void onCommitted(long logIndex, ByteBuffer data, Object attachment) {
      if (attachment instanceof Long startNs) {
        BenchNode.recordCommit(index, startNs);
      }
    }

    public void onLeaderStart(long newTerm) {
      term = newTerm;
      BenchNode.setLeading(index, true);
    }

    public void onLeaderStop() {
      BenchNode.setLeading(index, false);
    }

    public CompletableFuture<Long> saveSnapshot(Path directory, long deliveredIndex) {
      return CompletableFuture.completedFuture(deliveredIndex);
    }

    public void loadSnapshot(Path directory, long logIndex) {
      System.out.println("installed " + logIndex);
    }

    public void onFailure(Throwable cause) {
      BenchNode.exitOnFailure(cause);
    }
  }

  public static void main(String[] arguments) throws Exception {
    var engine = new SuretyEngine();
    RaftNode node = RaftNode.open(BenchNode.createOptions(arguments));
    engine.groups.parallelStream().forEach(group -> {
      try {
        var voters = KnownVoters.of(BenchNode.listVoters(group.index));
        group.log = node.openLog("g" + group.index, voters, group);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
    BenchNode.runCommands(engine);
  }

  public void proposeEntry(int group, byte[] data, long startNs) {
    groups.get(group).log.propose(groups.get(group).term, data, startNs);
  }

  public void transferLeadership(int group, String nodeId) {
    groups.get(group).log.transferLeadership(nodeId);
  }
}
