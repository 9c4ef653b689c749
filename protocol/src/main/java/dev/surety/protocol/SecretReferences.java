package dev.surety.protocol;

/** The forms in which a provider's setting names a secret. */
public final class SecretReferences {
  public static final String ENVIRONMENT_PREFIX = "env:";
  public static final String FILE_PREFIX = "file:";

  private SecretReferences() {}

  public static boolean hasPrefix(String value) {
    return value.startsWith(ENVIRONMENT_PREFIX) || value.startsWith(FILE_PREFIX);
  }
}
