package dev.surety.core.schedule;

import dev.surety.core.port.PermitRequest;
import dev.surety.protocol.AccountCalls;
import dev.surety.protocol.AccountId;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FailingCalls;
import dev.surety.protocol.RefusalScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Records whether this node's calls reach each account, so that the cluster controller can compare
 * the nodes. It leaves out the failures that belong to one lane, since they would follow that lane
 * to any node.
 */
final class CallTracker {
  static final int MIN_FAILURE_COUNT = 3;
  private static final int RECENT_SUCCESS_COUNT = 5;
  private static final int MAX_ENTRY_COUNT = 4096;
  private static final int MAX_LISTED_ACCOUNT_COUNT = 16;

  /** A listed failing account is requested again by every node, so their number would only grow. */
  private static final int MAX_FAILING_ACCOUNT_COUNT = 256;

  private static final long MIN_LISTED_AGE_NS = 250 * Timing.MILLISECOND_NS;

  /** Longer than the longest time for which the controller keeps all calls from a node. */
  private static final long FAILURE_RETENTION_NS = 20 * 60 * Timing.SECOND_NS;

  private record AccountKey(String provider, String account) {}

  private record LaneKey(String provider, String stream, String target) {
    static LaneKey of(PermitRequest request) {
      return new LaneKey(request.provider(), request.stream(), request.target());
    }
  }

  private static final class History {
    final long[] successStartsNs = new long[RECENT_SUCCESS_COUNT];
    long successCount;
    long firstSuccessStartNs;
    long lastSuccessEndNs = Timing.DISTANT_PAST;
    long latencyNs;

    // The remaining fields describe the calls since the last success.
    final List<String> streams = new ArrayList<>(MIN_FAILURE_COUNT);
    final long[] streamStartsNs = new long[MIN_FAILURE_COUNT];
    int suspectCount;
    long failingSinceNs;
    long precedingStartNs;
    long lastFailedStartNs = Timing.DISTANT_PAST;
    long unansweredStartNs = Timing.DISTANT_PAST;
  }

  private final SequencedMap<AccountKey, History> histories =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final SequencedMap<AccountKey, History> failingAccounts = new LinkedHashMap<>();

  /** When each lane first failed, until it succeeds. */
  private final SequencedMap<LaneKey, Long> laneFailuresNs = new LinkedHashMap<>();

  void recordStart(PermitRequest request, long nowNs) {
    var key = new AccountKey(request.provider(), request.account());
    History history = useHistory(key);
    if (history.unansweredStartNs == Timing.DISTANT_PAST) {
      history.unansweredStartNs = nowNs;
    }
    if (history.suspectCount < MIN_FAILURE_COUNT
        && !history.streams.contains(request.stream())
        && laneFailuresNs.getOrDefault(LaneKey.of(request), Timing.NEVER)
            > history.lastSuccessEndNs) {
      history.streamStartsNs[history.streams.size()] = nowNs;
      history.streams.add(request.stream());
      countSuspectCall(key, history, nowNs);
    }
  }

  /**
   * Reverts {@link #recordStart} for a call that had an open connection and wrote nothing. Its send
   * lease ended because this node was late, which is no evidence about the provider.
   */
  void discardStart(PermitRequest request, long startNs) {
    var key = new AccountKey(request.provider(), request.account());
    History history = useHistory(key);
    if (startNs == history.unansweredStartNs) {
      history.unansweredStartNs = Timing.DISTANT_PAST;
    }
    int index = history.streams.indexOf(request.stream());
    long[] startsNs = history.streamStartsNs;
    if (index >= 0 && startsNs[index] == startNs) {
      history.streams.remove(index);
      for (; index < history.streams.size(); index++) {
        startsNs[index] = startsNs[index + 1];
      }
      history.suspectCount--;
      failingAccounts.remove(key);
    }
  }

  void recordEnd(PermitRequest request, Evidence evidence, long startNs, long nowNs) {
    var key = new AccountKey(request.provider(), request.account());
    History history = useHistory(key);
    if (startNs >= history.unansweredStartNs) {
      history.unansweredStartNs = Timing.DISTANT_PAST;
    }
    switch (evidence.getKind()) {
      case EVIDENCE_KIND_UNKNOWN,
          EVIDENCE_KIND_NOT_SENT,
          EVIDENCE_KIND_NOT_APPLIED,
          EVIDENCE_KIND_MISCONFIGURED -> {
        history.lastFailedStartNs = Math.max(history.lastFailedStartNs, startNs);
        laneFailuresNs.putIfAbsent(LaneKey.of(request), nowNs);
        if (laneFailuresNs.size() > MAX_ENTRY_COUNT) {
          laneFailuresNs.pollFirstEntry();
        }
        if (concernsWholeAccount(evidence) && history.suspectCount < MIN_FAILURE_COUNT) {
          countSuspectCall(key, history, Math.max(startNs, history.lastSuccessEndNs));
        }
      }
      default -> {
        laneFailuresNs.remove(LaneKey.of(request));
        recordSuccess(key, history, startNs, nowNs);
      }
    }
  }

