package dev.surety.core.port;

/**
 * Whether a node has the token of an account.
 *
 * @param error if it has none, why the last request for the account or to its resolver failed, or
 *     empty
 */
public record CredentialStatus(boolean isUsable, String error) {
  public static final CredentialStatus USABLE = new CredentialStatus(true, "");
}
