import dev.surety.raft.*;
import java.io.*;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** One node of measure.py: 12 groups with an empty state machine, driven over standard input. */
public class BenchNode {
  static final int GROUP_COUNT = 12;
  static final List<Long> LATENCIES = Collections.synchronizedList(new ArrayList<>());
  static volatile byte[] closedLoopEntry;

  static class Group implements LogListener {
    final int number;
    volatile ReplicatedLog log;
    volatile long term;

    Group(int number) { this.number = number; }
    void proposeEntry(byte[] entry, long startNanos) { log.propose(term, entry, startNanos); }

    public void onCommitted(long index, ByteBuffer data, Object attachment) {
      if (attachment instanceof Long startNanos) {
        LATENCIES.add(System.nanoTime() - startNanos);
        byte[] entry = closedLoopEntry;
        if (entry != null) proposeEntry(entry, System.nanoTime());
      }
    }
    public void onLeaderStart(long newTerm) { term = newTerm; System.out.println("leader " + number); }
    public void onLeaderStop() { term = 0; }
    public CompletableFuture<Void> saveSnapshot(Path directory) { return CompletableFuture.completedFuture(null); }
    public void loadSnapshot(Path directory, long index) {}
    public void onFailure(Throwable cause) { cause.printStackTrace(); }
  }

  public static void main(String[] arguments) throws Exception {
    int basePort = Integer.parseInt(arguments[2]);
    Map<String, InetSocketAddress> peers = new HashMap<>();
    for (int i = 0; i < 3; i++) peers.put("n" + i, new InetSocketAddress("127.0.0.1", basePort + i));
    RaftNode node = RaftNode.open(RaftNodeOptions.of(arguments[0], Path.of(arguments[1]), peers.get(arguments[0]), peers, "secret"));
    List<Group> groups = IntStream.range(0, GROUP_COUNT).mapToObj(Group::new).toList();
    groups.parallelStream().forEach(group -> {
      try {
        group.log = node.openLog("g" + group.number, IntStream.range(0, 3).mapToObj(i -> "n" + (group.number + i) % 3).toList(), group);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
    var input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      String[] words = line.split(" ");
      if (words[0].equals("balance")) {
        groups.forEach(group -> group.log.transferLeadership("n" + group.number % 3));
      } else {
        runLoad(groups.stream().filter(group -> group.term > 0).toList(), words[0].equals("open"), Integer.parseInt(words[1]), Integer.parseInt(words[2]), Integer.parseInt(words[3]));
      }
    }
  }

  /** {@code amount} is entries a second in an open loop, and entries in flight a group otherwise. */
  static void runLoad(List<Group> groups, boolean isOpenLoop, int amount, int entryBytes, int seconds) throws Exception {
    var random = new Random();
    byte[] entry = new byte[entryBytes];
    random.nextBytes(entry);
    LATENCIES.clear();
    long dueNanos = System.nanoTime();
    long endNanos = dueNanos + seconds * 1_000_000_000L;
    if (isOpenLoop) {
      while ((dueNanos += (long) (random.nextExponential() * 1e9 / amount)) < endNanos) {
        while (dueNanos > System.nanoTime()) LockSupport.parkNanos(dueNanos - System.nanoTime());
        groups.get(random.nextInt(groups.size())).proposeEntry(entry, dueNanos);
      }
    } else {
      closedLoopEntry = entry;
      for (int i = 0; i < amount; i++) groups.forEach(group -> group.proposeEntry(entry, System.nanoTime()));
      Thread.sleep(seconds * 1000L);
      closedLoopEntry = null;
    }
    Thread.sleep(200);
    System.out.println("result " + String.join(" ", List.copyOf(LATENCIES).stream().map(nanos -> "" + nanos / 1000).toList()));
  }
}
