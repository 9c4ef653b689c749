package dev.surety.protocol;

/** Only a newer release can apply some replicated data. Nothing of it was applied. */
public final class NewerFeatureException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  public NewerFeatureException(String finding) {
    super(
        finding
            + ", but this release supports feature versions up to "
            + FeatureVersions.LATEST
            + "; upgrade this node");
  }
}
