package dev.surety.protocol;

/**
 * The versions of the replicated commands. Every log entry names the version by whose rules it is
 * applied, so that replicas of different releases compute the same state from it.
 */
public final class FeatureVersions {
  /** Entries from before feature versions. They are still applied, but no longer proposed. */
  public static final int UNVERSIONED = 0;

  /** The newest version that this release can apply. */
  public static final int LATEST = 1;

  private FeatureVersions() {}
}
