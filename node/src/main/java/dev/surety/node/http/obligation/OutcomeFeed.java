package dev.surety.node.http.obligation;

import dev.surety.node.Messages;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.EnumNames;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.Listing;
import dev.surety.node.http.PageToken;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.Route;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Limits;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OutcomeCursor;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ReadOutcomesRequest;
import dev.surety.protocol.ReadOutcomesResponse;
import dev.surety.protocol.SentEvents;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Fills one page of the outcome feed. Partitions take turns, so that a busy one hides no other.
 *
 * <p>The feed skips to {@code since} and stops at {@code until}. Between them it reads one key for
 * each chunk of outcomes, and the records of those that match.
 */
final class OutcomeFeed {
  private static final Map<OutcomeKind, List<Cause>> CAUSES_BY_KIND =
      new EnumMap<>(
          Map.of(
              OutcomeKind.OUTCOME_KIND_FULFILLED, List.of(Cause.CAUSE_NONE),
              OutcomeKind.OUTCOME_KIND_EXPIRED,
                  List.of(Cause.CAUSE_DEADLINE, Cause.CAUSE_CANCELLED, Cause.CAUSE_SUPERSEDED),
              OutcomeKind.OUTCOME_KIND_FAILED,
                  List.of(Cause.CAUSE_DECLINED, Cause.CAUSE_INVALID, Cause.CAUSE_OUTCOME_UNKNOWN)));

  private final ApiContext api;
  private final Exchange exchange;
  private final ReadOutcomesRequest filter;
  private final String listingKey;
  private final int limit;
  private final OutcomeCursor.Builder cursor;
  private final List<ObligationView> items = new ArrayList<>();
  private int partition;
  private long byteCount;
  private int continuationCount;

  private OutcomeFeed(ApiContext api, Exchange exchange) {
    this.api = api;
    this.exchange = exchange;
    filter = parseFilter();
    limit = (int) exchange.getLong("limit", Listing.DEFAULT_PAGE_SIZE, 1, Limits.MAX_PAGE_SIZE);
    ClusterMetadata metadata = api.getMetadata();
    listingKey =
        metadata.getConfiguration().getClusterId() + HexFormat.of().formatHex(filter.toByteArray());
    int recoveryCount = metadata.getConfiguration().getRecoveryCount();
    String text = exchange.getParameter("cursor");
    if (text.isEmpty()) {
      cursor =
          OutcomeCursor.newBuilder()
              .setRecoveryCount(recoveryCount)
              .setRecoveryId(metadata.getConfiguration().getRecoveryId())
              .setStartedAtMs(
                  exchange.getParameter("since").isEmpty()
                      ? api.backend().clock().getTimeRange().latestMs()
                      : 0)
              .addAllPositions(Collections.nCopies(metadata.getPartitionsCount(), 0L));
      return;
    }
    PageToken token =
        PageToken.decodeToken(listingKey, text)
            .orElseThrow(
                () ->
                    Refusals.createUnexpected(
                        "cursor", "the cursor of a page with the same filters", text));
    partition = token.partition();
    cursor = Messages.parseMessage(OutcomeCursor.parser(), token.key().toByteArray()).toBuilder();
    cursor.clearCaughtUpCount(); // Those partitions can have new outcomes since.
    if (cursor.getRecoveryCount() > recoveryCount) {
      requireRecentMetadata("cursor");
    }
    if (cursor.getRecoveryCount() != recoveryCount
        || cursor.getRecoveryId() != metadata.getConfiguration().getRecoveryId()) {
      throw createRecoveryConflict();
    }
    int partitionCount = metadata.getPartitionsCount();
    if (partition < 0
        || partition >= partitionCount
        || cursor.getPositionsCount() != partitionCount
        || cursor.getPositionsList().stream().anyMatch(position -> position < 0)) {
      throw Refusals.createUnexpected("cursor", "the cursor of a page", text);
    }
  }

  static Route createRoute(ApiContext api) {
    return Route.get(
        "/v1/outcomes",
        Route.Access.READ_FILTERED,
        exchange -> new OutcomeFeed(api, exchange).fillPage(),
        "provider",
        "processor",
        "outcome",
        "reason",
        "prefix",
        "since",
        "until",
        "limit",
        "cursor");
  }

