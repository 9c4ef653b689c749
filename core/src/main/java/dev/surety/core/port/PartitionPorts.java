package dev.surety.core.port;

import dev.surety.protocol.SpanSink;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything outside that a partition uses, apart from its store and its log.
 *
 * @param random used on the partition's thread only, for backoff jitter and span ids
 * @param spans null while tracing is off
 */
public record PartitionPorts(
    String nodeId,
    LocalProcess process,
    Clock clock,
    RandomGenerator random,
    PermitSource permits,
    ProviderGateway providers,
    PeerGateway peers,
    @Nullable SpanSink spans) {

  /** Without tracing. */
  public PartitionPorts(
      String nodeId,
      LocalProcess process,
      Clock clock,
      RandomGenerator random,
      PermitSource permits,
      ProviderGateway providers,
      PeerGateway peers) {
    this(nodeId, process, clock, random, permits, providers, peers, null);
  }
}
