package dev.surety.sdk.connector;

/**
 * A configuration key of a connector.
 *
 * @param secret the configuration holds a reference, which the runtime resolves for each call; the
 *     value is removed from all evidence
 */
public record Setting(String name, boolean required, boolean secret) {
  public static Setting required(String name) {
    return new Setting(name, true, false);
  }

  public static Setting optional(String name) {
    return new Setting(name, false, false);
  }

  public Setting asSecret() {
    return new Setting(name, required, true);
  }
}
