/**
 * Provider scheduling: which lane may call which provider, and when. See
 * docs/reference/scheduling.md.
 *
 * <p>{@link dev.surety.core.schedule.PermitNode} is the entry point. On each node, {@code
 * PermitScheduler} queues requests in a tree of {@code Scope}s and spends the tokens that {@code
 * IssuerClient} fetches. On one node, {@code PermitIssuer} keeps a {@code Budget} per scope.
 *
 * <p>These limits come in addition to those in the manual:
 *
 * <ul>
 *   <li>In an account or target without a configured limit, a node learns of a fault or a
 *       Retry-After only from its own first refused call.
 *   <li>If a node calls a provider for fewer than four targets or streams, or for one named
 *       account, an outage opens only their breakers, and the provider's breaker_state stays
 *       closed.
 *   <li>While a stream's breaker is open, its doubts are probed in turn. If those calls hang, each
 *       doubt waits one call_timeout for every earlier one.
 *   <li>Steady throttling lowers the rate even if it does not depend on the rate.
 *   <li>If over a quarter of the calls fail under a full limit, retries exceed their tenth of the
 *       permits, so some doubts wait until the backlog has drained.
 * </ul>
 */
package dev.surety.core.schedule;
