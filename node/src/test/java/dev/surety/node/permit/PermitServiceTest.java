package dev.surety.node.permit;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.Clock;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.Member;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rate;
import dev.surety.raft.PeerNetwork;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Three services on real threads and clocks, over an in-memory network. */
class PermitServiceTest {
  private static final Evidence APPLIED =
      Evidence.newBuilder().setKind(EvidenceKind.EVIDENCE_KIND_APPLIED).build();

  private final Map<String, PeerNetwork.Handler> handlers = new ConcurrentHashMap<>();
  private final List<PermitService> services = new ArrayList<>();
  private final ExecutorService partitionThreads = Executors.newFixedThreadPool(4);
  private final Semaphore finishedCalls = new Semaphore(0);
  private volatile String leaderId = "0";

  private final class Environment implements PeerNetwork, IssuerElection, Clock {
    private final String nodeId;

    Environment(String nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public void setAddress(String peerId, InetSocketAddress address) {}

    @Override
    public void removeAddress(String peerId) {}

    @Override
    public void registerHandler(int serviceId, Handler handler) {
      handlers.put(nodeId, handler);
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(
        String peerId, int serviceId, byte[] request, Duration timeout) {
      return handlers.get(peerId).handleRequest(nodeId, request);
    }

    @Override
    public boolean isReachable(String peerId) {
      return true;
    }

    @Override
    public String getLeaderId() {
      return leaderId;
    }

    @Override
    public long getLeaderTerm() {
      return nodeId.equals(leaderId) ? 1 : 0;
    }

    @Override
    public List<Member> getMembers() {
      return List.of(Member.newBuilder().setId(nodeId).build());
    }

    @Override
    public CompletableFuture<Boolean> recordLease(long term, int leaseMs) {
      return CompletableFuture.completedFuture(false);
    }

    @Override
    public CompletableFuture<Void> confirmLeadership() {
      return nodeId.equals(leaderId)
          ? CompletableFuture.completedFuture(null)
          : CompletableFuture.failedFuture(new IllegalStateException("not the leader"));
    }

    @Override
    public long getWallMs() {
      return System.currentTimeMillis();
    }

    @Override
    public long getMonotonicNs() {
      return System.nanoTime();
    }
  }

  @AfterEach
  void stopServices() {
    services.forEach(PermitService::close);
    partitionThreads.shutdownNow();
  }

  @Test
  void nodesShareOneBudgetAcrossAFailover() throws InterruptedException {
    Rate.Builder rate = Rate.newBuilder().setRequestCount(100).setPeriodMs(1000);
    List<PermitSource> sources = startServices(CallLimit.newBuilder().setRate(rate).build());
    List<Long> startsNs = new CopyOnWriteArrayList<>();
    for (int index = 0; index < 300; index++) {
      sources
          .get(index % 3)
          .enqueue(
              createRequest(index),
              permit -> {
                startsNs.add(System.nanoTime());
                makeCall(permit);
              });
    }
    assertThat(finishedCalls.tryAcquire(120, 60, SECONDS)).isTrue();
    leaderId = "1";
    assertThat(finishedCalls.tryAcquire(180, 60, SECONDS)).isTrue();

    // A lower bound on the duration, which a slow machine cannot break.
    List<Long> sortedNs = startsNs.stream().sorted().toList();
    assertThat(Duration.ofNanos(sortedNs.getLast() - sortedNs.getFirst()))
        .isGreaterThan(Duration.ofSeconds(2));
    assertThat(services.get(2).getStatus().getFirst().provider()).isEqualTo("p");
  }

  @Test
  void concurrentPartitionsLoseNoPermit() throws InterruptedException {
    PermitSource source = startServices(CallLimit.getDefaultInstance()).getFirst();
    for (int index = 0; index < 50_000; index++) {
      PermitRequest request = createRequest(index);
      partitionThreads.execute(
          () -> {
            Permit permit = source.tryAcquire(request);
            if (permit == null) {
              source.enqueue(request, this::makeCall);
            } else {
              partitionThreads.execute(() -> makeCall(permit));
            }
          });
    }

    assertThat(finishedCalls.tryAcquire(50_000, 60, SECONDS)).isTrue();
  }

  private List<PermitSource> startServices(CallLimit limit) {
    ClusterConfiguration configuration =
        ClusterConfiguration.newBuilder()
            .setVersion(1)
            .addProviders(ProviderDefinition.newBuilder().setName("p").setLimit(limit))
            .build();
    for (String nodeId : List.of("0", "1", "2")) {
      var environment = new Environment(nodeId);
      services.add(new PermitService(nodeId, environment, environment, environment));
    }
    services.forEach(service -> service.applyConfiguration(configuration));
    return services.stream().map(service -> service.createSource(partitionThreads)).toList();
  }

  private void makeCall(Permit permit) {
    permit.tryStart();
    permit.complete(APPLIED);
    finishedCalls.release();
  }

  private static PermitRequest createRequest(int index) {
    return new PermitRequest(
        "p", "", "s" + index, "t", PermitRequest.Purpose.SEND, Long.MAX_VALUE, 0, 1, 0);
  }
}
