package dev.surety.connectors;

import com.google.protobuf.ByteString;
import dev.surety.core.port.Clock;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.ProviderDefinition;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A gateway on its own event loop, and a scripted provider. The fields describe the next call. Only
 * the test advances the monotonic clock, but the timer of call_timeout runs in real time.
 */
final class GatewayFixture implements Clock, AutoCloseable {
  static final String KEY = "0123456789abcdef0123456789abcdef";

  final ScriptedServer server = new ScriptedServer();
  final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(2));
  final ObligationRequest.Builder request =
      ObligationRequest.newBuilder()
          .setTarget("t")
          .setPayloadJson(ByteString.copyFromUtf8("{\"a\":1}"));
  final ObligationRecorded.Builder obligation =
      ObligationRecorded.newBuilder().setIdempotencyKey(KEY);
  String stream = "s";
  String handle = "";
  String pageCursor = "";
  Optional<ProviderCall.SendAges> sendAges = Optional.empty();
  OptionalLong notAfterMs = OptionalLong.empty();
  long leaseNs = TimeUnit.MINUTES.toNanos(1);
  BooleanSupplier tryStartPermit = () -> true;
  Runnable afterStart = () -> {};
  ProviderDefinition provider;
  long credentialFingerprint;
  boolean checksPayloadFields = true;
  boolean checksNestedFields = true;
  List<Long> secretDigests = List.of();
  boolean hasUnknownToken;
  volatile long monotonicNs;

  private final ConnectorRegistry registry;
  private final Context context = vertx.getOrCreateContext();
  private final HttpProviderGateway gateway;
  private final AtomicInteger callbackErrorCount = new AtomicInteger();

  GatewayFixture(ConnectorRegistry registry) throws IOException {
    this(registry, KillTimer.NONE);
  }

  GatewayFixture(ConnectorRegistry registry, KillTimer killTimer) throws IOException {
    this(registry, killTimer, List.of());
  }

  GatewayFixture(
      ConnectorRegistry registry, KillTimer killTimer, List<ProviderDefinition> localProviders)
      throws IOException {
    this(
        registry, killTimer, localProviders, ProviderBudgets.of(Long.MAX_VALUE, Integer.MAX_VALUE));
  }

  GatewayFixture(
      ConnectorRegistry registry,
      KillTimer killTimer,
      List<ProviderDefinition> localProviders,
      ProviderBudgets budgets)
      throws IOException {
    this.registry = registry;
    gateway = new HttpProviderGateway(context, registry, this, budgets, killTimer, localProviders);
  }

  /** Configures the provider from the entries of a YAML flow mapping. $URL is the server's. */
  void configure(String entries) {
    String yaml = "providers: {p: {" + entries.replace("$URL", server.getUrl()) + "}}";
    provider = ProviderConfiguration.parse(yaml, registry).getFirst();
  }

  void setPayload(String json) {
    request.setPayloadJson(ByteString.copyFromUtf8(json));
  }

  /** Takes effect after the previous call has released its connection. */
  void advanceClock(long durationNs) {
    long nextNs = monotonicNs + durationNs;
    context.runOnContext(ignored -> monotonicNs = nextNs);
  }

  private ProviderCall createCall(CallKind kind) {
    return new ProviderCall(
        kind,
        provider,
        credentialFingerprint,
        new ObligationId(stream, 0),
        obligation.setRequest(request).build(),
        getWallMs(),
        handle,
        pageCursor,
        notAfterMs,
        sendAges,
        checksPayloadFields,
        checksNestedFields,
        secretDigests,
        hasUnknownToken,
        getMonotonicNs() + leaseNs,
        tryStartPermit);
  }

  String findRepinConflict(ProviderDefinition pinned) {
    return callOnEventLoop(
        () -> gateway.findRepinConflict(pinned, provider, createCall(CallKind.CALL_KIND_SEND)));
  }

  List<Long> listSecretDigests() {
    return callOnEventLoop(() -> gateway.listSecretDigests(provider, request.getAccount()));
  }

  private <T> T callOnEventLoop(Supplier<T> function) {
    var result = new CompletableFuture<T>();
    context.runOnContext(ignored -> result.complete(function.get()));
    return result.join();
  }

  CompletableFuture<Evidence> startCall(CallKind kind) {
    ProviderCall call = createCall(kind);
    var result = new CompletableFuture<Evidence>();
    context.runOnContext(
        ignored -> {
          Thread thread = Thread.currentThread();
          boolean[] returned = {false};
          gateway.startCall(
              call,
              evidence -> {
                boolean asPromised = returned[0] && thread.equals(Thread.currentThread());
                if (!result.complete(evidence) || !asPromised) {
                  callbackErrorCount.incrementAndGet();
                }
              });
          returned[0] = true;
          afterStart.run();
        });
    return result.orTimeout(60, TimeUnit.SECONDS);
  }

  long readCredentialFingerprint() {
    var result = new CompletableFuture<Long>();
    context.runOnContext(
        ignored ->
            result.complete(gateway.getCredentialFingerprint(provider, request.getAccount())));
    return result.join();
  }

  boolean hasPinnedSecrets() {
    var result = new CompletableFuture<Boolean>();
    context.runOnContext(
        ignored ->
            result.complete(
                gateway.hasSecrets(provider, request.getAccount(), credentialFingerprint)));
    return result.join();
  }

  /** Waits for one request to the resolver, if the token is missing, and returns its error. */
  String resolveCredentials() {
    var done = new CompletableFuture<Void>();
    gateway.resolveCredentials(provider, request.getAccount(), () -> done.complete(null));
    done.orTimeout(60, TimeUnit.SECONDS).join();
    return gateway.getCredentialStatus(provider, request.getAccount()).error();
  }

  boolean hasCredentials() {
    return gateway.getCredentialStatus(provider, request.getAccount()).isUsable();
  }

  Evidence runCall(CallKind kind) {
    return startCall(kind).join();
  }

  Evidence runCall(CallKind kind, int status, String body, String... headerLines) {
    server.addResponse(status, body, headerLines);
    return runCall(kind);
  }

  ScriptedServer.Request getLastRequest() {
    return server.requests.getLast();
  }

  static String getKindName(Evidence evidence) {
    return evidence.getInconclusive()
        ? "INCONCLUSIVE"
        : evidence.getKind().name().replace("EVIDENCE_KIND_", "");
  }

  @Override
  public long getWallMs() {
    return System.currentTimeMillis();
  }

  @Override
  public long getMonotonicNs() {
    return monotonicNs;
  }

  @Override
  public void close() throws IOException {
    gateway.close().await();
    vertx.close().await();
    server.close();
    if (callbackErrorCount.get() > 0) {
      throw new AssertionError("a callback ran twice, within startCall, or on another thread");
    }
  }
}
