package dev.surety.protocol;

/**
 * The versions of the replicated commands. Every log entry names the version by whose rules it is
 * applied, so that replicas of different releases compute the same state from it.
 */
public final class FeatureVersions {
  /** Entries from before feature versions. They are still applied, but no longer proposed. */
  public static final int UNVERSIONED = 0;

  /** The version of a cluster that has never raised it. */
  public static final int INITIAL = 1;

  /** The rules and commands that release 0.3.0 added. */
  public static final int SECOND = 2;

  /** The rules and commands that release 0.4.0 added. */
  public static final int THIRD = 3;

  /** The rules and commands that release 0.5.0 added. */
  public static final int FOURTH = 4;

  /** No partition leader serves below this version. Its older entries are still applied. */
  public static final int OLDEST_SERVED = SECOND;

  /** The newest version that this release can apply. */
  public static final int LATEST = Release.getFeatureVersion();

  private FeatureVersions() {}

  /** Returns the version that the cluster has committed, by which leaders propose. */
  public static int getCommitted(ClusterConfigurationOrBuilder configuration) {
    return Math.max(INITIAL, configuration.getFeatureVersion());
  }

  /** Throws {@link NewerFeatureException} if {@code subject} has too new a {@code version}. */
  public static void requireSupported(String subject, int version) {
    if (version > LATEST) {
      throw new NewerFeatureException(subject + " has feature version " + version);
    }
  }
}
