package dev.surety.connectors;

import dev.surety.sdk.connector.Call;

/** A connector whose settings declare the templates of its headers. */
public interface HeaderTemplates {
  /** Whether the template of header {@code name} has a placeholder other than the token. */
  boolean hasObligationPlaceholder(Call call, String name);
}
