import com.google.protobuf.ByteString;
import dev.surety.core.state.*;
import dev.surety.core.store.BaseStore;
import dev.surety.node.storage.*;
import dev.surety.protocol.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;

/**
 * One partition's leader without a network: the commands and reads of an event with one effect.
 * Arguments: DIRECTORY LAYOUT STREAM_COUNT EVENT_COUNT random|ascending. The layout "product" is the
 * RocksStore of the class path, "replicated" adds a follower, and the others are in LayoutStore. A
 * single stream gets only appends. Run it with the distribution's lib/* and a node's JVM options.
 */
public class ApplyBenchmark {
  static final int BATCH_SIZE = 50;
  static final int STAGE_LAG = 400;
  static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final SplittableRandom RANDOM = new SplittableRandom();
  static int streamCount;

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    String layout = arguments[1];
    streamCount = Integer.parseInt(arguments[2]);
    long eventCount = Long.parseLong(arguments[3]);
    boolean hasRandomIds = arguments[4].equals("random");
    var resources = new RocksResources(layout.equals("replicated") ? 44 << 20 : 22 << 20);
    BaseStore store =
        layout.equals("product") || layout.equals("replicated")
            ? new RocksStore(directory.resolve("leader"), resources, Throwable::printStackTrace)
            : new LayoutStore(directory.resolve("leader"), layout);
    var machine = new StateMachine(store, 1);
    Deque<FlushedChanges> flushes = new ArrayDeque<>();
    machine.setFlushListener(flushes::add);
    StateMachine follower =
        layout.equals("replicated")
            ? new StateMachine(new RocksStore(directory.resolve("follower"), resources, Throwable::printStackTrace), 2)
            : null;
    var configuration =
        ClusterConfiguration.newBuilder().setVersion(1).setClusterId(UUID.randomUUID().toString())
            .addProviders(ProviderDefinition.newBuilder().setName("instant").setVersion(1).setCallTimeoutMs(2000)
                .setContract(Contract.newBuilder().setKeyRetentionMs(86_400_000)))
            .addProcessors(ProcessorDefinition.newBuilder().setId("relay").addEventTypes("effect.requested"));
    long logIndex = 1;
    machine.applyBatch(logIndex, createBatch().addCommands(Command.newBuilder().setConfigure(configuration))
        .addCommands(Command.newBuilder().setSetRunningProcessors(SetRunningProcessors.newBuilder().addAllProcessors(configuration.getProcessorsList()))).build(), StateObserver.NONE);
    long warmUpCount = Math.min(eventCount / 3, 400_000) / BATCH_SIZE * BATCH_SIZE;
    Map<String, Long> start = Map.of();
    long installNs = 0;
    for (long first = 0; first < eventCount; first += BATCH_SIZE) {
      if (first == warmUpCount) {
        start = readCounters(installNs);
      }
      CommandBatch.Builder batch = createBatch();
      for (long index = first; index < first + BATCH_SIZE; index++) {
        addAppend(batch, index, hasRandomIds);
        if (streamCount > 1 && index >= STAGE_LAG) {
          addCommit(batch, machine.getState(), index - STAGE_LAG);
        }
        if (streamCount > 1 && index >= 2 * STAGE_LAG) {
          addEvidence(batch, machine.getState(), index - 2 * STAGE_LAG);
        }
      }
      CommandBatch built = batch.build();
      built.toByteArray();
      for (CommandResult result : machine.applyBatch(++logIndex, built, StateObserver.NONE)) {
        if (!(result instanceof CommandResult.Applied || result instanceof CommandResult.AttemptStarted)) {
          throw new IllegalStateException("Unexpected result " + result);
        }
      }
      for (FlushedChanges changes; (changes = flushes.poll()) != null; ) {
        if (follower != null) {
          installNs -= THREADS.getCurrentThreadCpuTime();
          follower.installChanges(changes.getChanges(), changes.getAppliedIndex());
          installNs += THREADS.getCurrentThreadCpuTime();
        }
        while (store instanceof RocksStore rocks && !rocks.hasCapacity(3 << 20)) {
          Thread.sleep(5);
        }
      }
    }
    var line = new StringBuilder(String.join(" ", List.of(arguments).subList(1, 5)));
    for (var counter : readCounters(installNs).entrySet()) {
      double value = (counter.getValue() - start.getOrDefault(counter.getKey(), 0L)) / 1e3;
      line.append(" %s=%.2f".formatted(counter.getKey(), value / (eventCount - warmUpCount)));
    }
    machine.flushChanges();
    Thread.sleep(2000);
    long recordCount = streamCount == 1 ? eventCount : (eventCount - 2 * STAGE_LAG) / streamCount * 3;
    for (long pageSize : new long[] {1, Math.min(100, recordCount)}) {
      long startNs = THREADS.getCurrentThreadCpuTime();
      for (int count = 0; count < 3000; count++) {
        long offset = RANDOM.nextLong(recordCount - pageSize + 1);
        machine.getState().getRecords(getKeys(RANDOM.nextInt(streamCount)), offset, offset + pageSize, Long.MAX_VALUE);
      }
      line.append(" read_%d_us=%.0f".formatted(pageSize, (THREADS.getCurrentThreadCpuTime() - startNs) / 3e6));
    }
    long storedBytes = Arrays.stream(directory.resolve("leader").toFile().listFiles()).mapToLong(java.io.File::length).sum();
    System.out.println(line + " stored_mb=" + storedBytes / 1_000_000);
    Runtime.getRuntime().halt(0);
  }

  static CommandBatch.Builder createBatch() {
    return CommandBatch.newBuilder().setFeatureVersion(1).setTimeMs(System.currentTimeMillis());
  }

  static StreamKeys getKeys(long index) {
    return new StreamKeys("bench-project-" + index % streamCount);
  }

  static void addAppend(CommandBatch.Builder batch, long index, boolean hasRandomId) {
    byte[] data = new byte[256];
    RANDOM.nextBytes(data);
    String id = HexFormat.of().toHexDigits(hasRandomId ? RANDOM.nextLong() : index);
    var event = Event.newBuilder().setId(id).setType("effect.requested").setData(ByteString.copyFrom(data));
    batch.addCommands(Command.newBuilder().setStream(getKeys(index).getStream()).setAppend(AppendRequest.newBuilder().addEvents(event)));
  }

  static void addCommit(CommandBatch.Builder batch, PartitionState state, long index) {
    StreamKeys keys = getKeys(index);
    long cursor = state.findCheckpoint(keys, "relay").getCursor();
    String id = state.getRecord(keys, cursor).getEvent().getId();
    var request = ObligationRequest.newBuilder().setProvider("instant").setTarget("t0")
        .setPayloadJson(ByteString.copyFromUtf8("{\"event_id\":\"" + id + "\",\"event_count\":" + cursor + "}"));
    var commit = Commit.newBuilder().setCondition(CheckpointCondition.newBuilder().setProcessorId("relay").setCursor(cursor)
            .setHandoverGeneration(state.getDeployment("relay").getHandoverGeneration()))
        .setNewCursor(cursor + 1)
        .addStateChanges(StateEntry.newBuilder().setKey("event_count").setValueJson(ByteString.copyFromUtf8("" + cursor)))
        .addOutputs(EventOutput.newBuilder().setSourceOffset(cursor).addObligations(request));
    batch.addCommands(Command.newBuilder().setStream(keys.getStream()).setCommit(commit));
    batch.addCommands(Command.newBuilder().setStream(keys.getStream()).setStartAttempt(
        StartAttempt.newBuilder().setProvider("instant").setTarget("t0").setSender(Sender.newBuilder().setNodeId("node-1").setBootId(-7).setTerm(1))));
  }

  static void addEvidence(CommandBatch.Builder batch, PartitionState state, long index) {
    StreamKeys keys = getKeys(index);
    long offset = index / streamCount * 3 + 1;
    state.getOpenObligation(keys, offset);
    state.getRecord(keys, offset);
    var evidence = Evidence.newBuilder().setKind(EvidenceKind.EVIDENCE_KIND_APPLIED).setAttemptNumber(1)
        .setResultJson(ByteString.copyFromUtf8("{\"id\":\"effect-" + index + "\"}"));
    batch.addCommands(Command.newBuilder().setStream(keys.getStream()).setRecordEvidence(RecordEvidence.newBuilder().setOffset(offset).setEvidence(evidence)));
  }

  /** Returns nanoseconds and bytes, under the names of their thousands. */
  static Map<String, Long> readCounters(long installNs) throws Exception {
    Map<String, Long> counters = new TreeMap<>();
    counters.put("apply_us", THREADS.getCurrentThreadCpuTime() - installNs - LayoutStore.writeNs);
    counters.put("install_us", installNs);
    counters.put("write_us", LayoutStore.writeNs);
    counters.put("allocated_kb", THREADS.getTotalThreadAllocatedBytes());
    counters.put("written_kb", Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]));
    var names = Map.of("store-", "write_us", "rocksdb:high", "flush_us", "rocksdb:low", "compact_us", "GC ", "gc_us", "G1 ", "gc_us");
    for (java.io.File task : new java.io.File("/proc/self/task").listFiles()) {
      String name = Files.readString(task.toPath().resolve("comm"));
      long cpuNs = Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]);
      names.forEach((prefix, counter) -> counters.merge(counter, name.startsWith(prefix) ? cpuNs : 0, Long::sum));
    }
    return counters;
  }
}
