package dev.surety.node.cluster;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.Member;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Explains why a cluster with the data of release 0.1.0 or 0.2.0 does not serve yet. */
public final class UpgradeStatus {
  private UpgradeStatus() {}

  /** Returns whether the committed feature version keeps every leader from serving. */
  static boolean isBelowServedVersion(ClusterMetadata metadata) {
    return metadata.getVersion() > 0
        && FeatureVersions.getCommitted(metadata.getConfiguration())
            < FeatureVersions.OLDEST_SERVED;
  }

  /** Returns null unless a member that is down, or is refused as too old, causes that. */
  public static @Nullable String findOutageReason(ClusterMetadata metadata, ClusterView view) {
    return findOutageReason(metadata, id -> view.getStatus(id) != null);
  }

  static @Nullable String findOutageReason(ClusterMetadata metadata, Predicate<String> isRunning) {
    if (!isBelowServedVersion(metadata)) {
      return null;
    }
    List<String> missingIds =
        metadata.getMembersList().stream()
            .filter(member -> member.getFeatureVersion() < FeatureVersions.OLDEST_SERVED)
            .map(Member::getId)
            .filter(isRunning.negate())
            .toList();
    return missingIds.isEmpty()
        ? null
        : ("The upgrade from release 0.1.0 or 0.2.0 waits for %s; start every member with this"
                + " release, on an empty data directory if its own is lost, or remove a member"
                + " that holds no replica")
            .formatted(String.join(", ", missingIds));
  }
}
