package dev.surety.connectors;

/** A configuration that is refused. The message names the cause, and never holds a secret. */
public final class ConfigurationException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigurationException(String message) {
    super(message);
  }
}
