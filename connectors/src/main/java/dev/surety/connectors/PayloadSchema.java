package dev.surety.connectors;

import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.InvalidObligationException;

/** Implemented by a built-in connector that can send only a fixed set of payload fields. */
public interface PayloadSchema {
  /** Throws {@link InvalidObligationException} if a request would drop a field with a value. */
  void rejectUnknownFields(Call call);
}
