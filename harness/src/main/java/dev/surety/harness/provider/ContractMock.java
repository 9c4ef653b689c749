package dev.surety.harness.provider;

import dev.surety.harness.provider.Behavior.Ending;
import dev.surety.harness.provider.EffectLedger.Commit;
import dev.surety.harness.provider.EffectLedger.Report;
import dev.surety.harness.provider.EffectLedger.State;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonObject;
import java.net.URI;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A provider with a given contract that speaks the http connector's wire protocol. */
final class ContractMock implements ProviderMock {
  private static final Pattern KEY_PATH = Pattern.compile("/effects/([^/]+)(/abort)?");

  /** The status and the JSON body of a reply. */
  record Reply(int status, String json) {}

  /** How a reply reports a key's state. */
  interface ReplyFormat {
    Reply formatReply(Call call, String key, Report report);
  }

  private final MockContext context;
  private final ReplyFormat format;
  private final MockContract contract;
  private final EffectLedger ledger;

  /** Keys whose late request is still running. A repeat of one is answered 409. */
  private final Set<String> lockedKeys = ConcurrentHashMap.newKeySet();

  private final Set<String> webhookIds = ConcurrentHashMap.newKeySet();

  ContractMock(MockContext context, MockContract contract) {
    this(context, contract, ContractMock::formatReply);
  }

  ContractMock(MockContext context, MockContract contract, ReplyFormat format) {
    this.format = format;
    this.context = context;
    this.contract = contract;
    this.ledger =
        new EffectLedger(
            contract,
            System::currentTimeMillis,
            (result, effect) -> context.log(Call.NONE, result, effect));
  }

  @Override
  public MockContext getContext() {
    return context;
  }

  @Override
  public String getYaml(String baseUrl) {
    return contract.toYaml(baseUrl, context.getInitialBehavior(), "protocol");
  }

  @Override
  public void handle(HttpServerRequest request, String path, byte[] body) {
    boolean post = request.method().equals(HttpMethod.POST);
    if (post && path.equals(EffectRequests.PATH)) {
      Effect effect = EffectRequests.admitSend(context, request, body);
      if (effect != null) {
        handleSend(request, effect);
      }
      return;
    }
    Matcher matcher = KEY_PATH.matcher(path);
    if (matcher.matches()) {
      String key = URI.create("/" + matcher.group(1)).getPath().substring(1);
      boolean abort = matcher.group(2) != null;
      if (post && abort && contract.abort()) {
        handleAbort(request, key);
        return;
      }
      if (!post && !abort && contract.lookupLagMs() != null) {
        handleLookup(request, key);
        return;
      }
    }
    request.response().setStatusCode(404).end();
  }

  void handleAbort(HttpServerRequest request, String key) {
    handleQuery(request, Call.ABORT, key, () -> ledger.abort(key));
  }

  void handleLookup(HttpServerRequest request, String key) {
    long lagMs = Objects.requireNonNull(contract.lookupLagMs());
    handleQuery(request, Call.LOOKUP, key, () -> ledger.lookUp(key, drawLagMs(lagMs)));
  }

  void handleSend(HttpServerRequest request, Effect effect) {
    context.log(Call.SEND, Result.RECEIVED, effect);
    ProxyReply proxyReply = context.pollProxyReply();
    if (proxyReply != null) {
      if (proxyReply.forwarded()) {
        commit(effect, getDeadlineMs(request));
      }
      context.reply(request, Ending.NORMAL, proxyReply.status(), proxyReply.body());
      return;
    }
    if (applyMiddleware(request)) {
      return;
    }
    Ending ending = context.drawEnding();
    long latencyMs = context.drawLatencyMs();
    if (ending == Ending.DROPPED || lockedKeys.contains(effect.key())) {
      Ending refusal = ending == Ending.DROPPED ? ending : Ending.NORMAL;
      context.schedule(
          latencyMs, () -> context.reply(request, refusal, 409, "{\"message\":\"in progress\"}"));
      return;
    }
    long deadlineMs = getDeadlineMs(request);
    boolean late = ending == Ending.APPLIED_LATE;
    // A late request either holds its key, or is held up before the provider reads the key.
    boolean locked =
        late
            && contract.keyRetentionMs() != null
            && context.getRandom().nextBoolean()
            && lockedKeys.add(effect.key());
    long commitDelayMs = late ? context.drawLateDelayMs(getMaxDelayMs()) : latencyMs / 2;
    context.scheduleCommit(
        commitDelayMs,
        () -> {
          State state = commit(effect, deadlineMs);
          if (locked) {
            lockedKeys.remove(effect.key());
          }
          Reply reply =
              format.formatReply(
                  Call.SEND, effect.key(), new Report(state, System.currentTimeMillis()));
          context.schedule(
              latencyMs - latencyMs / 2,
              () -> context.reply(request, ending, reply.status(), reply.json()));
        });
  }

