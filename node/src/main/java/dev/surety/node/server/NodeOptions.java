package dev.surety.node.server;

import dev.surety.connectors.ConnectorRegistry;
import dev.surety.node.cluster.ClusterOptions;
import dev.surety.node.http.ApiOptions;
import dev.surety.raft.RaftNodeOptions;
import java.nio.file.Path;
import java.util.function.Function;

/**
 * Everything that a {@link Node} is started with, parsed and checked.
 *
 * @param createRaftOptions is given the directory for the Raft log
 * @param eventLoopCount the primary event loops; there are as many standby loops
 * @param storageMemoryBytes the block cache and write buffers of all partitions together
 */
public record NodeOptions(
    Path dataDirectory,
    ClusterOptions cluster,
    Function<Path, RaftNodeOptions> createRaftOptions,
    ApiOptions api,
    ConnectorRegistry connectors,
    int eventLoopCount,
    long storageMemoryBytes,
    TracingOptions tracing) {}
