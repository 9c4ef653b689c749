package dev.surety.connectors;

import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.InvalidSettingException;
import java.util.Map;
import java.util.Set;

/** Implemented by a built-in connector whose settings describe the provider's API. */
public interface StructuredSettings {
  /** Returns the settings that are YAML mappings, which the connector gets as JSON. */
  Set<String> listStructuredSettings();

  /** Throws {@link InvalidSettingException} unless {@code settings} implement {@code contract}. */
  void validateContract(Map<String, String> settings, Contract contract);
}
