import module java.base;

import dev.surety.raft.RaftNodeOptions;

/** One node of measure.py: 12 groups with an empty state machine, driven over standard input. */
final class BenchNode {
  interface Engine {
    /** Calls {@link #recordCommit} once the entry has committed. */
    void proposeEntry(int group, byte[] data, long startNs);

    void transferLeadership(int group, String nodeId);
  }

  static final int GROUP_COUNT = 12;

  private static final Queue<Long> LATENCIES_NS = new ConcurrentLinkedQueue<>();
  private static final Set<Integer> LED_GROUPS = ConcurrentHashMap.newKeySet();
  private static final LongAdder PROPOSAL_COUNT = new LongAdder();
  private static volatile byte[] closedLoopEntry;
  private static volatile Engine engine;

  static RaftNodeOptions createOptions(String[] arguments) {
    int basePort = Integer.parseInt(arguments[2]);
    Map<String, InetSocketAddress> peers = new HashMap<>();
    for (int index = 0; index < 3; index++) {
      peers.put("n" + index, new InetSocketAddress("127.0.0.1", basePort + index));
    }
    String nodeId = arguments[0];
    return RaftNodeOptions.of(nodeId, Path.of(arguments[1]), peers.get(nodeId), peers, "secret");
  }

  static List<String> listVoters(int group) {
    return IntStream.range(0, 3).mapToObj(index -> "n" + (group + index) % 3).toList();
  }

  static void setLeading(int group, boolean leading) {
    if (!leading) {
      LED_GROUPS.remove(group);
    } else if (LED_GROUPS.add(group)) {
      System.out.println("leader " + group);
    }
  }

  static void recordCommit(int group, long startNs) {
    LATENCIES_NS.add(System.nanoTime() - startNs);
    byte[] entry = closedLoopEntry;
    if (entry != null) {
      proposeEntry(group, entry, System.nanoTime());
    }
  }

  static void exitOnFailure(Throwable failure) {
    if (failure != null) {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
  }

  static void runCommands(Engine newEngine) throws Exception {
    engine = newEngine;
    for (String line; (line = IO.readln()) != null; ) {
      String[] words = line.split(" ");
      if (words[0].equals("balance")) {
        LED_GROUPS.forEach(group -> engine.transferLeadership(group, "n" + group % 3));
      } else {
        int[] values = Arrays.stream(words).skip(1).mapToInt(Integer::parseInt).toArray();
        runLoad(words[0].equals("open"), values[0], values[1], values[2]);
      }
    }
    Runtime.getRuntime().halt(0);
  }

  private static void proposeEntry(int group, byte[] entry, long startNs) {
    PROPOSAL_COUNT.increment();
    engine.proposeEntry(group, entry, startNs);
  }

  /** {@code amount} is entries a second in an open loop, and entries in flight a group otherwise. */
  private static void runLoad(boolean isOpenLoop, int amount, int entryBytes, int seconds)
      throws InterruptedException {
    List<Integer> groups = List.copyOf(LED_GROUPS);
    var random = new Random();
    byte[] entry = new byte[entryBytes];
    random.nextBytes(entry);
    long dueNs = System.nanoTime();
    long endNs = dueNs + seconds * 1_000_000_000L;
    if (isOpenLoop) {
      while ((dueNs += (long) (random.nextExponential() * 1e9 / amount)) < endNs) {
        while (dueNs > System.nanoTime()) {
          LockSupport.parkNanos(dueNs - System.nanoTime());
        }
        proposeEntry(groups.get(random.nextInt(groups.size())), entry, dueNs);
      }
    } else {
      closedLoopEntry = entry;
      for (int count = 0; count < amount; count++) {
        groups.forEach(group -> proposeEntry(group, entry, System.nanoTime()));
      }
      Thread.sleep(seconds * 1000L);
      closedLoopEntry = null;
    }
    Thread.sleep(300);
    // The driver reads the CPU time between this line and its answer.
    IO.println("result");
    IO.readln();
    var line = new StringBuilder("result " + PROPOSAL_COUNT.sumThenReset());
    for (Long latencyNs; (latencyNs = LATENCIES_NS.poll()) != null; ) {
      line.append(' ').append(latencyNs / 1000);
    }
    IO.println(line);
  }
}
