import com.google.protobuf.ByteString;
import dev.surety.connectors.ConnectorRegistry;
import dev.surety.connectors.HttpProviderGateway;
import dev.surety.connectors.ProviderConfiguration;
import dev.surety.core.port.Clock;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationRequest;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Prints the event loop's CPU time and allocation per call, with 64 calls in flight to a loopback
 * server. Run: java -cp 'cli/target/surety/lib/*' GatewayCost.java
 */
public class GatewayCost implements Clock {
  private static final int CALL_COUNT = 200_000;
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private HttpProviderGateway gateway;
  private ProviderCall call;
  private int startedCount;
  private int finishedCount;

  void main() {
    Vertx serverVertx = Vertx.vertx();
    String reply = "{\"state\":\"applied\",\"now_ms\":1800000000000,\"result\":{\"id\":\"0123456789abcdef\"}}";
    int port =
        serverVertx.createHttpServer()
            .requestHandler(request -> request.body().onSuccess(body -> request.response().end(reply)))
            .listen(0, "127.0.0.1").await().actualPort();
    var registry = ConnectorRegistry.load(List.of());
    String yaml = "providers: {p: {connector: http, url: 'http://127.0.0.1:%d/effects', contract: {key_retention: 1h}}}";
    var request =
        ObligationRequest.newBuilder().setTarget("target")
            .setPayloadJson(ByteString.copyFromUtf8("{\"text\":\"" + "x".repeat(200) + "\"}"));
    call =
        new ProviderCall(
            CallKind.CALL_KIND_SEND, ProviderConfiguration.parse(yaml.formatted(port), registry).getFirst(),
            new ObligationId("stream", 0),
            ObligationRecorded.newBuilder().setIdempotencyKey("0".repeat(32)).setRequest(request).build(),
            0, "", "", OptionalLong.empty(), Long.MAX_VALUE, () -> true);
    Context context = Vertx.vertx().getOrCreateContext();
    gateway = new HttpProviderGateway(context, registry, this);
    for (int round = 0; round < 6; round++) {
      var result = new CompletableFuture<String>();
      context.runOnContext(_ -> startRound(result));
      System.out.println(result.join());
    }
    System.exit(0);
  }

  private void startRound(CompletableFuture<String> result) {
    long cpuNs = THREADS.getCurrentThreadCpuTime();
    long byteCount = THREADS.getCurrentThreadAllocatedBytes();
    startedCount = 0;
    finishedCount = 0;
    Runnable report =
        () ->
            result.complete(
                "%.1f us, %d bytes per call".formatted(
                    (THREADS.getCurrentThreadCpuTime() - cpuNs) / 1e3 / CALL_COUNT,
                    (THREADS.getCurrentThreadAllocatedBytes() - byteCount) / CALL_COUNT));
    for (int index = 0; index < 64; index++) {
      startCall(report);
    }
  }

  private void startCall(Runnable onRoundEnd) {
    startedCount++;
    gateway.startCall(
        call,
        evidence -> {
          if (evidence.getKind() != EvidenceKind.EVIDENCE_KIND_APPLIED) {
            System.err.println("expected APPLIED, actual " + evidence);
            System.exit(1);
          }
          if (++finishedCount == CALL_COUNT) {
            onRoundEnd.run();
          } else if (startedCount < CALL_COUNT) {
            startCall(onRoundEnd);
          }
        });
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
