package dev.surety.node.partition;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.partition.Partition;
import dev.surety.core.port.Clock;
import dev.surety.core.port.CredentialStatus;
import dev.surety.core.port.LanePriority;
import dev.surety.core.port.LocalProcess;
import dev.surety.core.port.PartitionPorts;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.port.ProviderGateway;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.query.Responses;
import dev.surety.node.FailureHandler;
import dev.surety.node.Messages;
import dev.surety.node.PartitionThread;
import dev.surety.node.PeerServices;
import dev.surety.node.ProcessLimits;
import dev.surety.node.Replica;
import dev.surety.node.RequestRouter;
import dev.surety.node.partition.EventLoops.Loop;
import dev.surety.node.permit.PermitService;
import dev.surety.node.routing.LocalLeaders;
import dev.surety.node.storage.RocksResources;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.FlushedChangesPart;
import dev.surety.protocol.HeapSizes;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.SenderProbe;
import dev.surety.protocol.SenderProbeReply;
import dev.surety.protocol.StreamHash;
import dev.surety.raft.PeerNetwork;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Every partition of the cluster as this node runs it, with or without a replica. Thread-safe. */
public final class LocalPartitions implements LocalLeaders {
  /** What every partition uses. */
  public record Dependencies(
      String nodeId,
      LocalProcess process,
      Clock clock,
      EventLoops loops,
      PeerNetwork network,
      PermitService permits,
      RocksResources storage,
      EvidenceFile evidenceFile,
      FailureHandler failures) {}

  private final Dependencies dependencies;

  /** Changes of more write buffers than this come from a leader with a larger heap. */
  private static final int MAX_RECEIVED_BUFFER_COUNT = 3;

  private final ChangeAssembler changeAssembler = new ChangeAssembler();
  private final PartitionMemory memory = new PartitionMemory(ProcessLimits.MEMORY);
  private final LanePriority lanePriority = new LanePriority();
  private final LongAdder openCallCount = new LongAdder();
  private volatile boolean stopping;
  private volatile List<PartitionRuntime> runtimes = List.of();

  public LocalPartitions(Dependencies dependencies) {
    this.dependencies = dependencies;
    dependencies.network().registerHandler(PeerServices.PROBE_SENDER, this::answerProbe);
    dependencies.network().registerHandler(PeerServices.INSTALL_CHANGES, this::receiveChanges);
  }

  /** Creates the partitions at the first call, and offers them the configuration. */
  public synchronized void applyMetadata(ClusterMetadata metadata, RequestRouter router) {
    dependencies.permits().applyConfiguration(metadata.getConfiguration());
    int replicaCount = estimateReplicaCount(metadata);
    memory.setReplicaCount(replicaCount);
    dependencies.storage().setMaxOpenFileCount(ProcessLimits.STORAGE_FILE_COUNT / replicaCount);
    List<PartitionRuntime> current = runtimes.isEmpty() ? createAll(metadata, router) : runtimes;
    for (PartitionRuntime runtime : current) {
      runtime.postTask(partition -> partition.offerConfiguration(metadata.getConfiguration()));
    }
    boolean created = runtimes.isEmpty();
    runtimes = current;
    if (created && !current.isEmpty()) {
      for (PartitionRequest request : dependencies.evidenceFile().listRequests()) {
        postTask(
            StreamHash.getPartition(request.getStream(), current.size()),
            partition -> partition.forwardEvidence(request));
      }
    }
  }

  @Override
  public int getCount() {
    return runtimes.size();
  }

  public Replica createReplica(int index, Path stateDirectory, Replica.Observer observer) {
    return new PartitionReplica(
        runtimes.get(index),
        stateDirectory,
        dependencies.storage(),
        memory,
        new ChangeSender(index, dependencies.nodeId(), dependencies.network()),
        lanePriority,
        observer);
  }

  @Override
  public boolean isLeading(int index) {
    return runtimes.get(index).isLeading();
  }

  public void stopStartingCalls() {
    stopping = true;
  }

  /** Returns how many requests to providers are in flight. */
  public long getOpenCallCount() {
    return openCallCount.sum();
  }

  @Override
  public void submitRequest(
      int index, PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    if (index < getCount()) {
      runtimes.get(index).submitRequest(request, onResponse);
    } else {
      onResponse.accept(Responses.NOT_LEADER);
    }
  }

  PartitionMemory getMemory() {
    return memory;
  }

