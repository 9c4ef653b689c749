package dev.surety.connectors;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_INVALID;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_REFUSED;
import static dev.surety.protocol.RefusalScope.REFUSAL_SCOPE_ACCOUNT;
import static dev.surety.protocol.RefusalScope.REFUSAL_SCOPE_CALL;
import static dev.surety.protocol.RefusalScope.REFUSAL_SCOPE_TARGET;

import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.core.effect.Resolvers;
import dev.surety.core.port.Clock;
import dev.surety.core.port.CredentialStatus;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.InvalidObligationException;
import dev.surety.sdk.connector.InvalidSettingException;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.internal.ContextInternal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the provider calls of one event loop, over HTTP/1.1. Except for {@link #close}, methods are
 * called on that event loop, and so are the callbacks.
 */
public final class HttpProviderGateway implements ProviderGateway {
  /** Also how long a rotated secret can take to be used. */
  private static final long EVICTION_INTERVAL_MS = 1_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpProviderGateway.class);
  private static final Duration CLEANUP_WARNING_INTERVAL = Duration.ofMinutes(1);

  private final ContextInternal context;
  private final EndpointCache endpoints;
  private final ResolvedTokens resolvedTokens;
  private final LocalDeclarations localDeclarations;
  private final Clock clock;
  private final ProviderBudgets budgets;
  private final KillDeadlines killDeadlines;
  private final ProviderDialer dialer;
  private final long evictionTimerId;
  private final Map<Endpoint.Origin, ConnectionPool> pools = new HashMap<>();
  private long dequeuedCallCount;
  private long nextCleanupWarningNs = Long.MIN_VALUE;

  public HttpProviderGateway(Context context, ConnectorRegistry registry, Clock clock) {
    this(
        context,
        registry,
        clock,
        ProviderBudgets.of(Long.MAX_VALUE, Integer.MAX_VALUE),
        KillTimer.NONE,
        List.of());
  }

  /** {@code localProviders} are those of this node's configuration file. */
  public HttpProviderGateway(
      Context context,
      ConnectorRegistry registry,
      Clock clock,
      ProviderBudgets budgets,
      KillTimer killTimer,
      List<ProviderDefinition> localProviders) {
    this.budgets = budgets;
    this.context = (ContextInternal) context;
    endpoints = new EndpointCache(registry);
    resolvedTokens = new ResolvedTokens(budgets.tokens, this.context.nettyEventLoop(), clock);
    localDeclarations = new LocalDeclarations(localProviders);
    this.clock = clock;
    killDeadlines = new KillDeadlines(killTimer, clock);
    dialer = new ProviderDialer(this.context);
    evictionTimerId = this.context.setPeriodic(EVICTION_INTERVAL_MS, id -> evictCachedEntries());
  }

  @Override
  public void startCall(ProviderCall call, Consumer<Evidence> onEvidence) {
    if (!context.nettyEventLoop().inEventLoop()) {
      throw new IllegalStateException(
          "startCall: expected the gateway's event loop, actual " + Thread.currentThread());
    }
    Consumer<Evidence> report =
        call.kind() == CallKind.CALL_KIND_CLEANUP
            ? onEvidence.andThen(evidence -> logCleanupFailure(call, evidence))
            : onEvidence;
    long startNs = clock.getMonotonicNs();
    String account = call.obligation().getRequest().getAccount();
    if (isUnresolvable(call.provider(), account)) {
      var error =
          new InvalidObligationException(
              "account: expected a name that is valid in the resolver's URL, actual \"%s\""
                  .formatted(account));
      context.runOnContext(ignored -> report.accept(createRefusal(call, error, Redactor.NONE)));
    } else if (Resolvers.usesResolver(call.provider(), account)) {
      resolvedTokens.obtainToken(
          call, token -> startExchange(call, token, startNs, report), report);
    } else {
      startExchange(call, null, startNs, report);
    }
  }

  @Override
  public long getDequeuedCallCount() {
    return dequeuedCallCount;
  }

  @Override
  public CredentialStatus getCredentialStatus(ProviderDefinition provider, String account) {
    return Resolvers.usesResolver(provider, account) && !isUnresolvable(provider, account)
        ? budgets.tokens.getStatus(ResolverSettings.of(provider), account, clock)
        : CredentialStatus.USABLE;
  }

  @Override
  public void resolveCredentials(ProviderDefinition provider, String account, Runnable onDone) {
    resolvedTokens.resolveToken(provider, account, onDone);
  }

  /** A URL's path cannot have the segments "." and "..", even if they are percent-encoded. */
  private static boolean isUnresolvable(ProviderDefinition provider, String account) {
    return (account.equals(".") || account.equals(".."))
        && Resolvers.usesResolver(provider, account);
  }

  /** A settled obligation stores no evidence, so only the log shows this failure. */
  private void logCleanupFailure(ProviderCall call, Evidence evidence) {
    long nowNs = clock.getMonotonicNs();
    if (evidence.getKind() != EvidenceKind.EVIDENCE_KIND_APPLIED && nowNs >= nextCleanupWarningNs) {
      nextCleanupWarningNs = nowNs + CLEANUP_WARNING_INTERVAL.toNanos();
      LOGGER.warn(
          "A cleanup call to provider {} failed and will be repeated: {}",
          call.provider().getName(),
          evidence.getMessage());
    }
  }

  private void startExchange(
      ProviderCall call,
      TokenCache.@Nullable Token token,
      long startNs,
      Consumer<Evidence> onEvidence) {
    String account = call.obligation().getRequest().getAccount();
    Endpoint endpoint = null;
    Exchange exchange;
    try {
      endpoint =
          endpoints.getEndpoint(
              requireDeclarations(call.provider(), account),
              account,
              token,
              call.credentialFingerprint());
      exchange = Objects.requireNonNull(buildExchange(call, endpoint), "exchange");
    } catch (Throwable e) { // A connector's libraries can throw any Error.
      Evidence refusal =
          createRefusal(call, e, endpoint == null ? Redactor.NONE : endpoint.redactor());
      context.runOnContext(ignored -> onEvidence.accept(refusal));
      return;
    }
    ConnectionPool pool = pools.get(endpoint.origin());
    if (pool == null) {
      pool =
          new ConnectionPool(dialer, clock, endpoint.origin(), budgets, () -> dequeuedCallCount++);
      pools.put(endpoint.origin(), pool);
    }
    new ActiveCall(
            context.nettyEventLoop(),
            clock,
            pool,
            killDeadlines,
            call,
            endpoint,
            token == null ? exchange : resolvedTokens.watchExchange(exchange, token),
            startNs,
            onEvidence)
        .start();
  }

  /** Returns {@code stored} with this node's declarations, or throws if one is missing. */
  private ProviderDefinition requireDeclarations(ProviderDefinition stored, String account) {
    ProviderDefinition provider = addLocalDeclarations(stored);
    String error = ReplyDeclarations.findMissingDeclaration(provider, account);
    if (error != null) {
      throw new InvalidSettingException(error);
    }
    return provider;
  }

  @Override
  public ProviderDefinition addLocalDeclarations(ProviderDefinition provider) {
    return localDeclarations.addDeclarations(provider);
  }

  /** Closes every connection. Calls in flight end with evidence. */
  public Future<Void> close() {
    context.owner().cancelTimer(evictionTimerId);
    Promise<Void> closed = Promise.promise();
    context.runOnContext(
        ignored -> {
          dialer.close();
          closed.complete();
        });
    return closed.future();
  }

  @Override
  public long getCredentialFingerprint(ProviderDefinition provider, String account) {
    if (isUnresolvable(provider, account)) {
      return 0;
    }
    try {
      Endpoint endpoint = findEndpoint(provider, account, 0);
      return endpoint == null ? UNREADABLE_CREDENTIALS : endpoint.credentialFingerprint();
    } catch (Throwable e) {
      return UNREADABLE_CREDENTIALS; // The call's evidence reports the error.
    }
  }

  @Override
  public boolean hasSecrets(ProviderDefinition provider, String account, long fingerprint) {
    if (fingerprint == 0 && Resolvers.usesResolver(provider, account)) {
      return true;
    }
    try {
      return findEndpoint(provider, account, fingerprint) != null;
    } catch (Throwable e) { // A connector's libraries can throw any Error.
      return false;
    }
  }

  @Override
  public List<Long> listSecretDigests(ProviderDefinition provider, String account) {
    try {
      Endpoint endpoint = findEndpoint(provider, account, 0);
      return endpoint == null ? List.of() : endpoint.redactor().getDigests();
    } catch (Throwable e) {
      return List.of(); // No request is made.
    }
  }

  @Override
  public String findRepinConflict(
      ProviderDefinition pinned, ProviderDefinition current, ProviderCall send) {
    String account = send.obligation().getRequest().getAccount();
    Endpoint endpoint = null;
    try {
      endpoint = Objects.requireNonNull(findEndpoint(current, account, 0), "token");
      Map<String, String> pinnedSettings =
          ProviderSettings.getSettings(addLocalDeclarations(pinned), account);
      return RepinCheck.findConflict(
          endpoint.connector(),
          createCall(send, ContractMessages.fromMessage(pinned.getContract()), endpoint.settings()),
          pinnedSettings);
    } catch (Throwable e) { // A connector's libraries can throw any Error.
      return (endpoint == null ? Redactor.NONE : endpoint.redactor())
          .redactText("they cannot build its calls: " + e.getMessage());
    }
  }

  /**
   * Returns null if the resolver has given no token yet, and otherwise uses its last one. Throws as
   * {@link EndpointCache#getEndpoint} does.
   */
  private @Nullable Endpoint findEndpoint(
      ProviderDefinition provider, String account, long fingerprint) {
    ProviderDefinition declared = requireDeclarations(provider, account);
    if (!Resolvers.usesResolver(provider, account)) {
      return endpoints.getEndpoint(declared, account, null, fingerprint);
    }
    TokenCache.Token token = budgets.tokens.findLastToken(ResolverSettings.of(provider), account);
    return token == null ? null : endpoints.getEndpoint(declared, account, token, fingerprint);
  }

  private Call createCall(
      ProviderCall providerCall, Contract contract, Map<String, String> settings) {
    ObligationRequest request = providerCall.obligation().getRequest();
    return new Call(
        providerCall.obligation().getIdempotencyKey(),
        providerCall.id().stream(),
        request.getTarget(),
        request.getPayloadJson().isEmpty() ? "null" : request.getPayloadJson().toStringUtf8(),
        request.getAccount(),
        providerCall.recordedAtMs(),
        clock.getWallMs(),
        providerCall.handle(),
        providerCall.pageCursor(),
        providerCall.notAfterMs(),
        providerCall.sendAges().isEmpty()
            ? Optional.empty()
            : Optional.of(convertAges(providerCall.sendAges().get(), providerCall.provider())),
        contract,
        settings,
        request.getOperation());
  }

  private Exchange buildExchange(ProviderCall providerCall, Endpoint endpoint) {
    Call call = createCall(providerCall, endpoint.contract(), endpoint.settings());
    Connector connector = endpoint.connector();
    if (!call.operation().isEmpty()) {
      Set<String> operations = connector.listOperations(call.settings());
      if (!operations.contains(call.operation())) {
        throw new UnknownOperationException(call.operation(), operations);
      }
    }
    boolean createsRequest =
        providerCall.kind() == CallKind.CALL_KIND_SEND
            || providerCall.kind() == CallKind.CALL_KIND_PREPARE;
    Exchange exchange = buildExchange(connector, providerCall.kind(), call);
    // This comes last, because a wrong payload_pointer makes every field unknown.
    if (createsRequest
        && providerCall.checksPayloadFields()
        && connector instanceof PayloadSchema schema) {
      schema.rejectUnknownFields(call);
      if (providerCall.checksNestedFields()) {
        schema.rejectUnknownNestedFields(call);
      }
    }
    return exchange;
  }

  private static Exchange buildExchange(Connector connector, CallKind kind, Call call) {
    return switch (kind) {
      case CALL_KIND_SEND -> connector.buildSend(call);
      case CALL_KIND_PREPARE -> connector.buildPrepare(call);
      case CALL_KIND_LOOKUP -> connector.buildLookup(call);
      case CALL_KIND_ABORT -> connector.buildAbort(call);
      case CALL_KIND_CLEANUP -> connector.buildCleanup(call);
      case UNRECOGNIZED -> throw new IllegalArgumentException("kind: unrecognized");
    };
  }

  /** The provider answers up to call_timeout after the ages were measured. */
  private static Call.SendAges convertAges(
      ProviderCall.SendAges ages, ProviderDefinition provider) {
    return new Call.SendAges(
        Duration.ofMillis(ages.minMs()),
        Duration.ofMillis(ages.maxMs() + Contracts.getMaxCallMs(provider)));
  }

  private static Evidence createRefusal(ProviderCall call, Throwable error, Redactor redactor) {
    String message = String.valueOf(error.getMessage());
    if (error instanceof PayloadException rejection) {
      boolean unsendable = rejection.getKind() == PayloadException.Kind.UNSENDABLE;
      return EvidenceMessages.createEvidence(
              unsendable ? EVIDENCE_KIND_INVALID : EVIDENCE_KIND_REFUSED, message, redactor)
          .setUnsendable(unsendable)
          .build();
    }
    if (error instanceof UnknownOperationException) {
      return EvidenceMessages.createEvidence(EVIDENCE_KIND_MISCONFIGURED, message, redactor)
          .setScope(REFUSAL_SCOPE_CALL)
          .build();
    }
    if (error instanceof InvalidObligationException) {
      return EvidenceMessages.createEvidence(EVIDENCE_KIND_INVALID, message, redactor).build();
    }
    if (error instanceof InvalidSettingException || error instanceof ConfigurationException) {
      // The scope of the empty account is the whole provider, which would pause healthy accounts.
      boolean accountOmitted =
          call.obligation().getRequest().getAccount().isEmpty()
              && Accounts.hasAccounts(call.provider());
      return EvidenceMessages.createEvidence(EVIDENCE_KIND_MISCONFIGURED, message, redactor)
          .setScope(accountOmitted ? REFUSAL_SCOPE_TARGET : REFUSAL_SCOPE_ACCOUNT)
          .build();
    }
    // The defect may depend on the payload, so it must not pause other targets.
    return EvidenceMessages.createEvidence(
            EVIDENCE_KIND_MISCONFIGURED,
            "the connector cannot build the request: " + error,
            redactor)
        .setScope(REFUSAL_SCOPE_TARGET)
        .build();
  }

  private void evictCachedEntries() {
    endpoints.evictEndpoints();
    localDeclarations.evictDefinitions();
    long nowNs = clock.getMonotonicNs();
    pools.values().forEach(pool -> pool.closeIdleConnections(nowNs));
    pools.values().stream().filter(ConnectionPool::isUnused).forEach(ConnectionPool::close);
    pools.values().removeIf(ConnectionPool::isUnused);
  }
}
