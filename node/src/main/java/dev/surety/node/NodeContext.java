package dev.surety.node;

import dev.surety.core.port.Clock;
import dev.surety.raft.PeerNetwork;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.util.List;

/**
 * The services of a running node that its HTTP API and its worker gateway use.
 *
 * @param eventLoops one context for each primary event loop
 */
public record NodeContext(
    String nodeId,
    Vertx vertx,
    List<Context> eventLoops,
    Clock clock,
    PeerNetwork network,
    RequestRouter router,
    MetadataService metadata,
    StatusService status,
    WorkerRegistry workers) {}
