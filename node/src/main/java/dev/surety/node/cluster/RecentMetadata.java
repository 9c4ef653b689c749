package dev.surety.node.cluster;

import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.MetadataTables;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.DeltaBaseException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The last versions of the metadata, against which nodes send each other deltas. They share nearly
 * all of their tables. Thread-safe.
 */
final class RecentMetadata {
  private static final int MAX_VERSION_COUNT = 256;

  /** A larger step drops the versions before it, so that they retain no tables of their own. */
  private static final int MAX_STEP_BYTES = 64 << 10;

  private final NavigableMap<Long, ClusterMetadata> versions = new ConcurrentSkipListMap<>();

  synchronized void addVersion(ClusterMetadata metadata) {
    if (!MetadataRules.usesAccountTables(metadata) || versions.containsKey(metadata.getVersion())) {
      return;
    }
    Map.Entry<Long, ClusterMetadata> previous = versions.lowerEntry(metadata.getVersion());
    if (previous != null
        && MetadataTables.measureTables(MetadataTables.encodeDeltas(previous.getValue(), metadata))
            > MAX_STEP_BYTES) {
      versions.headMap(metadata.getVersion()).clear();
    }
    versions.put(metadata.getVersion(), metadata);
    if (versions.size() > MAX_VERSION_COUNT) {
      versions.pollFirstEntry();
    }
  }

  /** Returns {@code metadata} for a node that has {@code baseVersion}: whole if that is unknown. */
  ClusterMetadata encodeMetadata(ClusterMetadata metadata, long baseVersion) {
    ClusterMetadata base = versions.get(baseVersion);
    return base == null ? metadata : MetadataTables.encodeDeltas(base, metadata);
  }

  /** Throws {@link DeltaBaseException} if {@code encoded} has deltas against unknown tables. */
  ClusterMetadata decodeMetadata(ClusterMetadata encoded) {
    return MetadataTables.decodeDeltas(
        versions.getOrDefault(encoded.getDeltaBaseVersion(), ClusterMetadata.getDefaultInstance()),
        encoded);
  }
}
