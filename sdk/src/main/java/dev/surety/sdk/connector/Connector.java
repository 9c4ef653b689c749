package dev.surety.sdk.connector;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Translates between obligations and one provider's HTTP API.
 *
 * <p>A connector does no I/O. Each {@code build} method describes one request and how to read its
 * response; the runtime makes the call, and owns retries, ordering, limits and timeouts. One
 * instance serves all threads, so it must be thread-safe, and it must not block.
 *
 * <p>If a {@code build} method throws, nothing is sent: {@link InvalidObligationException} fails
 * the obligation, and any other exception delays it. If reading a response throws, the call's
 * result is unknown.
 *
 * <p>Nodes find implementations with {@link java.util.ServiceLoader}.
 *
 * <p>{@link InvalidSettingException} from a {@code build} method pauses the account, and an
 * unexpected exception pauses the target. The calls read their responses as this evidence, besides
 * that of {@link Evidence#fromStatus}:
 *
 * <ul>
 *   <li>A send: applied, pending, unconfirmed, inconclusive, declined, declinedRequest,
 *       declinedPendingAbort, invalid, refused or aborted.
 *   <li>A lookup: applied, pending, inconclusive, declined, aborted, absent, unused, untraceable or
 *       morePages. Each page costs one permit.
 *   <li>An abort: applied, pending, inconclusive, declined, aborted or morePages.
 *   <li>A prepare call: prepared or morePages. With {@code abort} but no {@code cleanup}, an abort
 *       follows an expired or invalid outcome that leaves the object unused.
 * </ul>
 *
 * <p>The runtime uses HTTP/1.1 without redirects or a proxy, adds the event's {@code traceparent},
 * tries each address of the host, and resets the connection at {@code call_timeout}. It waits at
 * most half of that time for a connection, and replaces a busy one after about a minute, so that
 * calls follow a change of address.
 *
 * <p>A library in the connector's jar takes precedence over the node's copy, except for Surety,
 * SLF4J, and Jackson's core, databind and annotations.
 */
public interface Connector {
  /** Returns the value of {@code connector} that selects this one in the configuration. */
  String getName();

  /** Returns the configuration keys that this connector reads, besides {@code url}. */
  default List<Setting> getSettings() {
    return List.of();
  }

  /**
   * Checks the value of a setting that is no secret, when a configuration is parsed.
   *
   * @throws InvalidSettingException to refuse the configuration. The runtime adds the key's path
   */
  default void validateSetting(Setting setting, String value) {}

  /**
   * Whether another value of {@code secret} can reach another account, where a resend would repeat
   * the effect. An obligation in doubt is pinned to the value of such a secret. Return false only
   * if each request names its destination completely, as with a repository or a channel id.
   */
  default boolean selectsAccount(Setting secret) {
    return true;
  }

  /**
   * Returns the names that {@link Call#operation} can have, besides the empty one. An obligation
   * with another name waits as misconfigured, and reaches no {@code build} method.
   */
  default Set<String> listOperations(Map<String, String> settings) {
    return Set.of();
  }

  /**
   * Returns what the provider promises through this connector.
   *
   * @param configured the {@code contract} section of the configuration, which may be empty
   * @throws IllegalArgumentException if {@code configured} lacks a value that only the operator can
   *     state, or claims something that this connector cannot deliver
   */
  Contract declareContract(Contract configured);

  /** Builds the request that causes the effect. */
  Exchange buildSend(Call call);

  /** Builds the request that creates an inert object, if the contract has {@code prepare}. */
  default Exchange buildPrepare(Call call) {
    throw new UnsupportedOperationException("connector " + getName() + " has no prepare call");
  }

  /** Builds the request that reports the effect's state, if the contract has a lookup lag. */
  default Exchange buildLookup(Call call) {
    throw new UnsupportedOperationException("connector " + getName() + " has no lookup call");
  }

  /** Builds the request that reports the effect or bars it, if the contract has {@code abort}. */
  default Exchange buildAbort(Call call) {
    throw new UnsupportedOperationException("connector " + getName() + " has no abort call");
  }

  /**
   * Builds the request that releases what a send created, if the contract has {@code cleanup}. The
   * runtime makes it once the outcome is committed, and repeats it until it is read as {@link
   * Evidence#applied}. It must succeed also if it is repeated, or if no send arrived. Give a result
   * only if the object was found: that proves that replaced credentials belong to its account.
   */
  default Exchange buildCleanup(Call call) {
    throw new UnsupportedOperationException("connector " + getName() + " has no cleanup call");
  }
}
