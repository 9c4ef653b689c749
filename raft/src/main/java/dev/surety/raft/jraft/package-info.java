/**
 * Fits JRaft to this module: its storage, snapshot, transport and thread pool extension points, and
 * the few private members that it offers no extension point for.
 */
package dev.surety.raft.jraft;
