import module java.base;

import dev.surety.raft.proto.Voters;
import dev.surety.raft.wal.*;
import io.microraft.*;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.*;
import io.microraft.persistence.RestoredRaftState;

/** Runs MicroRaft on one thread and a virtual clock, through its public interfaces only. */
public final class Capabilities extends Clock {
  private static final RaftModelFactory MODELS = MicroRaftReplica.MODELS;
  private static final byte[] ENTRY = {1};

  private record Task(long dueMs, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMs).thenComparingLong(Task::sequence));
  private final Map<String, Machine> machines = new TreeMap<>();
  private final Random random;
  private MicroRaftReplica.SyncMode mode = MicroRaftReplica.SyncMode.DEFERRED;
  private long nowMs;
  private long taskCount;
  private long traceHash;
  private double lossRate;

  private final class Machine implements RaftNodeExecutor, MicroRaftReplica.Disk {
    final String id;
    final MicroRaftReplica replica = new MicroRaftReplica("g", mode, this, this::sendMessage);
    int partitionSide;
    long syncMs = 2;
    long diskIdleMs;
    int appliedCount;
    int floorTerm;
    long floorIndex;

    /** Replaces any machine with the same id. */
    Machine(String id, RaftNode.RaftNodeBuilder builder) {
      this.id = id;
      machines.put(id, this);
      replica.onCommitted = (data, index) -> appliedCount += data.length;
      replica.startNode(builder.setRandom(random).setClock(Capabilities.this), this);
    }

    void sendMessage(RaftEndpoint target, RaftMessage message) {
      long lastIndex = message instanceof AppendEntriesSuccessResponse r ? r.getLastLogIndex() : 0;
      traceHash = 31 * traceHash + Objects.hash(
          nowMs, id, target.getId(), message.getClass().getName(), message.getTerm(), lastIndex);
      Machine receiver = machines.get(target.getId());
      if (receiver.partitionSide == partitionSide && random.nextDouble() >= lossRate
          && passesFloor(message) && receiver.passesFloor(message)) {
        receiver.schedule(
            () -> receiver.replica.receiveMessage(message), 1 + random.nextInt(3), TimeUnit.MILLISECONDS);
      }
    }

    /** The vote floor, as a filter on the vote requests that the machine sends and receives. */
    boolean passesFloor(RaftMessage message) {
      return !(message instanceof VoteRequest vote)
          || (vote.getTerm() > floorTerm
              && (vote.getLastLogTerm() > floorTerm
                  || (vote.getLastLogTerm() == floorTerm && vote.getLastLogIndex() >= floorIndex)));
    }

    boolean isLeader() {
      return replica.node.getLocalEndpoint().equals(replica.node.getTerm().getLeaderEndpoint());
    }

    public void submitRecords(List<LogRecord> records, Runnable onDurable) {
      diskIdleMs = Math.max(diskIdleMs, nowMs + (records.isEmpty() ? 0 : syncMs));
      schedule(onDurable, diskIdleMs - nowMs, TimeUnit.MILLISECONDS);
    }

    public List<LogRecord> encodeVote(int term, String votedFor) {
      return List.of(LogRecord.createMarker(LogRecord.Type.STATE, "g", term));
    }

    public void execute(Runnable task) {
      submit(task);
    }

    public void submit(Runnable task) {
      schedule(task, 0, TimeUnit.MILLISECONDS);
    }

    public void schedule(Runnable task, long delay, TimeUnit unit) {
      tasks.add(new Task(nowMs + unit.toMillis(delay), taskCount++, () -> {
        if (machines.get(id) == this) {
          task.run();
        }
      }));
    }
  }

  private Capabilities(long seed) {
    random = new Random(seed);
  }

  /** The argument is a directory that does not exist yet. */
  public static void main(String[] arguments) throws IOException {
    List<Long> traces = listResults(Capabilities::runRandomFaults);
    System.out.printf("traces: equal on a second run %s, distinct %d, digest %x%n",
        traces.equals(listResults(Capabilities::runRandomFaults)), Set.copyOf(traces).size(), traces.hashCode());
    for (var mode : List.of(MicroRaftReplica.SyncMode.DEFERRED_UNSAFE, MicroRaftReplica.SyncMode.DEFERRED)) {
      printResults(mode + " commits with one durable copy", run -> run.commitWithoutLeaderDisk(mode, true));
      printResults(mode + " commits on two followers' disks", run -> run.commitWithoutLeaderDisk(mode, false));
    }
    printResults("wiped voter without a floor", run -> run.wipeVoter(false));
    printResults("wiped voter with a floor", run -> run.wipeVoter(true));
    printResults("wiped follower catches up under the same leader", Capabilities::wipeFollower);
    List<LogRecord> log = createJointLog(Path.of(arguments[0]));
    Function<Voters, List<String>> union = voters -> Stream.concat(
        voters.getOldNodeIdsList().stream(), voters.getNodeIdsList().stream()).distinct().toList();
    printResults("leaders, finished change", run -> run.restoreLogs(log, union, 2, 2, 1, 2, 2));
    printResults("leaders, joint as new voters", run -> run.restoreLogs(log, Voters::getNodeIdsList, 1, 0, 0, 1, 1));
    printResults("leaders, joint as union", run -> run.restoreLogs(log, union, 1, 0, 0, 1, 1));
    printResults("leaders, joint as old voters", run -> run.restoreLogs(log, Voters::getOldNodeIdsList, 2, 1, 1, 2, 2));
  }

  private static <T> List<T> listResults(Function<Capabilities, T> scenario) {
    return LongStream.range(0, 200).mapToObj(Capabilities::new).map(scenario).toList();
  }

  private static void printResults(String name, Function<Capabilities, Object> scenario) {
    IO.println(name + ": " + listResults(scenario).stream()
        .collect(Collectors.groupingBy(String::valueOf, TreeMap::new, Collectors.counting())));
  }

  private long runRandomFaults() {
    startGroup();
    lossRate = 0.05;
    for (int step = 0; step < 600; step++) {
      for (Machine machine : machines.values()) {
        machine.replica.node.replicate(ENTRY);
        if (random.nextInt(60) == 0) {
          machine.partitionSide = random.nextInt(2);
          machine.syncMs = 1 + random.nextInt(200);
        }
      }
      advanceTime(100);
    }
    return traceHash;
  }

  private boolean commitWithoutLeaderDisk(MicroRaftReplica.SyncMode syncMode, boolean isolateFollower) {
    mode = syncMode;
    List<Machine> group = startGroup();
    group.get(0).syncMs = 1_000_000;
    group.get(2).partitionSide = isolateFollower ? 1 : 0;
    var commit = group.get(0).replica.node.replicate(ENTRY);
    advanceTime(900);
    return commit.state() == Future.State.SUCCESS;
  }

  private String wipeVoter(boolean hasFloor) {
    List<Machine> group = startGroup();
    Machine leader = group.get(0);
    group.get(2).partitionSide = 1;
    var commit = leader.replica.node.replicate(ENTRY);
    advanceTime(500);
    Machine wiped = startEmpty(group.get(1).id);
    wiped.partitionSide = 1;
    long commitIndex = commit.resultNow().getCommitIndex();
    if (hasFloor) {
      wiped.floorTerm = leader.replica.node.getTerm().getTerm();
      wiped.floorIndex = commitIndex;
    }
    advanceTime(20_000);
    leader.partitionSide = 1;
    advanceTime(60_000);
    return machines.values().stream().noneMatch(Machine::isLeader) ? "no leader"
        : wiped.appliedCount == 1 && group.get(2).appliedCount == 1 ? "kept" : "lost";
  }

  private boolean wipeFollower() {
    List<Machine> group = startGroup();
    Machine wiped = null;
    for (int count = 0; count < 20; count++) {
      group.get(0).replica.node.replicate(ENTRY);
      advanceTime(100);
      if (count == 10) {
        wiped = startEmpty(group.get(1).id);
      }
    }
    advanceTime(60_000);
    return wiped.appliedCount == 20;
  }

  /** Stores and recovers the two entries of a change from a, b, c to a, d, e. */
  private static List<LogRecord> createJointLog(Path directory) throws IOException {
    Voters target = Voters.newBuilder().addAllNodeIds(List.of("a", "d", "e")).build();
    Voters joint = target.toBuilder().addAllOldNodeIds(List.of("a", "b", "c")).build();
    try (var store = new LogStore(directory, 1 << 20)) {
      store.getGroup("g").appendRecords(List.of(
          new LogRecord(LogRecord.Type.VOTERS, "g", 1, 1, ByteBuffer.wrap(joint.toByteArray())),
          new LogRecord(LogRecord.Type.VOTERS, "g", 2, 1, ByteBuffer.wrap(target.toByteArray()))));
    }
    try (var store = new LogStore(directory, 1 << 20)) {
      return List.of(store.getGroup("g").readEntry(1), store.getGroup("g").readEntry(2));
    }
  }

  /** Gives a to e the prefixes {@code lengths}, isolates b and c, and counts the committing leaders. */
  private long restoreLogs(List<LogRecord> log, Function<Voters, List<String>> mapJoint, int... lengths) {
    var initial = MODELS.createRaftGroupMembersViewBuilder().setLogIndex(0)
        .setMembers(toEndpoints(List.of("a", "b", "c", "d", "e")))
        .setVotingMembers(toEndpoints(List.of("a", "b", "c"))).build();
    for (int index = 0; index < lengths.length; index++) {
      String id = Character.toString('a' + index);
      var state = new RestoredRaftState(
          MODELS.createRaftEndpointPersistentStateBuilder()
              .setLocalEndpoint(new MicroRaftReplica.Endpoint(id)).setVoting(index < 3).build(),
          initial, MODELS.createRaftTermPersistentStateBuilder().setTerm(1).build(), null,
          log.stream().limit(lengths[index]).map(record -> convertEntry(record, mapJoint)).toList());
      new Machine(id, RaftNode.newBuilder().setRestoredState(state)).partitionSide = "bc".contains(id) ? 1 : 0;
    }
    advanceTime(20_000);
    var commits = machines.values().stream().map(machine -> machine.replica.node.replicate(ENTRY)).toList();
    advanceTime(2000);
    return commits.stream().filter(commit -> commit.state() == Future.State.SUCCESS).count();
  }

  private static LogEntry convertEntry(LogRecord record, Function<Voters, List<String>> mapJoint) {
    Voters voters = new dev.surety.raft.consensus.LogEntry(1, 1, true, record.payload()).parseVoters();
    var members = toEndpoints(voters.getOldNodeIdsCount() > 0 ? mapJoint.apply(voters) : voters.getNodeIdsList());
    var operation = MODELS.createUpdateRaftGroupMembersOpBuilder().setMembers(members).setVotingMembers(members)
        .setEndpoint(members.getLast()).setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER).build();
    return MODELS.createLogEntryBuilder().setIndex(record.index()).setTerm(1).setOperation(operation).build();
  }

  /** Returns three machines, the leader first. */
  private List<Machine> startGroup() {
    List<Machine> group = Stream.of("a", "b", "c").map(this::startEmpty).toList();
    advanceTime(10_000);
    return group.stream().sorted(Comparator.comparing(machine -> !machine.isLeader())).toList();
  }

  private Machine startEmpty(String id) {
    return new Machine(id, RaftNode.newBuilder().setLocalEndpoint(new MicroRaftReplica.Endpoint(id))
        .setInitialGroupMembers(toEndpoints(List.of("a", "b", "c"))));
  }

  private static List<RaftEndpoint> toEndpoints(List<String> ids) {
    return ids.stream().<RaftEndpoint>map(MicroRaftReplica.Endpoint::new).toList();
  }

  private void advanceTime(long durationMs) {
    long endMs = nowMs + durationMs;
    while (!tasks.isEmpty() && tasks.peek().dueMs <= endMs) {
      nowMs = tasks.peek().dueMs;
      tasks.remove().action.run();
    }
    nowMs = endMs;
  }

  public Instant instant() {
    return Instant.ofEpochMilli(1_000_000 + nowMs);
  }

  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  public Clock withZone(ZoneId zone) {
    return this;
  }
}
