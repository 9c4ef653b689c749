/**
 * Decides whether a replica's disk may be trusted. Like the consensus core, it has no I/O, threads
 * or clocks.
 */
package dev.surety.raft.trust;
