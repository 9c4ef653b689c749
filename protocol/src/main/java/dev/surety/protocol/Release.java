package dev.surety.protocol;

/**
 * Names the feature version of this release. docs/internals/storage-format.md says when to raise
 * it.
 */
final class Release {
  private Release() {}

  static int getFeatureVersion() {
    return FeatureVersions.FOURTH;
  }
}
