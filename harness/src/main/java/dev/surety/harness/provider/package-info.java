/**
 * Mock providers that keep their contract and give nothing beyond it. A key that has expired
 * applies again, lookups lag by up to the whole lookup_lag, and a call that the contract lacks gets
 * 404. {@link MockContract} has the contracts, and {@link Behavior} the latencies and faults.
 *
 * <p>{@code surety mock-providers} serves each mock under {@code /NAME}, and these controls:
 *
 * <ul>
 *   <li>{@code GET /control/configuration}: the providers' YAML for a cluster.
 *   <li>{@code GET /control/providers}: each mock's behavior.
 *   <li>{@code PUT /control/providers/NAME}: replaces that behavior.
 *   <li>{@code GET /control/stalls}: the intervals of over 10 ms in which an event loop did not
 *       run.
 *   <li>{@code GET /control/log?from=BYTE}: the binary log, which {@link MockProviders#readLog}
 *       decodes.
 * </ul>
 */
package dev.surety.harness.provider;
