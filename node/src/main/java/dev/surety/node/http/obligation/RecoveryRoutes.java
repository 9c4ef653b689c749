package dev.surety.node.http.obligation;

import com.google.protobuf.ByteString;
import dev.surety.core.metadata.DeployConfirmation;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.BulkSource;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.Listing;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.RequestFields;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ConfirmDeploys;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.Rule;
import dev.surety.protocol.Selector;
import dev.surety.protocol.SentEvents;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides in bulk about what a recovery has withheld or lost, and about the timers that imports
 * discard.
 */
public final class RecoveryRoutes {
  private static final List<String> COMMON_PARAMETERS =
      List.of("processor", "since", "until", "prefix", "stream", "dry_run", "limit", "page_token");

  private final ApiContext api;

  public RecoveryRoutes(ApiContext api) {
    this.api = api;
  }

  public List<Route> listRoutes() {
    List<String> comment = List.of("comment");
    return List.of(
        Route.post("/v1/recovery/confirm-deploys", Access.ADMIN, this::confirmDeploys),
        createRoute(
            "/v1/recovery/resolve",
            BulkAction.BULK_ACTION_RESOLVE,
            List.of("listed_at", "provider"),
            ObligationRoutes.FINDING_FIELDS),
        createRoute(
            "/v1/recovery/resubmit",
            BulkAction.BULK_ACTION_RESUBMIT,
            List.of("overtaken", "provider"),
            comment),
        createRoute(
            "/v1/recovery/confirm-timers",
            BulkAction.BULK_ACTION_CONFIRM_TIMERS,
            List.of("timer_name"),
            comment),
        createRoute(
            "/v1/timers/restore",
            BulkAction.BULK_ACTION_RESTORE_TIMERS,
            List.of("overdue", "timer_name"),
            comment));
  }

  private void confirmDeploys(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        List.of("processors"),
        fields -> {
          if (!fields.hasField("processors")) {
            throw Refusals.createInvalid("processors", "is required");
          }
          MetadataCommand.Builder command =
              MetadataCommand.newBuilder()
                  .setConfirmDeploys(
                      ConfirmDeploys.newBuilder()
                          .addAllProcessorIds(fields.getStrings("processors")));
          exchange.sendJson(
              api.readCurrentMetadata()
                  .thenCompose(
                      metadata -> {
                        if (!Rule.CONFIRMED_DEPLOYS.holdsAt(
                            metadata.getConfiguration().getFeatureVersion())) {
                          throw new ApiException(
                              409,
                              "This action needs feature version 4. Finish upgrading the nodes");
                        }
                        return api.submitCommand(exchange, command);
                      }),
              (json, metadata) ->
                  Json.writeStrings(
                      json,
                      "awaited_processors",
                      DeployConfirmation.listAwaitedIds(metadata.getConfiguration())));
        });
  }

  private Route createRoute(
      String path, BulkAction action, List<String> parameters, List<String> bodyFields) {
    List<String> query = Stream.concat(parameters.stream(), COMMON_PARAMETERS.stream()).toList();
    return Route.post(
        path,
        Access.ADMIN,
        exchange -> {
          query.forEach(parameter -> QueryParameters.getNonEmpty(exchange, parameter));
          RequestFields.readFields(
              exchange,
              bodyFields,
              fields ->
                  exchange.whenComplete(
                      api.readCurrentMetadata(),
                      metadata ->
                          runAction(exchange, action, fields, metadata.getConfiguration())));
        },
        query.toArray(String[]::new));
  }

  private void runAction(
      Exchange exchange,
      BulkAction action,
      RequestFields fields,
      ClusterConfiguration configuration) {
    if (!Rule.WITHHELD_WORK.holdsAt(configuration.getFeatureVersion())) {
      throw new ApiException(
          409, "This action needs feature version 3. Finish upgrading the nodes");
    }
    Selector selector =
        QueryParameters.parseSelector(exchange)
            .setTimerName(exchange.getParameter("timer_name"))
            .build();
    requireKnownNames(selector, configuration);
    BulkRequest.Builder request =
        BulkRequest.newBuilder()
            .setAction(action)
            .setSelector(selector)
            .setIncludesOverdue(QueryParameters.parseFlag(exchange, "overdue"))
            .setIncludesOvertaken(QueryParameters.parseFlag(exchange, "overtaken"))
            .setDryRun(QueryParameters.parseFlag(exchange, "dry_run"));
    if (action == BulkAction.BULK_ACTION_RESOLVE) {
      request.setFinding(ObligationRoutes.parseOutcome(fields));
      if (request.getFinding().getCause() == Cause.CAUSE_OUTCOME_UNKNOWN) {
        throw Refusals.createUnexpected("reason", "declined or invalid", "outcome_unknown");
      }
      if (exchange.getParameter("listed_at").isEmpty()) {
        throw new ApiException(
            400, "listed_at: is required. Give the time at which you listed the withheld work");
      }
      request.setListedAtMs(QueryParameters.parseTimeMs(exchange, "listed_at", 0));
      // A node's clock may differ a little from that of the node which gave the time.
      if (request.getListedAtMs() > api.backend().clock().getTimeRange().latestMs() + 1000) {
        throw new ApiException(
            400,
            "listed_at: is in the cluster's future. Take it from `surety cluster time`, and list"
                + " the withheld work again");
      }
    }
    String query = request.toString();
    request
        .setOperator(exchange.getPrincipal().name())
        .setComment(fields.getText("comment"))
        .setConfigurationVersion(configuration.getVersion());
    var source = new BulkSource(request.build(), query, exchange.getDeadlineMs(), ByteString.EMPTY);
    new Listing<>(api, exchange, source).fillPage();
  }

  /** A mistyped name would select nothing, which looks as if nothing were left. */
  private static void requireKnownNames(Selector selector, ClusterConfiguration configuration) {
    String provider = selector.getProvider();
    if (!provider.isEmpty()
        && SentEvents.listProviders(configuration).stream()
            .noneMatch(each -> each.getName().equals(provider))) {
      throw new ApiException(404, "provider: " + Refusals.quoteValue(provider) + " is not defined");
    }
    String id = selector.getProcessorId();
    if (!id.isEmpty()
        && configuration.getProcessorsList().stream().noneMatch(each -> each.getId().equals(id))) {
      throw new ApiException(404, "processor: " + Refusals.quoteValue(id) + " is not registered");
    }
  }
}
