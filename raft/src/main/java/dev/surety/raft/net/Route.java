package dev.surety.raft.net;

/** Where a connection leads, and what it carries. */
record Route(String peerId, Lane lane) {}
