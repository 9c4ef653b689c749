/**
 * Provider scheduling: which lane may call which provider, and when. See
 * docs/reference/scheduling.md.
 *
 * <p>{@link dev.surety.core.schedule.PermitNode} is the entry point. On each node, {@code
 * PermitScheduler} queues requests in a tree of {@code Scope}s and spends the tokens that {@code
 * IssuerClient} fetches. On one node, {@code PermitIssuer} keeps a {@code Budget} per scope.
 */
package dev.surety.core.schedule;
