package dev.surety.node.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Limits;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.StreamHash;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Fills one page of a listing, from one stream's partition or from all partitions in turn. */
public final class Listing<T extends Message> {
  /** One kind of item. */
  public interface Source<T> extends Json.Fields<T> {
    /** Returns the name of the response's array. */
    String getField();

    PartitionRequest.Builder createRequest(ByteString pageToken, int limit);

    /** Returns a text that is the same for all pages of one listing, and for no other listing. */
    default String describeQuery() {
      return createRequest(ByteString.EMPTY, 1).toString();
    }

    List<T> getItems(PartitionResponse response);

    ByteString getNextPageToken(PartitionResponse response);

    String getStream(T item);

    /** Returns the page token with which each partition's scan starts. */
    default ByteString getStartToken() {
      return ByteString.EMPTY;
    }

    /** Whether a request changes its items, which the caller then cannot fetch again. */
    default boolean isMutating() {
      return false;
    }
  }

  public static final int DEFAULT_PAGE_SIZE = 100;
  public static final int MAX_PAGE_BYTES = 4 << 20;

  /** Scans that did not reach the end of their partition. Bounds the work of a sparse filter. */
  public static final int MAX_CONTINUATION_COUNT = 32;

  /** What an item's JSON takes beyond its serialized size. */
  private static final long ITEM_BYTES = 1024;

  private final ApiContext api;
  private final Exchange exchange;
  private final Source<T> source;
  private final String stream;
  private final String listingKey;
  private final int limit;
  private final int endPartition;
  private final List<T> items = new ArrayList<>();
  private PageToken position;
  private long byteCount;
  private int continuationCount;

  /** Whether a partition has answered a mutating request of this page. */
  private boolean mutated;

  public Listing(ApiContext api, Exchange exchange, Source<T> source) {
    this.api = api;
    this.exchange = exchange;
    this.source = source;
    ClusterMetadata metadata = api.getMetadata();
    stream = exchange.getStream();
    listingKey =
        String.join(
            "\n", metadata.getConfiguration().getClusterId(), source.describeQuery(), stream);
    limit = (int) exchange.getLong("limit", DEFAULT_PAGE_SIZE, 1, Limits.MAX_PAGE_SIZE);
    int partitionCount = metadata.getPartitionsCount();
    int firstPartition = stream.isEmpty() ? 0 : StreamHash.getPartition(stream, partitionCount);
    endPartition = stream.isEmpty() ? partitionCount : firstPartition + 1;
    String token = exchange.getParameter("page_token");
    position =
        token.isEmpty()
            ? new PageToken(firstPartition, source.getStartToken())
            : PageToken.parseToken(listingKey, token);
  }

  /** Returns the longer of the request's {@code prefix} and its token's stream prefix. */
  public static String getStreamPrefix(Exchange exchange) {
    String requested = exchange.getParameter("prefix");
    String permitted = exchange.getPrincipal().streamPrefix();
    if (permitted.startsWith(requested)) {
      return permitted;
    }
    if (!requested.startsWith(permitted)) {
      throw new ApiException(
          403,
          "prefix: the token is limited to streams with the prefix "
              + Refusals.quoteValue(permitted));
    }
    return requested;
  }

  public void fillPage() {
    if (position.partition() >= endPartition
        || items.size() >= limit
        || byteCount >= MAX_PAGE_BYTES
        || continuationCount >= MAX_CONTINUATION_COUNT) {
      sendItems();
      return;
    }
    if (source.isMutating() && !mutated && ITEM_BYTES * limit >= Exchange.LARGE_BODY_BYTES) {
      // Overload must refuse the request before its first change, and not its response after that.
      if (!api.responseBudget().canReserve(exchange, Exchange.LARGE_BODY_BYTES)) {
        throw PendingOutput.createRefusal(api);
      }
    }
    PartitionRequest request =
        source.createRequest(position.key(), limit - items.size()).setStream(stream).build();
    CompletableFuture<PartitionResponse> response =
        api.pages().readPage(position.partition(), request);
    if (!mutated) {
      exchange.whenComplete(response, this::addItems);
      return;
    }
    // The page ends at a partition that refuses, and its token makes the next request try again.
    exchange.whenComplete(
        response.thenApply(Optional::of).exceptionally(this::ignoreRefusal),
        result -> result.ifPresentOrElse(this::addItems, this::sendItems));
  }

  /** Rethrows unless the partition has changed nothing, so that the page's items are complete. */
  private Optional<PartitionResponse> ignoreRefusal(Throwable failure) {
    ApiException problem = Problems.toApiException(failure);
    if (problem.getStatus() >= 500) {
      throw problem;
    }
    return Optional.empty();
  }

  private void sendItems() {
    boolean atEnd = position.partition() >= endPartition;
    long pageBytes = byteCount + ITEM_BYTES * items.size();
    Json.Content fields =
        json -> {
          Json.writeObjects(json, source.getField(), items, source);
          Json.writeText(json, "next_page_token", atEnd ? "" : position.encodeToken(listingKey));
        };
    if (mutated) {
      exchange.sendChangesPage(pageBytes, fields);
    } else {
      exchange.sendPage(pageBytes, fields);
    }
  }

  private void addItems(PartitionResponse response) {
    mutated = source.isMutating();
    for (T item : source.getItems(response)) {
      if (exchange.getPrincipal().canAccessStream(source.getStream(item))) {
        items.add(item);
        byteCount += item.getSerializedSize();
      }
    }
    ByteString nextKey = source.getNextPageToken(response);
    if (nextKey.isEmpty()) {
      position = new PageToken(position.partition() + 1, source.getStartToken());
    } else {
      position = new PageToken(position.partition(), nextKey);
      continuationCount++;
    }
    fillPage();
  }
}
