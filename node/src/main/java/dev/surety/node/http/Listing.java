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

/** Fills one page of a listing, from one stream's partition or from all partitions in turn. */
final class Listing<T extends Message> {
  /** One kind of item. */
  interface Source<T> extends Json.Fields<T> {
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
  }

  static final int DEFAULT_PAGE_SIZE = 100;
  static final int MAX_PAGE_BYTES = 4 << 20;

  /** Scans that did not reach the end of their partition. Bounds the work of a sparse filter. */
  static final int MAX_CONTINUATION_COUNT = 32;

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

  Listing(ApiContext api, Exchange exchange, Source<T> source) {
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
            ? new PageToken(firstPartition, ByteString.EMPTY)
            : PageToken.parseToken(listingKey, token);
  }

  /** Returns the longer of the request's {@code prefix} and its token's stream prefix. */
  static String getStreamPrefix(Exchange exchange) {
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

  void fillPage() {
    boolean atEnd = position.partition() >= endPartition;
    if (atEnd
        || items.size() >= limit
        || byteCount >= MAX_PAGE_BYTES
        || continuationCount >= MAX_CONTINUATION_COUNT) {
      exchange.sendPage(
          byteCount + 1024L * items.size(),
          json -> {
            Json.writeObjects(json, source.getField(), items, source);
            Json.writeText(json, "next_page_token", atEnd ? "" : position.encodeToken(listingKey));
          });
      return;
    }
    PartitionRequest request =
        source.createRequest(position.key(), limit - items.size()).setStream(stream).build();
    exchange.whenComplete(api.pages().readPage(position.partition(), request), this::addItems);
  }

  private void addItems(PartitionResponse response) {
    for (T item : source.getItems(response)) {
      if (exchange.getPrincipal().canAccessStream(source.getStream(item))) {
        items.add(item);
        byteCount += item.getSerializedSize();
      }
    }
    ByteString nextKey = source.getNextPageToken(response);
    if (nextKey.isEmpty()) {
      position = new PageToken(position.partition() + 1, nextKey);
    } else {
      position = new PageToken(position.partition(), nextKey);
      continuationCount++;
    }
    fillPage();
  }
}
