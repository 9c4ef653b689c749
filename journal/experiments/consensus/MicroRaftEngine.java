import module java.base;

import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.net.*;
import dev.surety.raft.wal.*;
import io.microraft.*;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.log.*;
import io.microraft.model.message.*;
import io.netty.buffer.*;
import io.netty.util.concurrent.DefaultEventExecutor;

/** MicroRaft on Surety's write-ahead log and peer network, with one thread for each group. */
public final class MicroRaftEngine implements BenchNode.Engine {
  private static final int SEGMENT_BYTES = 16 << 20;
  private static final int RETAINED_SEGMENT_COUNT = 32;

  private final MicroRaftReplica[] replicas = new MicroRaftReplica[BenchNode.GROUP_COUNT];

  private record GroupExecutor(DefaultEventExecutor thread) implements RaftNodeExecutor {
    public void execute(Runnable task) {
      thread.execute(task);
    }

    public void submit(Runnable task) {
      thread.execute(task);
    }

    public void schedule(Runnable task, long delay, TimeUnit unit) {
      thread.schedule(task, delay, unit);
    }
  }

  private record GroupMessage(int group, RaftMessage message) implements OutboundMessage {
    public int getMaxSize() {
      int size = 256;
      if (message instanceof AppendEntriesRequest request) {
        for (LogEntry entry : request.getLogEntries()) {
          size += 16 + ((byte[]) entry.getOperation()).length;
        }
      }
      return size;
    }

    public void encodeTo(ByteBuf output) {
      MicroRaftCodec.writeMessage(output.writeByte(group), message);
    }
  }

  private record GroupDisk(GroupLog log, Path manifestFile) implements MicroRaftReplica.Disk {
    public void submitRecords(List<LogRecord> records, Runnable onDurable) {
      log.submitRecords(records, failure -> {
        BenchNode.exitOnFailure(failure);
        onDurable.run();
      });
    }

    public List<LogRecord> encodeVote(int term, String votedFor) {
      return log.prepareState(state -> state.setTerm(term).setVotedFor(votedFor));
    }

    public void writeManifest(SnapshotChunk manifest) throws IOException {
      ByteBuf bytes = Unpooled.buffer();
      MicroRaftCodec.writeChunk(bytes, manifest);
      DurableFiles.writeFile(manifestFile, ByteBufUtil.getBytes(bytes));
    }

    public void releaseEntries(long index) {
      log.releaseEntries(index);
    }
  }

  public static void main(String[] arguments) throws Exception {
    var mode = MicroRaftReplica.SyncMode.valueOf(System.getProperty("sync"));
    BenchNode.runCommands(new MicroRaftEngine(BenchNode.createOptions(arguments), mode));
  }

  MicroRaftEngine(RaftNodeOptions options, MicroRaftReplica.SyncMode mode) throws IOException {
    var store = new LogStore(options.dataDirectory(), SEGMENT_BYTES, options.disk());
    var transport = new PeerTransport(options, Thread::startVirtualThread, (id, connected) -> {});
    for (int index = 0; index < replicas.length; index++) {
      int group = index;
      String groupId = "g" + group;
      Path manifestFile = options.dataDirectory().resolve(groupId + ".manifest");
      var disk = new GroupDisk(store.getGroup(groupId), manifestFile);
      replicas[group] = new MicroRaftReplica(groupId, mode, disk, (target, message) ->
          transport.sendMessage((String) target.getId(), Lane.BULK, new GroupMessage(group, message)));
      replicas[group].startNode(
          RaftNode.newBuilder()
              .setLocalEndpoint(new MicroRaftReplica.Endpoint(options.nodeId()))
              .setInitialGroupMembers(BenchNode.listVoters(group).stream()
                  .<RaftEndpoint>map(MicroRaftReplica.Endpoint::new).toList())
              .setRaftNodeReportListener(report -> {
                if (report.getRole() != RaftRole.LEADER) {
                  BenchNode.setLeading(group, false);
                }
              }),
          new GroupExecutor(new DefaultEventExecutor()));
      RaftNode node = replicas[group].node;
      // As in the other engines, a leader starts once the first entry of its term has committed.
      replicas[group].onCommitted = (data, commitIndex) -> {
        if (data.length == 0 && node.getLocalEndpoint().equals(node.getTerm().getLeaderEndpoint())) {
          BenchNode.setLeading(group, true);
        }
      };
    }
    transport.setMessageReader((senderId, input) -> {
      MicroRaftReplica replica = replicas[input.readByte()];
      replica.receiveMessage(MicroRaftCodec.readMessage(
          input, (String) replica.node.getGroupId(), new MicroRaftReplica.Endpoint(senderId)));
    });
    transport.start();
    Executors.newSingleThreadScheduledExecutor()
        .scheduleWithFixedDelay(() -> compactLog(store), 1, 1, TimeUnit.SECONDS);
  }

  private static void compactLog(LogStore store) {
    try {
      while (store.getLastSequence() - store.getFirstSequence() >= RETAINED_SEGMENT_COUNT
          && store.tryDeleteFirstSegment()) {}
    } catch (IOException e) {
      BenchNode.exitOnFailure(e);
    }
  }

  public void proposeEntry(int group, byte[] data, long startNs) {
    replicas[group].node.replicate(data).thenRun(() -> BenchNode.recordCommit(group, startNs));
  }

  public void transferLeadership(int group, String nodeId) {
    replicas[group].node.transferLeadership(new MicroRaftReplica.Endpoint(nodeId));
  }
}
