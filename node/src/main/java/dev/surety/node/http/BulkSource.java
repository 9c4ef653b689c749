package dev.surety.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.surety.protocol.BulkItem;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import java.io.IOException;
import java.util.List;

/**
 * The pages of an operator's action on many items.
 *
 * @param query the fields of {@code request} that are the same on every page
 */
public record BulkSource(BulkRequest request, String query, long deadlineMs, ByteString startToken)
    implements Listing.Source<BulkItem> {
  @Override
  public String getField() {
    return "items";
  }

  @Override
  public PartitionRequest.Builder createRequest(ByteString pageToken, int limit) {
    return PartitionRequest.newBuilder()
        .setDeadlineMs(deadlineMs)
        .setBulk(request.toBuilder().setPageToken(pageToken).setLimit(limit));
  }

  @Override
  public ByteString getStartToken() {
    return startToken;
  }

  @Override
  public boolean isMutating() {
    return !request.getDryRun();
  }

  @Override
  public String describeQuery() {
    return query;
  }

  @Override
  public List<BulkItem> getItems(PartitionResponse response) {
    return response.getBulk().getItemsList();
  }

  @Override
  public ByteString getNextPageToken(PartitionResponse response) {
    return response.getBulk().getNextPageToken();
  }

  @Override
  public String getStream(BulkItem item) {
    return item.getStream();
  }

  @Override
  public void writeFields(JsonGenerator json, BulkItem item) throws IOException {
    json.writeStringField("stream", item.getStream());
    Json.writeText(json, "refusal", item.getRefusal());
    if (item.hasTimer()) {
      json.writeStringField("processor", item.getTimer().getProcessorId());
      json.writeStringField("name", item.getTimer().getName());
      Json.writeTime(json, "due_at", item.getTimer().getDueAtMs());
      return;
    }
    json.writeNumberField("offset", item.getOffset());
    Json.writeText(
        json,
        "obligation_id",
        item.hasObligationOffset()
            ? new ObligationId(item.getStream(), item.getObligationOffset()).toString()
            : "");
  }
}
