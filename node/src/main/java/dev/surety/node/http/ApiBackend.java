package dev.surety.node.http;

import dev.surety.connectors.ConnectorRegistry;
import dev.surety.core.port.Clock;
import dev.surety.core.schedule.ProviderStatus;
import dev.surety.node.MetadataService;
import dev.surety.node.RequestRouter;
import dev.surety.node.StatusService;
import dev.surety.node.http.transport.RequestHandler;
import java.util.List;
import java.util.function.Supplier;

/**
 * The services behind the HTTP API.
 *
 * @param workerEndpoint takes over an authorized {@code GET /v1/worker}
 */
public record ApiBackend(
    String nodeId,
    Clock clock,
    RequestRouter router,
    MetadataService metadata,
    StatusService status,
    Supplier<List<ProviderStatus>> providerStatuses,
    ConnectorRegistry connectors,
    RequestHandler workerEndpoint) {}
