package dev.surety.archive;

import static dev.surety.archive.ArchiveChecker.check;

import com.google.protobuf.ByteString;
import dev.surety.archive.ArchiveException.Reason;
import dev.surety.archive.proto.Cut;
import dev.surety.archive.proto.History;
import dev.surety.archive.proto.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Nodes upload, lead groups and take bases, while others delete, verify and restore. Old processes
 * and old clusters run until they are fenced. Everything but the writer's thread is production
 * code.
 */
public final class ArchiveSimulation {
  private static final List<Integer> GROUPS = List.of(-1, 0);
  private static final int DURATION_MS = 12_000;

  private interface Operation<T> {
    T run() throws IOException;
  }

  private record NodeId(long historyNumber, String name) {}

  /** How often each event happened, which shows that a seed exercises it. */
  final Map<String, Integer> eventCounts = new TreeMap<>();

  final MemoryStore store = new MemoryStore();
  private final Random random;
  private final Scheduler scheduler;
  private final InstantSource clock;
  private final ArchiveChecker checker;
  private final Path directory;
  private final Map<NodeId, Long> firstUnfencedRuns = new HashMap<>();
  private long nextId;

  ArchiveSimulation(long seed, Path directory) {
    this.random = new Random(new Random(seed).nextLong());
    this.scheduler = new Scheduler(random);
    this.clock = () -> Instant.ofEpochMilli(scheduler.getTimeMs());
    this.checker = new ArchiveChecker(store, clock);
    this.directory = directory;
  }

  /** Returns a description of the first violation in a range of seeds, or null. */
  public static String findViolation(int firstSeed, int seedCount, Path directory)
      throws IOException {
    for (int seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      Throwable violation = new ArchiveSimulation(seed, directory).runSimulation();
      if (violation != null) {
        return "seed " + seed + ": " + violation;
      }
    }
    return null;
  }

  /** Returns the first violation, or null. */
  Throwable runSimulation() throws IOException {
    History first =
        new Archive(new ArchiveContext(store, clock, this::createId, 1))
            .startHistory("cluster", GROUPS, "start");
    startCluster(checker.getCluster(first.getNumber()));
    scheduler.startTask(this::runOperator);
    scheduler.startTask(this::runVerifier);
    scheduler.startTask(
        () -> {
          while (true) {
            scheduler.sleep(300);
            checker.checkArchive();
          }
        });
    return scheduler.runUntil(DURATION_MS);
  }

  private String createId() {
    return "id" + nextId++;
  }

  private ArchiveContext createContext(int pausePercent) {
    return new ArchiveContext(
        new SimulatedStore(store, scheduler, random, pausePercent), clock, this::createId, 1);
  }

  /** Most tasks are fast, so that they can do much during another's pause. */
  private Archive openArchive() {
    return new Archive(createContext(random.nextInt(3) == 0 ? 1 + random.nextInt(2) : 0));
  }

  private void countEvent(String name) {
    eventCounts.merge(name, 1, Integer::sum);
  }

  private static <T> T retryOperation(Operation<T> operation) throws ArchiveException {
    while (true) {
      try {
        return operation.run();
      } catch (ArchiveException e) {
        throw e;
      } catch (IOException e) {
        // Any other failure is injected. This store omits no object from a listing.
        if (String.valueOf(e.getMessage()).contains("lacks its fence")) {
          throw new AssertionError("the fence is incomplete", e);
        }
      }
    }
  }

  /** Starts a task that may be fenced or refused, but finds damage only in an expired history. */
  private void startTask(long historyNumber, Scheduler.Body body) {
    scheduler.startTask(
        () -> {
          try {
            body.run();
          } catch (ArchiveException e) {
            countEvent(e.getReason().name());
            if (e.getReason() == Reason.DAMAGED && !checker.isExpired(historyNumber)) {
              throw e;
            }
          }
        });
  }

  private void startCluster(ModelCluster cluster) {
    for (int i = 0; i < 2; i++) {
      startNode(cluster, "node" + i);
      startTask(cluster.history.getNumber(), () -> runCleaner(cluster));
    }
  }

  private void startNode(ModelCluster cluster, String name) {
    startTask(cluster.history.getNumber(), () -> new Node(cluster, name).runNode());
  }

  private void runCleaner(ModelCluster cluster) throws IOException {
    while (checker.getNewestNumber() <= cluster.history.getNumber() + 1) {
      scheduler.sleep(random.nextInt(400));
      Instant earliestTime = clock.instant().minusMillis(random.nextInt(600));
      if (retryOperation(() -> openArchive().deleteExpired(cluster.history, earliestTime)) > 0) {
        countEvent(cluster.history.getNumber() == 1 ? "deletion" : "deletion after a restore");
      }
    }
  }

  private void runVerifier() throws IOException {
    while (true) {
      scheduler.sleep(random.nextInt(2000));
      startTask(
          checker.getNewestNumber(),
          () -> {
            retryOperation(() -> openArchive().verifyRestore(null));
            countEvent("verification");
          });
    }
  }

  private void runOperator() throws IOException {
    while (true) {
      scheduler.sleep(random.nextInt(1200));
      long number = checker.getNewestNumber();
      if (random.nextInt(4) > 0) {
        countEvent("restart");
        startNode(checker.getCluster(number), "node" + random.nextInt(3));
        continue;
      }
      String requestId = createId();
      Instant until =
          random.nextInt(3) == 0 ? clock.instant().minusMillis(random.nextInt(1500)) : null;
      while (until != null
          && number > 1
          && checker.getCluster(number).history.getCreationTimeMs() > until.toEpochMilli()) {
        number--;
      }
      for (int i = random.nextInt(3); i >= 0; i--) {
        startTask(number, () -> runRestore(requestId, until));
      }
    }
  }

