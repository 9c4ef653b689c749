package dev.surety.core.query;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.ListStreamsRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamPage;
import dev.surety.protocol.StreamSummary;

/** Lists a partition's streams, in the order of their hashes. */
final class StreamLister {
  /** Heads that one request reads, so that it cannot stall the partition. */
  private static final int MAX_SCAN_COUNT = 1024;

  private StreamLister() {}

  static PartitionResponse listStreams(PartitionState state, ListStreamsRequest request) {
    int limit = Math.clamp(request.getLimit(), 1, MAX_SCAN_COUNT);
    var heads =
        state.scan(
            Table.STREAMS.createKey(),
            Responses.parsePageToken(request.getPageToken()),
            request.getPrefix().isEmpty() ? limit + 1 : MAX_SCAN_COUNT,
            StreamHead.parser());
    StreamPage.Builder page = StreamPage.newBuilder();
    Key nextKey = heads.nextKey();
    for (var entry : heads.entries()) {
      String stream = StreamKeys.parseStream(entry.key());
      if (!stream.startsWith(request.getPrefix())) {
        continue;
      }
      if (page.getStreamsCount() == limit) {
        nextKey = entry.key();
        break;
      }
      page.addStreams(
          StreamSummary.newBuilder()
              .setStream(stream)
              .setFirstOffset(entry.value().getFirstOffset())
              .setNextOffset(entry.value().getNextOffset())
              .setOpenObligationCount(entry.value().getOpenObligationCount()));
    }
    return PartitionResponse.newBuilder()
        .setStreams(page.setNextPageToken(Responses.createPageToken(nextKey)))
        .build();
  }
}
