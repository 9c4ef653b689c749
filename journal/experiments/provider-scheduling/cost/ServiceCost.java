import dev.surety.core.port.Clock;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.node.permit.IssuerElection;
import dev.surety.node.permit.PermitService;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.raft.PeerNetwork;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Measures the time per permit and the heap per ticket of a PermitService without an issuer. */
final class ServiceCost {
  private static final int COUNT = 1_000_000;

  public static void main(String[] arguments) {
    Clock clock =
        new Clock() {
          public long getWallMs() {
            return System.currentTimeMillis();
          }

          public long getMonotonicNs() {
            return System.nanoTime();
          }
        };
    var service =
        new PermitService("0", createStub(PeerNetwork.class), clock, createStub(IssuerElection.class));
    service.applyConfiguration(
        ClusterConfiguration.newBuilder()
            .addProviders(ProviderDefinition.newBuilder().setName("open"))
            .addProviders(ProviderDefinition.newBuilder().setName("paused").setPaused(true))
            .build());
    PermitSource source = service.createSource(Runnable::run);
    Evidence applied = Evidence.newBuilder().setKind(EvidenceKind.EVIDENCE_KIND_APPLIED).build();
    for (int threadCount : new int[] {1, 1, 1, 3, 3, 3}) {
      long startNs = System.nanoTime();
      IntStream.range(0, threadCount)
          .parallel()
          .forEach(
              thread -> {
                for (int index = 0; index < COUNT; index++) {
                  Permit permit = source.tryAcquire(createRequest("open", "s"));
                  permit.tryStart();
                  permit.complete(applied);
                }
              });
      System.out.printf(
          "%d threads: %d ns per permit%n",
          threadCount, (System.nanoTime() - startNs) / COUNT / threadCount);
    }
    for (int streamCount : new int[] {1, COUNT}) {
      List<String> streams = IntStream.range(0, streamCount).mapToObj(index -> "s" + index).toList();
      List<PermitSource.Ticket> tickets = new ArrayList<>(COUNT);
      long initialBytes = getUsedBytes();
      for (int index = 0; index < COUNT; index++) {
        tickets.add(source.enqueue(createRequest("paused", streams.get(index % streamCount)), permit -> {}));
      }
      long ticketBytes = (getUsedBytes() - initialBytes) / COUNT;
      long startNs = System.nanoTime();
      tickets.forEach(PermitSource.Ticket::cancel);
      System.out.printf(
          "%d streams: %d bytes per ticket, %d ns per cancel%n",
          streams.size(), ticketBytes, (System.nanoTime() - startNs) / COUNT);
    }
  }

  private static PermitRequest createRequest(String provider, String stream) {
    return new PermitRequest(provider, "", stream, "t", PermitRequest.Purpose.SEND, Long.MAX_VALUE, 0, 1);
  }

  private static <T> T createStub(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (proxy, method, values) -> null));
  }

  private static long getUsedBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