  /** Completes once every partition has run {@code task}. */
  CompletableFuture<Void> postToAll(Consumer<Partition> task) {
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (PartitionRuntime runtime : runtimes) {
      var result = new CompletableFuture<Void>();
      results.add(result);
      runtime.postTask(
          partition -> {
            try {
              task.accept(partition);
            } finally {
              result.complete(null);
            }
          });
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new));
  }

  /** Ignores an index that no partition has, because it comes from a worker. */
  void postTask(int index, Consumer<Partition> task) {
    if (index >= 0 && index < getCount()) {
      runtimes.get(index).postTask(task);
    }
  }

  void postResults(WorkerLink worker, List<DeliveryResult> results) {
    Map<Integer, List<DeliveryResult>> resultsByPartition = new HashMap<>();
    for (DeliveryResult result : results) {
      if (result.getPartition() >= 0 && result.getPartition() < getCount()) {
        resultsByPartition
            .computeIfAbsent(result.getPartition(), _ -> new ArrayList<>())
            .add(result);
      }
    }
    resultsByPartition.forEach(
        (index, group) -> {
          long byteCount = 0;
          for (DeliveryResult result : group) {
            byteCount += HeapSizes.estimateBytes(result);
          }
          var reservation = new BudgetReservation("results");
          reservation.forceReserve(memory.commands, byteCount);
          postTask(
              index,
              partition -> {
                reservation.close(); // The batcher counts their commands.
                group.forEach(each -> partition.handleDeliveryResult(worker, each));
              });
        });
  }

  /** Returns at least the mean of all nodes, because a new node has no replica yet. */
  private int estimateReplicaCount(ClusterMetadata metadata) {
    List<String> nodeIds =
        metadata.getPartitionsList().stream()
            .flatMap(placement -> placement.getReplicaIdsList().stream())
            .toList();
    int meanCount = Math.ceilDiv(nodeIds.size(), Math.max(1, metadata.getMembersCount()));
    return Math.max(1, Math.max(meanCount, Collections.frequency(nodeIds, dependencies.nodeId())));
  }

  private List<PartitionRuntime> createAll(ClusterMetadata metadata, RequestRouter router) {
    List<Loop> loops = dependencies.loops().assignLoops(metadata, dependencies.nodeId());
    return IntStream.range(0, loops.size())
        .mapToObj(index -> createRuntime(index, loops.get(index), router))
        .toList();
  }

  private PartitionRuntime createRuntime(int index, Loop loop, RequestRouter router) {
    return new PartitionRuntime(
        index,
        loop.context(),
        dependencies.clock(),
        PartitionSettings.DEFAULT.withMemory(memory),
        thread ->
            new PartitionPorts(
                dependencies.nodeId(),
                dependencies.process(),
                dependencies.clock(),
                new SplittableRandom(),
                new StoppablePermits(dependencies.permits().createSource(thread), () -> stopping),
                bindProviders(loop.providers(), thread),
                new SenderMessages(
                    index, thread, dependencies.network(), router, dependencies.evidenceFile()),
                dependencies.loops().spans()),
        dependencies.permits()::applyConfiguration,
        dependencies.failures());
  }

  private ProviderGateway bindProviders(ProviderGateway providers, PartitionThread thread) {
    return new ProviderGateway() {
      @Override
      public long getCredentialFingerprint(ProviderDefinition provider, String account) {
        return providers.getCredentialFingerprint(provider, account);
      }

      @Override
      public boolean hasSecrets(ProviderDefinition provider, String account, long fingerprint) {
        return providers.hasSecrets(provider, account, fingerprint);
      }

      @Override
      public List<Long> listSecretDigests(ProviderDefinition provider, String account) {
        return providers.listSecretDigests(provider, account);
      }

      @Override
      public String findRepinConflict(
          ProviderDefinition pinned, ProviderDefinition current, ProviderCall send) {
        return providers.findRepinConflict(pinned, current, send);
      }

      @Override
      public ProviderDefinition addLocalDeclarations(ProviderDefinition provider) {
        return providers.addLocalDeclarations(provider);
      }

      @Override
      public CredentialStatus getCredentialStatus(ProviderDefinition provider, String account) {
        return providers.getCredentialStatus(provider, account);
      }

      @Override
      public void resolveCredentials(ProviderDefinition provider, String account, Runnable onDone) {
        providers.resolveCredentials(provider, account, () -> thread.execute(onDone));
      }

      @Override
      public long getDequeuedCallCount() {
        return providers.getDequeuedCallCount();
      }

      @Override
      public void startCall(ProviderCall call, Consumer<Evidence> onEvidence) {
        openCallCount.increment();
        providers.startCall(
            call,
            evidence ->
                // Behind the results of workers, the call would hold its permit for much longer.
                thread.executeFirst(
                    () -> {
                      try {
                        onEvidence.accept(evidence);
                      } finally {
                        openCallCount.decrement();
                      }
                    }));
      }
    };
  }

  /** Replies from the partition's thread, so that a leader has one large message queued there. */
  private CompletableFuture<byte[]> receiveChanges(String senderId, byte[] request) {
    FlushedChangesPart part = ChangeAssembler.parsePart(request);
    boolean fits = part.getMessageSize() <= MAX_RECEIVED_BUFFER_COUNT * memory.getBufferBytes();
    FlushedChanges changes = fits ? changeAssembler.addPart(part) : null;
    if (changes == null || part.getPartition() < 0 || part.getPartition() >= getCount()) {
      return CompletableFuture.completedFuture(new byte[0]);
    }
    return runtimes.get(part.getPartition()).addChanges(changes).handle((_, _) -> new byte[0]);
  }

  private CompletableFuture<byte[]> answerProbe(String senderId, byte[] request) {
    SenderProbe probe = Messages.parseMessage(SenderProbe.parser(), request);
    CompletableFuture<Boolean> stopped =
        probe.getPartition() < getCount()
            ? runtimes
                .get(probe.getPartition())
                .callTask(each -> each.hasStopped(probe.getSender()))
            : CompletableFuture.completedFuture(
                dependencies.process().hasExited().test(probe.getSender()));
    return stopped.thenApply(
        answer -> SenderProbeReply.newBuilder().setStopped(answer).build().toByteArray());
  }
}