  /** Returns whether the webhook middleware, which precedes every route, has answered. */
  private boolean applyMiddleware(HttpServerRequest request) {
    if (context.hasCondition(Condition.MISCONFIGURED)) {
      context.reply(request, Ending.NORMAL, 400, "{\"message\":\"no matching signature\"}");
      return true;
    }
    String webhookId = request.getHeader("webhook-id");
    boolean duplicate =
        context.hasCondition(Condition.DEDUPLICATES_WEBHOOK_IDS)
            && webhookId != null
            && !webhookIds.add(webhookId);
    if (duplicate) {
      context.reply(request, Ending.NORMAL, 200, "");
    }
    return duplicate;
  }

  private State commit(Effect effect, long deadlineMs) {
    boolean declined = context.isDeclined(effect.key());
    Commit commit = ledger.commit(effect, deadlineMs, declined);
    if (commit.started()) {
      context.scheduleCommit(contract.readyAfterMs(), () -> ledger.finish(effect, declined));
    }
    return commit.state();
  }

  private void handleQuery(
      HttpServerRequest request, Call call, String key, Supplier<Report> query) {
    Effect effect = Effect.ofKey(key);
    if (!EffectRequests.admit(context, request, call, effect)) {
      return;
    }
    context.log(call, Result.RECEIVED, effect);
    if (applyMiddleware(request)) {
      return;
    }
    Ending ending = context.drawEnding();
    long latencyMs = context.drawLatencyMs();
    // The state is read at once and delivered after the latency, which makes it as stale as it
    // can be.
    Reply reply =
        ending == Ending.DROPPED ? new Reply(200, "") : format.formatReply(call, key, query.get());
    long delayMs = ending == Ending.APPLIED_LATE ? context.drawLateDelayMs(5_000) : latencyMs;
    context.schedule(delayMs, () -> context.reply(request, ending, reply.status(), reply.json()));
  }

  /** Mostly the full lag. A fresher replica sometimes answers, so lookups are not monotonic. */
  private long drawLagMs(long maxLagMs) {
    return context.getRandom().nextInt(4) == 0
        ? context.getRandom().nextLong(maxLagMs + 1)
        : maxLagMs;
  }

  private long getDeadlineMs(HttpServerRequest request) {
    Long lifetimeMs = contract.requestLifetimeMs();
    String notAfter = request.getHeader("surety-not-after");
    if (contract.enforcesDeadline() && notAfter != null) {
      return Long.parseLong(notAfter);
    }
    return lifetimeMs == null ? Long.MAX_VALUE : System.currentTimeMillis() + lifetimeMs;
  }

  /** With an enforced deadline, a late request may also reach its commit after the deadline. */
  private long getMaxDelayMs() {
    Long lifetimeMs = contract.requestLifetimeMs();
    return lifetimeMs == null || contract.enforcesDeadline()
        ? MockContext.MAX_COMMIT_DELAY_MS
        : lifetimeMs - contract.readyAfterMs();
  }

  private static int getSendStatus(State state) {
    return switch (state) {
      case APPLIED -> 201;
      case PENDING -> 202;
      case DECLINED -> 402;
      case ABSENT -> 408;
      case ABORTED -> 410;
    };
  }

  private static Reply formatReply(Call call, String key, Report report) {
    JsonObject json =
        JsonObject.of(
            "state", report.state().name().toLowerCase(Locale.ROOT), "now_ms", report.nowMs());
    if (report.state() == State.APPLIED) {
      json.put("result", JsonObject.of("key", key));
    } else if (report.state() == State.DECLINED) {
      json.put("message", "declined by the mock provider");
    }
    return new Reply(call == Call.SEND ? getSendStatus(report.state()) : 200, json.encode());
  }
}
