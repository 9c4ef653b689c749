package dev.surety.connectors;

import dev.surety.protocol.ProviderDefinition;
import java.util.List;
import java.util.Map;

/**
 * A node's configuration file.
 *
 * @param digests by provider name, of the file's own keys and values. They do not change with a
 *     release's defaults or with what a connector declares
 */
public record ConfigurationFile(List<ProviderDefinition> providers, Map<String, String> digests) {}
