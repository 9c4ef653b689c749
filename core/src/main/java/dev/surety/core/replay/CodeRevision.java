package dev.surety.core.replay;

/**
 * A processor's version, and one build of it.
 *
 * @param buildNumber that of a {@link ProcessorBuild}, or 0 if the build is unknown
 */
public record CodeRevision(int version, int buildNumber) {
  /** An unknown build is neither older nor newer than another build of its version. */
  public boolean isOlderThan(CodeRevision other) {
    return version == other.version
        ? buildNumber != 0 && buildNumber < other.buildNumber
        : version < other.version;
  }
}
