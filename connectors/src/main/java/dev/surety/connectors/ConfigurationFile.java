package dev.surety.connectors;

import dev.surety.protocol.ProviderDefinition;
import java.util.List;

/**
 * A node's configuration file.
 *
 * @param digest of the file's own keys and values. It does not change with a release's defaults or
 *     with what a connector declares
 * @param registry the connectors with which it was parsed
 */
public record ConfigurationFile(
    List<ProviderDefinition> providers, long digest, ConnectorRegistry registry) {}
