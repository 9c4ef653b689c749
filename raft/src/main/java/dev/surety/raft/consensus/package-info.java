/**
 * Raft as a deterministic state machine. It has no I/O, threads or clocks: inputs are method calls
 * that carry the monotonic time, and outputs go to {@link ConsensusPorts}.
 */
package dev.surety.raft.consensus;