  private void runRestore(String requestId, Instant until) throws IOException {
    scheduler.sleep(random.nextInt(4) == 0 ? random.nextInt(3000) : 0);
    History history =
        retryOperation(() -> openArchive().restoreHistory(requestId, until, ByteString.EMPTY));
    ModelCluster cluster = checker.getCluster(history.getNumber());
    check(history.equals(cluster.history), "two nodes have different histories for one number");
    check(history.getRequestId().equals(requestId), "request %s got another's history", requestId);
    checker.checkArchive();
    if (eventCounts.putIfAbsent("history " + history.getNumber(), 1) == null) {
      countEvent(until == null ? "restore" : "restore to a time");
      startCluster(cluster);
    }
  }

  /** One process. Several may believe that they lead a group, as deposed leaders do. */
  private final class Node {
    private final ModelCluster cluster;
    private final NodeId id;
    private final UploadQueue queue;
    private final Map<Integer, Long> nextIndexes = new TreeMap<>();

    Node(ModelCluster cluster, String name) {
      this.cluster = cluster;
      this.id = new NodeId(cluster.history.getNumber(), name);
      this.queue = new UploadQueue(cluster.history.getCutsMap(), 400, 1500);
    }

    void runNode() throws IOException {
      Run run = retryOperation(() -> openArchive().joinHistory(cluster.history, id.name()));
      startTask(id.historyNumber(), () -> fenceEarlierRuns(run));
      Archive archive = new Archive(createContext(0));
      ArchiveContext context = createContext(random.nextInt(4) == 0 ? 1 : 0);
      while (true) {
        scheduler.sleep(random.nextInt(120));
        int group = GROUPS.get(random.nextInt(GROUPS.size()));
        switch (random.nextInt(12)) {
          case 0, 1 -> startLeading(archive, group);
          case 2 -> nextIndexes.remove(group);
          case 3, 4 -> startBase(group, random.nextInt(15));
          default -> {}
        }
        nextIndexes.replaceAll(this::offerEntries);
        uploadObject(context, run);
      }
    }

    private void fenceEarlierRuns(Run run) throws IOException {
      retryOperation(
          () -> {
            openArchive().fenceEarlierRuns(cluster.history, run);
            return run;
          });
      firstUnfencedRuns.merge(id, run.getNumber(), Math::max);
    }

    private void startLeading(Archive archive, int group) throws IOException {
      long reportedIndex = cluster.getReportedIndex(group, Long.MAX_VALUE);
      Map<Integer, Cut> cuts = retryOperation(() -> archive.readCuts(cluster.history));
      long index = cuts.getOrDefault(group, Cut.getDefaultInstance()).getIndex();
      check(
          index >= reportedIndex || checker.isExpired(id.historyNumber()),
          "readCuts: expected at least %d, actual %d",
          reportedIndex,
          index);
      queue.markArchived(group, index);
      if (index == 0 || random.nextInt(5) == 0) {
        countEvent("leader without the log");
        cluster.commitEntries(group, 3, scheduler.getTimeMs());
        nextIndexes.put(group, cluster.getCommittedIndex(group) + 1);
        startBase(group, 0);
      } else {
        nextIndexes.put(
            group, Math.max(cluster.getStartIndex(group), index - random.nextInt(4)) + 1);
      }
    }

    private long offerEntries(int group, long nextIndex) {
      cluster.commitEntries(group, random.nextInt(3), scheduler.getTimeMs());
      long lastIndex = cluster.getCommittedIndex(group);
      return nextIndex <= lastIndex
              && queue.offerBatch(group, cluster.createBatch(group, nextIndex, lastIndex))
          ? lastIndex + 1
          : nextIndex;
    }

    private void startBase(int group, int lag) {
      long index =
          Math.max(cluster.getStartIndex(group) + 1, cluster.getCommittedIndex(group) - lag);
      startTask(
          id.historyNumber(),
          () -> {
            Path snapshot = cluster.writeSnapshot(group, index, 30 + random.nextInt(2), directory);
            try {
              retryOperation(
                  () ->
                      openArchive()
                          .uploadBase(
                              cluster.history, group, index, snapshot, ByteString.EMPTY, true));
              queue.markArchived(group, index);
            } finally {
              deleteSnapshot(snapshot);
            }
          });
    }

    private void uploadObject(ArchiveContext context, Run run) throws IOException {
      boolean isFenced =
          checker.getNewestNumber() > id.historyNumber()
              || run.getNumber() < firstUnfencedRuns.getOrDefault(id, 0L);
      PendingUpload pending = PendingUpload.takeUpload(context, run, queue, 0);
      try {
        cluster.uploads.add(retryOperation(pending::sendObject));
      } catch (ArchiveException e) {
        check(hasFence(run), "%s is fenced without cause", pending.key());
        throw e;
      }
      check(!isFenced, "%s started after the fence, and has completed", pending.key());
    }

    /** Returns whether a restore or a later run of this node has begun. */
    private boolean hasFence(Run run) throws IOException {
      var stored =
          new StoredHistory(new ArchiveContext(store, clock, () -> "", 1), cluster.history);
      for (long later = run.getNumber() + 1; later <= stored.countRuns(); later++) {
        if (stored.readRun(later).getNodeId().equals(id.name())) {
          return true;
        }
      }
      return stored.getRunList().findEnd(1).isTerminated() || stored.readRetention().isTerminated();
    }
  }

  private static void deleteSnapshot(Path snapshot) throws IOException {
    try (Stream<Path> files = Files.list(snapshot)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(snapshot);
  }
}
