package dev.surety.connectors;

import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.InvalidObligationException;

/** Implemented by a built-in connector that can send only a fixed set of payload fields. */
public interface PayloadSchema {
  /** Throws {@link InvalidObligationException} if a request would drop a field with a value. */
  void rejectUnknownFields(Call call);

  /** The same for values below the top level, which releases up to 0.4.0 dropped. */
  default void rejectUnknownNestedFields(Call call) {}
}
