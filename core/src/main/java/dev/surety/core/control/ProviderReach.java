package dev.surety.core.control;

import dev.surety.protocol.AccountCalls;
import dev.surety.protocol.AccountId;
import dev.surety.protocol.FailingCalls;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.SuccessfulCalls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the provider accounts that this node cannot reach while another node can.
 *
 * <p>A node without leaders makes no calls, so it cannot see such a fault end. The fault therefore
 * lapses after as long as it had lasted, and the node is unverified until a call succeeds, or until
 * it has had time for one: its leaders may never call that account.
 */
public final class ProviderReach {
  /** Exceeds the age of a reachable node's status, and three retransmissions of a packet. */
  private static final long MIN_OVERDUE_MS = 1750;

  private static final int OVERDUE_LATENCY_RATIO = 4;
  private static final long MIN_FAULT_MS = 5_000;
  private static final long MAX_FAULT_MS = 600_000;

  /** Covers the wait for the first leader after a fault, and that leader's first calls. */
  private static final long MAX_UNVERIFIED_MS = 15_000;

  /** {@code witnessId} reached the account. A call without a reply is overdue after this time. */
  private record Finding(String witnessId, long overdueMs) {}

  private Map<AccountId, Finding> findings = Map.of();
  private String fault = "";
  private boolean isUnverified;

  public void compareCalls(NodeStatus own, List<NodeStatus> others) {
    Map<AccountId, Finding> nextFindings = new HashMap<>();
    fault = "";
    isUnverified = false;
    for (AccountCalls calls : own.getSignals().getAccountsList()) {
      if (!calls.hasFailing()) {
        continue;
      }
      Finding finding =
          findings.containsKey(calls.getId())
              ? findings.get(calls.getId())
              : findWitness(calls, own.getSignals().getPollDelayMs(), others);
      if (finding != null) {
        nextFindings.put(calls.getId(), finding);
        long lapsedMs = computeLapsedMs(calls.getFailing(), finding.overdueMs());
        isUnverified |= lapsedMs < MAX_UNVERIFIED_MS;
        if (lapsedMs < 0) {
          fault = describeFault(calls.getId(), finding);
        }
      }
    }
    findings = nextFindings;
  }

  /** Returns why this node should lead nothing, or an empty string. */
  public String getFault() {
    return fault;
  }

  public boolean isUnverified() {
    return isUnverified;
  }

  /**
   * The successes must overlap the failures, since an outage ends for one node after another. They
   * may lie between two failing calls, because a hanging call can hold the only concurrency slot.
   *
   * @param pollDelayMs does not count, because a reply of that age may be in a socket's buffer
   */
  private static @Nullable Finding findWitness(
      AccountCalls own, int pollDelayMs, List<NodeStatus> others) {
    FailingCalls failing = own.getFailing();
    long failingAgeMs = Math.max(failing.getFirstAgeMs(), failing.getPrecedingAgeMs());
    for (NodeStatus other : others) {
      for (AccountCalls calls : other.getSignals().getAccountsList()) {
        SuccessfulCalls successful = calls.getSuccessful();
        long overdueMs =
            Math.max(MIN_OVERDUE_MS, OVERDUE_LATENCY_RATIO * successful.getLatencyMs())
                + pollDelayMs;
        if (calls.hasSuccessful()
            && calls.getId().equals(own.getId())
            && overdueMs < failing.getFirstAgeMs()
            && successful.getRecentAgeMs() + overdueMs < failingAgeMs
            && successful.getFirstAgeMs() > getLastFailureAgeMs(own.getFailing(), overdueMs)) {
          return new Finding(other.getNodeId(), overdueMs);
        }
      }
    }
    return null;
  }

  /** Returns the time since the fault lapsed, which is negative before that. */
  private static long computeLapsedMs(FailingCalls calls, long overdueMs) {
    long ageMs = getLastFailureAgeMs(calls, overdueMs);
    return ageMs
        - overdueMs
        - Math.clamp(calls.getFirstAgeMs() - ageMs, MIN_FAULT_MS, MAX_FAULT_MS);
  }

  private static long getLastFailureAgeMs(FailingCalls calls, long overdueMs) {
    return Math.min(
        calls.hasLastFailedAgeMs() ? calls.getLastFailedAgeMs() : Long.MAX_VALUE,
        calls.getUnansweredAgeMs() > overdueMs ? calls.getUnansweredAgeMs() : Long.MAX_VALUE);
  }

  private static String describeFault(AccountId id, Finding finding) {
    return "Its calls to provider '%s' fail while those of node '%s' succeed"
        .formatted(id.getProvider(), finding.witnessId());
  }
}