  private void fillPage() {
    boolean caughtUp = cursor.getCaughtUpCount() == cursor.getPositionsCount();
    if (caughtUp
        || items.size() >= limit
        || byteCount >= Listing.MAX_PAGE_BYTES
        || continuationCount >= Listing.MAX_CONTINUATION_COUNT) {
      cursor.clearCaughtUpCount();
      var token = new PageToken(partition, cursor.build().toByteString());
      exchange.sendPage(
          byteCount + 1024L * items.size(),
          json -> {
            Json.writeObjects(json, "outcomes", items, ObligationJson::writeFeedEntry);
            json.writeStringField("cursor", token.encodeToken(listingKey));
            json.writeBooleanField("caught_up", caughtUp);
          });
      return;
    }
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setReadOutcomes(
                filter.toBuilder()
                    .setPosition(cursor.getPositions(partition))
                    .setStartedAtMs(cursor.getStartedAtMs())
                    .setLimit(limit - items.size()))
            .build();
    exchange.whenComplete(
        api.pages().readPage(partition, request), response -> addItems(response.getOutcomes()));
  }

  /** An isolated node may have missed the recovery or the name that {@code parameter} has. */
  private void requireRecentMetadata(String parameter) {
    if (!api.backend().metadata().isCopyRecent()) {
      throw new ApiException(
          503, parameter + ": this node has not heard from a majority, and cannot verify it");
    }
  }

  private static ApiException createRecoveryConflict() {
    return new ApiException(
        409,
        "cursor: the cluster was restored or recovered since it was issued. Start again without it");
  }

  private void addItems(ReadOutcomesResponse page) {
    // The request may have arrived before this node learned of a restore.
    if (page.getRecoveryCount() > cursor.getRecoveryCount()
        && !exchange.getParameter("cursor").isEmpty()) {
      throw createRecoveryConflict();
    }
    items.addAll(page.getObligationsList());
    byteCount += page.getSerializedSize();
    continuationCount += page.getCaughtUp() ? 0 : 1;
    cursor
        .setPositions(partition, page.getNextPosition())
        .setCaughtUpCount(page.getCaughtUp() ? cursor.getCaughtUpCount() + 1 : 0);
    partition = (partition + 1) % cursor.getPositionsCount();
    fillPage();
  }

  private ReadOutcomesRequest parseFilter() {
    ClusterConfiguration configuration = api.getMetadata().getConfiguration();
    return ReadOutcomesRequest.newBuilder()
        .setStreamPrefix(Listing.getStreamPrefix(exchange))
        .setProvider(
            parseName(
                "provider",
                SentEvents.listProviders(configuration).stream()
                    .map(ProviderDefinition::getName)
                    .toList()))
        .setProcessorId(
            parseName(
                "processor",
                configuration.getProcessorsList().stream()
                    .map(ProcessorDefinition::getId)
                    .toList()))
        .addAllCauses(
            parseCauses(exchange.getParameter("outcome"), exchange.getParameter("reason")))
        .setSinceMs(QueryParameters.parseTimeMs(exchange, "since", 0))
        .setUntilMs(QueryParameters.parseTimeMs(exchange, "until", Long.MAX_VALUE))
        .build();
  }

  /** Refuses an unknown name, which would look like a provider or processor without failures. */
  private String parseName(String parameter, List<String> names) {
    String name = exchange.getParameter(parameter);
    if (!name.isEmpty() && !names.contains(name)) {
      requireRecentMetadata(parameter);
      throw Refusals.createUnexpected(parameter, "the name of a " + parameter, name);
    }
    return name;
  }

  private static List<Cause> parseCauses(String outcome, String reason) {
    List<Cause> causes =
        outcome.isEmpty()
            ? CAUSES_BY_KIND.values().stream().flatMap(List::stream).toList()
            : Objects.requireNonNull(
                CAUSES_BY_KIND.get(
                    EnumNames.parseName("outcome", outcome, List.copyOf(CAUSES_BY_KIND.keySet()))));
    return reason.isEmpty() ? causes : List.of(EnumNames.parseName("reason", reason, causes));
  }
}