  List<AccountCalls> listAccountCalls(Collection<AccountId> requestedIds, long nowNs) {
    for (var entry : List.copyOf(failingAccounts.entrySet())) {
      History history = entry.getValue();
      if (nowNs - Math.max(history.lastFailedStartNs, history.unansweredStartNs)
          > FAILURE_RETENTION_NS) {
        clearFailures(entry.getKey(), history);
      }
    }
    Set<AccountKey> requestedKeys = new LinkedHashSet<>();
    requestedIds.forEach(
        id -> requestedKeys.add(new AccountKey(id.getProvider(), id.getAccount())));
    Stream<AccountKey> newestKeys =
        failingAccounts.reversed().entrySet().stream()
            .filter(entry -> nowNs - entry.getValue().failingSinceNs >= MIN_LISTED_AGE_NS)
            .map(Map.Entry::getKey)
            .limit(MAX_LISTED_ACCOUNT_COUNT);
    Stream<AccountKey> failingKeys =
        Stream.concat(
                newestKeys,
                failingAccounts.reversed().keySet().stream().filter(requestedKeys::contains))
            .distinct()
            .limit(MAX_FAILING_ACCOUNT_COUNT);
    return Stream.concat(
            failingKeys, requestedKeys.stream().filter(key -> !failingAccounts.containsKey(key)))
        .filter(histories::containsKey)
        .map(key -> describeCalls(key, Objects.requireNonNull(histories.get(key)), nowNs))
        .toList();
  }

  private static AccountCalls describeCalls(AccountKey key, History history, long nowNs) {
    LongUnaryOperator toAgeMs = startNs -> (nowNs - startNs) / Timing.MILLISECOND_NS;
    AccountCalls.Builder calls = AccountCalls.newBuilder();
    calls.getIdBuilder().setProvider(key.provider()).setAccount(key.account());
    if (history.suspectCount == MIN_FAILURE_COUNT) {
      FailingCalls.Builder failing =
          calls.getFailingBuilder().setFirstAgeMs(toAgeMs.applyAsLong(history.failingSinceNs));
      failing.setPrecedingAgeMs(toAgeMs.applyAsLong(history.precedingStartNs));
      if (history.lastFailedStartNs != Timing.DISTANT_PAST) {
        failing.setLastFailedAgeMs(toAgeMs.applyAsLong(history.lastFailedStartNs));
      }
      if (history.unansweredStartNs != Timing.DISTANT_PAST) {
        failing.setUnansweredAgeMs(toAgeMs.applyAsLong(history.unansweredStartNs));
      }
    }
    if (history.successCount >= RECENT_SUCCESS_COUNT) {
      calls
          .getSuccessfulBuilder()
          .setFirstAgeMs(toAgeMs.applyAsLong(history.firstSuccessStartNs))
          .setRecentAgeMs(
              toAgeMs.applyAsLong(Arrays.stream(history.successStartsNs).min().orElseThrow()))
          .setLatencyMs(history.latencyNs / Timing.MILLISECOND_NS);
    }
    return calls.build();
  }

  private void recordSuccess(AccountKey key, History history, long startNs, long nowNs) {
    if (startNs - history.lastSuccessEndNs > Timing.SECOND_NS) {
      history.firstSuccessStartNs = startNs;
    }
    history.lastSuccessEndNs = nowNs;
    history.successStartsNs[(int) (history.successCount++ % RECENT_SUCCESS_COUNT)] = startNs;
    history.latencyNs = Math.max(nowNs - startNs, history.latencyNs - history.latencyNs / 16);
    clearFailures(key, history);
  }

  private void clearFailures(AccountKey key, History history) {
    failingAccounts.remove(key);
    history.streams.clear();
    history.suspectCount = 0;
    history.lastFailedStartNs = Timing.DISTANT_PAST;
    history.unansweredStartNs = Timing.DISTANT_PAST;
  }

  private void countSuspectCall(AccountKey key, History history, long startNs) {
    if (++history.suspectCount == MIN_FAILURE_COUNT) {
      history.failingSinceNs = startNs;
      failingAccounts.put(key, history);
    } else {
      history.precedingStartNs = startNs;
    }
  }

  /** Such a failure does not depend on the lane, so even the retries of one lane count. */
  private static boolean concernsWholeAccount(Evidence evidence) {
    boolean isRefused =
        evidence.getKind() == EvidenceKind.EVIDENCE_KIND_MISCONFIGURED
            && (evidence.getScope() == RefusalScope.REFUSAL_SCOPE_ACCOUNT
                || evidence.getScope() == RefusalScope.REFUSAL_SCOPE_PROVIDER);
    return !evidence.getOutdatedSettings()
        && (isRefused || evidence.getKind() == EvidenceKind.EVIDENCE_KIND_NOT_SENT);
  }

  private History useHistory(AccountKey key) {
    History history = histories.computeIfAbsent(key, unused -> new History());
    if (histories.size() > MAX_ENTRY_COUNT) {
      failingAccounts.remove(histories.pollFirstEntry().getKey());
    }
    return history;
  }
}
