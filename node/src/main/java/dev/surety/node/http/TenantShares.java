package dev.surety.node.http;

import dev.surety.node.auth.Principal;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the tokens of one stream prefix from taking all of a node's limit. Thread-safe. */
public final class TenantShares {
  private final String name;
  private final long maxShare;
  private final Map<String, Long> usedByPrefix = new ConcurrentHashMap<>();

  /**
   * @param name of the resource, in a refusal
   * @param limit of the whole node
   */
  public TenantShares(String name, long limit) {
    this.name = name;
    maxShare = limit - limit / 4;
  }

  /** Throws an ApiException past the share. A token without a prefix has no share. */
  public void reserveAmount(Principal principal, long amount) {
    if (!tryReserve(principal, amount)) {
      throw new ApiException(
          429, "%s: the limit is %d for one stream prefix on one node".formatted(name, maxShare));
    }
  }

  /** Returns false, and reserves nothing, past the share. */
  boolean tryReserve(Principal principal, long amount) {
    if (principal.streamPrefix().isEmpty()
        || usedByPrefix.merge(principal.streamPrefix(), amount, Long::sum) <= maxShare) {
      return true;
    }
    releaseAmount(principal, amount);
    return false;
  }

  long getMaxShare() {
    return maxShare;
  }

  public void releaseAmount(Principal principal, long amount) {
    if (!principal.streamPrefix().isEmpty()) {
      usedByPrefix.computeIfPresent(
          principal.streamPrefix(), (_, used) -> used == amount ? null : used - amount);
    }
  }
}
