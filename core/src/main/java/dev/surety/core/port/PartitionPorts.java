package dev.surety.core.port;

import java.util.random.RandomGenerator;

/**
 * Everything outside that a partition uses, apart from its store and its log.
 *
 * @param random used on the partition's thread only, for backoff jitter
 */
public record PartitionPorts(
    String nodeId,
    LocalProcess process,
    Clock clock,
    RandomGenerator random,
    PermitSource permits,
    ProviderGateway providers,
    PeerGateway peers) {}
