package dev.surety.node.http.cluster;

import com.google.protobuf.ByteString;
import dev.surety.core.rerun.RerunRules;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.BulkSource;
import dev.surety.node.http.EnumNames;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Listing;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.RequestFields;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RerunPosition;
import dev.surety.protocol.Rollout;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.Rule;
import dev.surety.protocol.Selector;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Pauses, resumes and removes a processor, and acts on its obligations and events in bulk. */
public final class ProcessorRoutes {
  private static final String PATH = "/v1/processors/{processor}";
  private static final List<FailureReason> FAILURE_REASONS =
      List.copyOf(
          EnumSet.complementOf(
              EnumSet.of(FailureReason.FAILURE_REASON_UNSPECIFIED, FailureReason.UNRECOGNIZED)));

  private final ApiContext api;

  public ProcessorRoutes(ApiContext api) {
    this.api = api;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.post(
            PATH + "/pause",
            Access.ADMIN,
            exchange ->
                changeProcessor(exchange, MetadataCommand.newBuilder()::setPauseProcessorId)),
        Route.post(
            PATH + "/resume",
            Access.ADMIN,
            exchange ->
                changeProcessor(exchange, MetadataCommand.newBuilder()::setResumeProcessorId)),
        Route.delete(
            PATH,
            Access.ADMIN,
            exchange ->
                changeProcessor(exchange, MetadataCommand.newBuilder()::setRemoveProcessorId)),
        Route.post(PATH + "/rollout", Access.ADMIN, this::setRollout),
        Route.post(
            PATH + "/promote",
            Access.ADMIN,
            exchange ->
                changeProcessor(exchange, MetadataCommand.newBuilder()::setPromoteProcessorId)),
        Route.post(
            PATH + "/abort",
            Access.ADMIN,
            exchange ->
                changeProcessor(exchange, MetadataCommand.newBuilder()::setAbortProcessorId)),
        createBulkRoute("/cancel", BulkAction.BULK_ACTION_CANCEL, "version", "provider"),
        createBulkRoute("/retry", BulkAction.BULK_ACTION_RETRY, "version", "reason"),
        createBulkRoute("/skip", BulkAction.BULK_ACTION_SKIP, "version", "reason"),
        createBulkRoute(
            "/deliver-timers", BulkAction.BULK_ACTION_DELIVER_TIMERS, "version", "timer_name"),
        createBulkRoute("/rerun", BulkAction.BULK_ACTION_RERUN, "override"));
  }

  static String describeState(ClusterConfiguration configuration, String processorId) {
    if (configuration.getRemovedProcessorIdsList().contains(processorId)) {
      return "removed";
    }
    return configuration.getPausedProcessorIdsList().contains(processorId) ? "paused" : "active";
  }

  private Route createBulkRoute(String suffix, BulkAction action, String... filters) {
    String[] query =
        Stream.concat(
                Stream.of(filters),
                Stream.of("since", "until", "prefix", "stream", "dry_run", "limit", "page_token"))
            .toArray(String[]::new);
    return Route.post(
        PATH + suffix,
        Access.ADMIN,
        exchange -> {
          Stream.of(query).forEach(name -> QueryParameters.getNonEmpty(exchange, name));
          RequestFields.readFields(
              exchange,
              List.of("comment"),
              fields ->
                  exchange.whenComplete(
                      api.readCurrentMetadata(),
                      metadata ->
                          runBulkAction(exchange, action, fields, metadata.getConfiguration())));
        },
        query);
  }

  private void runBulkAction(
      Exchange exchange,
      BulkAction action,
      RequestFields fields,
      ClusterConfiguration configuration) {
    Selector.Builder selector = QueryParameters.parseSelector(exchange);
    String id = selector.getProcessorId();
    ProcessorDefinition processor =
        configuration.getProcessorsList().stream()
            .filter(each -> each.getId().equals(id))
            .findAny()
            .orElseThrow(
                () ->
                    new ApiException(
                        404, "processor: " + Refusals.quoteValue(id) + " is not registered"));
    if (action != BulkAction.BULK_ACTION_CANCEL
        && configuration.getRemovedProcessorIdsList().contains(id)) {
      throw new ApiException(409, "processor: " + Refusals.quoteValue(id) + " was removed");
    }
    if (action == BulkAction.BULK_ACTION_RERUN && !selector.hasSinceMs()) {
      throw Refusals.createInvalid("since", "is required");
    }
    selectFailures(exchange, action, selector, configuration);
    BulkRequest.Builder request =
        BulkRequest.newBuilder()
            .setAction(action)
            .setSelector(selector)
            .addAllOverrides(parseOverrides(exchange, configuration))
            .setDryRun(QueryParameters.parseFlag(exchange, "dry_run"));
    String query = request.toString();
    if (action == BulkAction.BULK_ACTION_SKIP || action == BulkAction.BULK_ACTION_DELIVER_TIMERS) {
      // The router repeats a page after an election. That must not skip an event that parked since.
      long nowMs = api.backend().clock().getTimeRange().latestMs() + 1;
      selector.setUntilMs(selector.hasUntilMs() ? Math.min(selector.getUntilMs(), nowMs) : nowMs);
    }
    request
        .setSelector(selector)
        .setOperator(exchange.getPrincipal().name())
        .setComment(fields.getText("comment"))
        .setConfigurationVersion(configuration.getVersion());
    ByteString startToken =
        action == BulkAction.BULK_ACTION_RERUN
            ? RerunPosition.newBuilder()
                .setProcessorVersion(processor.getVersion())
                .build()
                .toByteString()
            : ByteString.EMPTY;
    var source = new BulkSource(request.build(), query, exchange.getDeadlineMs(), startToken);
    new Listing<>(api, exchange, source).fillPage();
  }

  private static List<String> parseOverrides(
      Exchange exchange, ClusterConfiguration configuration) {
    String text = exchange.getParameter("override");
    if (text.isEmpty()) {
      return List.of();
    }
    List<String> names = Stream.of(text.split(",", -1)).distinct().toList();
    if (!RerunRules.OVERRIDABLE_REFUSALS.containsAll(names)) {
      throw Refusals.createInvalid(
          "override",
          "expected some of %s, actual %s"
              .formatted(RerunRules.OVERRIDABLE_REFUSALS, Refusals.quoteValue(text)));
    }
    // A leader of release 0.4.0 would not record it.
    if (!Rule.LATER_OUTPUTS.holdsAt(configuration.getFeatureVersion())) {
      throw new ApiException(409, "override: needs feature version 4. Upgrade every node");
    }
    return names;
  }

  private static void selectFailures(
      Exchange exchange,
      BulkAction action,
      Selector.Builder selector,
      ClusterConfiguration configuration) {
    String reason = exchange.getParameter("reason");
    if (action == BulkAction.BULK_ACTION_DELIVER_TIMERS) {
      selector
          .setFailureReason(FailureReason.FAILURE_REASON_UNDECLARED_TIMER)
          .setTimerName(exchange.getParameter("timer_name"));
    } else if (!reason.isEmpty()) {
      selector.setFailureReason(EnumNames.parseName("reason", reason, FAILURE_REASONS));
    } else {
      return;
    }
    // A leader of release 0.3.0 would ignore the selection.
    if (!Rule.FAILURE_IDS.holdsAt(configuration.getFeatureVersion())) {
      throw new ApiException(
          409, "Selecting failures by their reason needs feature version 3. Upgrade every node");
    }
  }

  private void setRollout(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        List.of("version", "percent"),
        fields -> {
          Rollout.Builder rollout =
              Rollout.newBuilder()
                  .setVersion((int) fields.getLong("version", 1, Integer.MAX_VALUE))
                  .setPercent((int) fields.getLong("percent", 0, 100));
          changeProcessor(
              exchange,
              id -> MetadataCommand.newBuilder().setSetRollout(rollout.setProcessorId(id)));
        });
  }

  private void changeProcessor(
      Exchange exchange, Function<String, MetadataCommand.Builder> createCommand) {
    String id = exchange.getParameter("processor");
    MetadataCommand.Builder command = createCommand.apply(id);
    exchange.sendJson(
        api.submitCommand(exchange, command).thenCompose(this::awaitPartitions),
        (json, metadata) -> {
          json.writeStringField("id", id);
          json.writeStringField("state", describeState(metadata.getConfiguration(), id));
          Rollout aborted = Rollouts.findLastAbort(metadata.getConfiguration(), id);
          if (command.hasAbortProcessorId() && aborted != null) {
            json.writeNumberField("aborted_version", aborted.getVersion());
          }
        });
  }

  /** Completes once every partition has committed the configuration of {@code metadata}. */
  private CompletableFuture<ClusterMetadata> awaitPartitions(ClusterMetadata metadata) {
    PartitionRequest barrier =
        PartitionRequest.newBuilder()
            .setBulk(
                BulkRequest.newBuilder()
                    .setConfigurationVersion(metadata.getConfiguration().getVersion()))
            .build();
    return api.requestAllPartitions(metadata, barrier).thenApply(_ -> metadata);
  }
}
