package dev.surety.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Follows a sequence of pages. Once the caller has passed the first page, the next one is fetched
 * while it consumes the current one.
 */
final class Pages<P> {
  private static final int FIRST_LISTING_PAGE_SIZE = 500;

  /** A larger page would delay the appends of its partition by more than about 20 ms. */
  static final int LISTING_PAGE_SIZE = 2000;

  private final Function<P, @Nullable P> fetchNext;
  private @Nullable CompletableFuture<@Nullable P> prefetched;

  private Pages(Function<P, @Nullable P> fetchNext) {
    this.fetchNext = fetchNext;
  }

  /**
   * @param fetchNext returns the page after its argument, or null at the end
   */
  static <P> Stream<P> streamPages(P first, Function<P, @Nullable P> fetchNext) {
    return Stream.iterate(first, Objects::nonNull, new Pages<P>(fetchNext)::takeNextPage);
  }

  /** Fetches the first page of {@code listing} now, and follows its page tokens lazily. */
  static Stream<JsonNode> streamItems(Transport transport, Request listing, String field) {
    return streamPages(
            transport.fetchJson(listing.withQuery("limit", FIRST_LISTING_PAGE_SIZE)),
            page -> fetchNextItems(transport, listing, page))
        .flatMap(page -> StreamSupport.stream(page.path(field).spliterator(), false));
  }

  private @Nullable P takeNextPage(P previous) {
    P page =
        prefetched == null
            ? fetchNext.apply(previous)
            : SuretyException.waitForResult(prefetched, false);
    if (page != null) {
      prefetched =
          CompletableFuture.<@Nullable P>supplyAsync(
              () -> fetchNext.apply(page), Thread::startVirtualThread);
    }
    return page;
  }

  private static @Nullable JsonNode fetchNextItems(
      Transport transport, Request listing, JsonNode page) {
    String token = page.path("next_page_token").textValue();
    return token == null
        ? null
        : transport.fetchJson(
            listing.withQuery("limit", LISTING_PAGE_SIZE).withQuery("page_token", token));
  }
}
