package dev.surety.core.metadata;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Explains why a cluster with the data of release 0.1.0 or 0.2.0 does not serve yet. */
public final class UpgradeStatus {
  private UpgradeStatus() {}

  /** Returns null unless the committed feature version keeps every leader from serving. */
  public static @Nullable String findOutageReason(ClusterMetadata metadata) {
    if (metadata.getVersion() == 0
        || FeatureVersions.getCommitted(metadata.getConfiguration())
            >= FeatureVersions.OLDEST_SERVED) {
      return null;
    }
    List<String> oldIds =
        metadata.getMembersList().stream()
            .filter(member -> member.getFeatureVersion() < FeatureVersions.OLDEST_SERVED)
            .map(Member::getId)
            .toList();
    return oldIds.isEmpty()
        ? "The cluster is raising its feature version after an upgrade"
        : ("No stream is served until every member has run this release, and %s last ran 0.1.0 or"
                + " 0.2.0; start each with this release, or drain and remove it")
            .formatted(String.join(", ", oldIds));
  }
}
