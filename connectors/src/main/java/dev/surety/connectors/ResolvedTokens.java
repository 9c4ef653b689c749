package dev.surety.connectors;

import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.Resolvers;
import dev.surety.core.port.Clock;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RefusalScope;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.ProviderResponse;
import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Gives the calls of one event loop their tokens from the node's {@link TokenCache}. */
record ResolvedTokens(TokenCache cache, EventLoop eventLoop, Clock clock) {
  void resolveToken(ProviderDefinition provider, String account, Runnable onDone) {
    cache.resolveToken(ResolverSettings.of(provider), account, clock, () -> postTask(onDone));
  }

  /**
   * Calls {@code onToken}, perhaps at once, or else {@code onRefusal} later. A lane has waited for
   * its token, but that can have expired since, and a cleanup call has not waited.
   */
  void obtainToken(
      ProviderCall call,
      Consumer<TokenCache.Token> onToken,
      Consumer<dev.surety.protocol.Evidence> onRefusal) {
    ProviderDefinition provider = call.provider();
    String account = call.obligation().getRequest().getAccount();
    if (cache.getStatus(ResolverSettings.of(provider), account, clock).isUsable()) {
      useToken(call, onToken, onRefusal);
      return;
    }
    Runnable finishWait = () -> useToken(call, onToken, onRefusal);
    long timeoutMs = Contracts.getMaxCallMs(provider) - provider.getCallTimeoutMs();
    Future<?> timeout = eventLoop.schedule(finishWait, timeoutMs, TimeUnit.MILLISECONDS);
    resolveToken(
        provider,
        account,
        () -> {
          if (timeout.cancel(false)) {
            finishWait.run();
          }
        });
  }

  /** Returns an exchange that also tells the cache whether the provider rejects {@code token}. */
  Exchange watchExchange(Exchange exchange, TokenCache.Token token) {
    return new Exchange(
        exchange.request(),
        response -> checkEvidence(token, response, exchange.responseReader().apply(response)));
  }

  private void useToken(
      ProviderCall call,
      Consumer<TokenCache.Token> onToken,
      Consumer<dev.surety.protocol.Evidence> onRefusal) {
    ResolverSettings settings = ResolverSettings.of(call.provider());
    String account = call.obligation().getRequest().getAccount();
    TokenCache.Token token = cache.takeToken(settings, account, clock);
    String problem;
    if (token == null) {
      String error = cache.getStatus(settings, account, clock).error();
      problem = error.isEmpty() ? "the resolver has not answered yet" : error;
    } else if (call.credentialFingerprint() != 0
        && !Resolvers.haveSameAccountId(call.credentialFingerprint(), token.fingerprint)) {
      cache.expireUnlessRecent(token, clock);
      problem = "the resolver reports another account_id than the obligation is pinned to";
    } else if (call.kind() == CallKind.CALL_KIND_SEND
        && !call.secretDigests().isEmpty()
        && !call.secretDigests().containsAll(token.digests)) {
      problem = "the token was renewed after the attempt was committed";
    } else {
      onToken.accept(token);
      return;
    }
    var refusal =
        EvidenceMessages.createEvidence(
                EvidenceKind.EVIDENCE_KIND_MISCONFIGURED, "credentials: " + problem, Redactor.NONE)
            .setScope(RefusalScope.REFUSAL_SCOPE_CALL)
            .build();
    postTask(() -> onRefusal.accept(refusal));
  }

  /**
   * Some vendors reject a token with a 200, which their connector reads as a misconfigured account.
   * Only the rejection of the replacement too pauses that account.
   */
  private Evidence checkEvidence(
      TokenCache.Token token, ProviderResponse response, Evidence evidence) {
    boolean isMisconfigured = evidence.kind() == Evidence.Kind.MISCONFIGURED;
    if (response.getStatus() != 401
        && !(isMisconfigured && evidence.scope() == Evidence.Scope.ACCOUNT)) {
      token.isUnproven = false;
      // Some providers reject a dead token as they do one forbidden resource, or with a 2xx.
      if (isMisconfigured
          || evidence.kind() == Evidence.Kind.REFUSED
          || evidence.kind() == Evidence.Kind.UNCONFIRMED
          || response.getStatus() == 400
          || response.getStatus() == 403) {
        cache.renewEarly(token);
      }
      return evidence;
    }
    cache.rejectToken(token);
    return isMisconfigured && !token.isUnproven
        ? evidence.withScope(Evidence.Scope.CALL)
        : evidence;
  }

  private void postTask(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      // The node is stopping.
    }
  }
}
