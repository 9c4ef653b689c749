package dev.surety.node.http.provider;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.core.schedule.ProviderStatus;
import dev.surety.node.http.ClusterStatistics;
import dev.surety.node.http.Json;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.Contract;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rate;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** Renders a provider. Its settings are omitted, because a URL can contain a secret. */
public final class ProviderJson {
  /** More accounts are only listed in pages. */
  private static final int MAX_INLINE_ACCOUNT_COUNT = 1000;

  private ProviderJson() {}

  static void writeDefinition(JsonGenerator json, ProviderDefinition provider) throws IOException {
    json.writeStringField("name", provider.getName());
    json.writeStringField("connector", provider.getConnector());
    json.writeNumberField("version", provider.getVersion());
    json.writeBooleanField("paused", provider.getPaused());
    Json.writeStrings(json, "paused_accounts", provider.getPausedAccountsList());
    int accountCount = Accounts.countAccounts(provider);
    json.writeNumberField("account_count", accountCount);
    if (accountCount <= MAX_INLINE_ACCOUNT_COUNT) {
      Json.writeStrings(json, "accounts", Accounts.streamNames(provider).toList());
    } else {
      json.writeNullField("accounts"); // A part of the list would look like all of it.
    }
    json.writeBooleanField("removed", provider.getRemoved());
    Json.writeObject(json, "limit", true, provider.getLimit(), ProviderJson::writeLimit);
    Json.writeObject(
        json, "account_limit", true, provider.getAccountLimit(), ProviderJson::writeLimit);
    Json.writeObject(
        json, "target_limit", true, provider.getTargetLimit(), ProviderJson::writeLimit);
    json.writeNumberField("call_timeout_ms", provider.getCallTimeoutMs());
    json.writeNumberField("doubt_timeout_ms", provider.getDoubtTimeoutMs());
    Json.writeObject(json, "contract", true, provider.getContract(), ProviderJson::writeContract);
  }

  static void writeCounts(JsonGenerator json, String name, ClusterStatistics statistics)
      throws IOException {
    boolean complete = statistics.isComplete();
    for (ProviderFigure figure : ProviderFigure.values()) {
      Json.writeLowerBound(
          json, figure.getName() + "_count", complete, figure.sumFigure(statistics, name));
    }
    json.writeBooleanField("complete", complete);
    Json.writeLowerBound(json, "oldest_open_age_ms", complete, statistics.getOldestOpenAgeMs(name));
  }

  static void writeActivity(
      JsonGenerator json, String name, ClusterStatistics statistics, List<ProviderStatus> statuses)
      throws IOException {
    writeCounts(json, name, statistics);
    Json.writeText(json, "credentials_error", statistics.getCredentialsError(name));
    ProviderStatus status = findStatus(name, statuses);
    writeScheduling(json, status);
    long openCount = ProviderFigure.OPEN.sumFigure(statistics, name);
    Json.writeNumber(
        json,
        "drain_seconds",
        statistics.isComplete()
            && (openCount == 0 || (status.clusterWide() && status.grantedPerSecond() > 0)),
        (long) Math.ceil(openCount / Math.max(status.grantedPerSecond(), Double.MIN_NORMAL)));
  }

  private static void writeScheduling(JsonGenerator json, ProviderStatus status)
      throws IOException {
    boolean known = status.clusterWide();
    json.writeObjectField("calls_per_second", known ? status.grantedPerSecond() : null);
    json.writeObjectField("effective_limit_per_second", status.effectiveLimitPerSecond());
    json.writeStringField(
        "breaker_state",
        known || status.breakerState() == ProviderStatus.BreakerState.OPEN
            ? status.breakerState().name().toLowerCase(Locale.ROOT)
            : null);
    Json.writeStrings(json, "misconfigured_accounts", status.misconfiguredAccounts());
    Json.writeNumber(json, "failing_target_count", known, status.failingTargetCount());
    Json.writeNumber(json, "retry_after_ms", known, status.retryAfterMs());
  }

  /** The scheduler has no status for a provider until it has applied the configuration. */
  public static ProviderStatus findStatus(String name, List<ProviderStatus> statuses) {
    return statuses.stream()
        .filter(status -> status.provider().equals(name))
        .findAny()
        .orElseGet(
            () ->
                new ProviderStatus(
                    name,
                    0,
                    null,
                    0,
                    0,
                    ProviderStatus.BreakerState.CLOSED,
                    List.of(),
                    0,
                    0,
                    false));
  }

  static void writeLimit(JsonGenerator json, CallLimit limit) throws IOException {
    Rate rate = limit.getRate();
    Json.writeText(json, "rate", limit.hasRate() ? CallLimits.formatRate(rate) : "");
    json.writeObjectField("per_second", limit.hasRate() ? CallLimits.getPerSecond(rate) : null);
    Json.writeNumber(json, "concurrency", limit.getConcurrency() > 0, limit.getConcurrency());
  }

  private static void writeContract(JsonGenerator json, Contract contract) throws IOException {
    Json.writeNumber(
        json, "key_retention_ms", contract.hasKeyRetentionMs(), contract.getKeyRetentionMs());
    Json.writeNumber(json, "lookup_lag_ms", contract.hasLookupLagMs(), contract.getLookupLagMs());
    Json.writeNumber(
        json,
        "lookup_retention_ms",
        contract.hasLookupRetentionMs(),
        contract.getLookupRetentionMs());
    json.writeBooleanField("abort", contract.getAbort());
    Json.writeNumber(
        json,
        "request_lifetime_ms",
        contract.hasRequestLifetimeMs(),
        contract.getRequestLifetimeMs());
    json.writeBooleanField("enforces_deadline", contract.getEnforcesDeadline());
    json.writeBooleanField("repeatable", contract.getRepeatable());
  }
}
