import dev.surety.raft.LogListener;
import dev.surety.raft.RaftNode;
import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.ReplicatedLog;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs 12 groups on three nodes in one JVM, and prints for each load phase the leaders that stepped
 * down and the longest round trip of an empty request. See run.sh.
 */
public class LeaderStability {
  private static final List<String> NODE_IDS = List.of("n0", "n1", "n2");
  private static final int GROUP_COUNT = 12;
  private static final int FIRST_PORT = 10_500;
  private static final int ECHO_SERVICE = 16;
  private static final AtomicLong STEP_DOWN_COUNT = new AtomicLong();
  private static final AtomicLong COMMITTED_BYTES = new AtomicLong();
  private static final AtomicLong MAX_ECHO_MILLIS = new AtomicLong();
  private static final List<RaftNode> NODES = new ArrayList<>();
  private static final List<Replica> REPLICAS = new ArrayList<>();

  private static class Replica implements LogListener {
    volatile ReplicatedLog log;
    volatile long leaderTerm;
    volatile boolean hasEntryInFlight;

    public void onCommitted(long index, ByteBuffer data, Object attachment) {
      if (attachment != null) {
        COMMITTED_BYTES.addAndGet(data.remaining());
        hasEntryInFlight = false;
      }
    }

    public void onLeaderStart(long term) {
      hasEntryInFlight = false;
      leaderTerm = term;
    }

    public void onLeaderStop() {
      leaderTerm = 0;
      STEP_DOWN_COUNT.incrementAndGet();
    }

    public CompletableFuture<Long> saveSnapshot(Path directory, long deliveredIndex) {
      return CompletableFuture.completedFuture(deliveredIndex);
    }

    public void loadSnapshot(Path directory, long index) {}

    public void onFailure(Throwable cause) {
      cause.printStackTrace();
    }
  }

  public static void main(String[] arguments) throws Exception {
    Map<String, InetSocketAddress> addresses = new HashMap<>();
    for (String id : NODE_IDS) {
      addresses.put(id, new InetSocketAddress("192.0.2.2", FIRST_PORT + addresses.size()));
    }
    for (String id : NODE_IDS) {
      var address = new InetSocketAddress("192.0.2.1", addresses.get(id).getPort());
      // The slow node dials no peer, so that its port identifies all of its connections.
      boolean isSlow = String.valueOf(address.getPort()).equals(System.getenv("SLOW_PORT"));
      Map<String, InetSocketAddress> peers = isSlow ? Map.of() : addresses;
      RaftNode node =
          RaftNode.open(RaftNodeOptions.of(id, Path.of(arguments[0], id), address, peers, "s"));
      node.getNetwork()
          .registerHandler(ECHO_SERVICE, (_, body) -> CompletableFuture.completedFuture(body));
      NODES.add(node);
      for (int group = 0; group < GROUP_COUNT; group++) {
        var replica = new Replica();
        List<String> voterIds = List.of("n" + group % 3, "n" + (group + 1) % 3, "n" + (group + 2) % 3);
        replica.log = node.openLog("g" + group, voterIds, replica);
        REPLICAS.add(replica);
      }
    }
    runPhase("start", 12, 0);
    runPhase("idle", 10, 0);
    runPhase("steady", 8, 2 << 10);
    runPhase("burst", 12, 256 << 10);
    Runtime.getRuntime().halt(0);
  }

  /** Each leader keeps one entry of {@code entryBytes} in flight, or none if that is 0. */
  private static void runPhase(String name, int seconds, int entryBytes) throws Exception {
    for (int tick = 0; tick < seconds * 20; tick++) {
      for (Replica replica : REPLICAS) {
        long term = replica.leaderTerm;
        if (entryBytes > 0 && term > 0 && !replica.hasEntryInFlight) {
          replica.hasEntryInFlight = true;
          replica.log.propose(term, new byte[entryBytes], replica);
        }
      }
      long startNanos = System.nanoTime();
      NODES
          .get(tick % 3)
          .getNetwork()
          .sendRequest("n" + (tick + 1) % 3, ECHO_SERVICE, new byte[0], Duration.ofMinutes(1))
          .thenRun(
              () ->
                  MAX_ECHO_MILLIS.accumulateAndGet(
                      (System.nanoTime() - startNanos) / 1_000_000, Math::max));
      Thread.sleep(50);
    }
    System.out.printf(
        "%s: step_downs=%d leaders=%d n0_leaders=%d max_echo_ms=%d committed_kib=%d%n",
        name,
        STEP_DOWN_COUNT.getAndSet(0),
        REPLICAS.stream().filter(replica -> replica.leaderTerm > 0).count(),
        REPLICAS.stream().limit(GROUP_COUNT).filter(replica -> replica.leaderTerm > 0).count(),
        MAX_ECHO_MILLIS.getAndSet(0),
        COMMITTED_BYTES.getAndSet(0) >> 10);
  }
}
