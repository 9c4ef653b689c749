package dev.surety.core.query;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.retention.DeletedOutcomeBounds;
import dev.surety.core.retention.OutcomeTrims;
import dev.surety.core.state.OutcomeLog;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FindingEntry;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OutcomeChunkOrBuilder;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadOutcomesRequest;
import dev.surety.protocol.ReadOutcomesResponse;
import dev.surety.protocol.RetentionState;
import java.time.Instant;
import java.util.Collections;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reads pages of the outcome log. Only an outcome that matches costs a read of its records. */
final class OutcomeReader {
  /** Chunks that one request reads, so that a sparse filter cannot stall the partition. */
  private static final int MAX_CHUNK_COUNT = 64;

  private static final int MAX_PAGE_SIZE = 500;

  private final LeaderContext context;
  private final OutcomeLog log;
  private final ObligationQueries obligations;

  OutcomeReader(LeaderContext context, ObligationQueries obligations) {
    this.context = context;
    this.log = context.state().getOutcomeLog();
    this.obligations = obligations;
  }

  PartitionResponse readOutcomes(ReadOutcomesRequest request) {
    if (request.getPosition() == 0 && isRangeIncomplete(request)) {
      return Responses.createError(
          ErrorCode.ERROR_CODE_CONFLICT,
          ("since: the feed lacks the outcomes of release 0.1.0, and is complete from %s. List"
                  + " earlier ones by stream, as settled obligations")
              .formatted(Instant.ofEpochSecond(getUpgradeBoundMs() / 1000 + 2)));
    }
    long endPosition = log.getOutcomeCount();
    long position =
        request.getPosition() == 0
            ? log.findStartPosition(request.getSinceMs())
            : request.getPosition();
    RetentionState retention = context.state().getRetention();
    long firstPosition = retention.getFirstOutcomeChunkNumber() * OutcomeLog.CHUNK_SIZE;
    if (request.getPosition() < firstPosition) {
      OptionalLong missedTimeMs = DeletedOutcomeBounds.findMissedTimeMs(retention, request);
      if (missedTimeMs.isPresent()) {
        return createTrimmedError(missedTimeMs.getAsLong());
      }
      position = Math.max(position, firstPosition);
    }
    if (position > endPosition) {
      return Responses.createError(
          ErrorCode.ERROR_CODE_CONFLICT,
          "cursor: it is past the end of the feed, as after a restore. Start again without it");
    }
    int limit = Math.clamp(request.getLimit(), 1, MAX_PAGE_SIZE);
    long maxPosition = Math.min(endPosition, position + MAX_CHUNK_COUNT * OutcomeLog.CHUNK_SIZE);
    ReadOutcomesResponse.Builder page =
        ReadOutcomesResponse.newBuilder()
            .setRecoveryCount(context.state().getConfiguration().getRecoveryCount());
    OutcomeChunkOrBuilder chunk = log.getChunk(position / OutcomeLog.CHUNK_SIZE);
    long byteCount = 0;
    while (position < maxPosition
        && page.getObligationsCount() < limit
        && byteCount < Responses.MAX_PAGE_BYTES) {
      int index = (int) (position % OutcomeLog.CHUNK_SIZE);
      FindingEntry finding = findFinding(chunk, index);
      if (!isErased(chunk.getStreams(index))
          && matchesFilter(request, chunk, index)
          && matchesCause(request, chunk.getCauses(index), finding)) {
        var keys = new StreamKeys(chunk.getStreams(index));
        long offset = chunk.getObligationOffsets(index);
        if (!context.state().log.isTrimmed(keys, offset)) {
          ObligationView view = obligations.getObligation(keys, offset).getObligation();
          page.addObligations(
              finding == null ? view : view.toBuilder().setFindingEntry(true).build());
          byteCount += view.getSerializedSize();
        } else if (request.getStartedAtMs()
            < OutcomeTrims.getExpiryMs(context.state(), chunk, index)) {
          return createTrimmedError(chunk.getBaseTimeMs() + chunk.getTimeDeltasMs(index));
        }
      }
      if (++position % OutcomeLog.CHUNK_SIZE == 0) {
        if (log.getMinTimeAfterMs(chunk) >= request.getUntilMs()) {
          position = endPosition;
        }
        chunk = log.getChunk(position / OutcomeLog.CHUNK_SIZE);
      }
    }
    return PartitionResponse.newBuilder()
        .setOutcomes(page.setNextPosition(position).setCaughtUp(position == endPosition))
        .build();
  }

  private boolean isErased(String stream) {
    return stream.isEmpty() || context.state().getErasures().isErased(stream);
  }

  private static PartitionResponse createTrimmedError(long timeMs) {
    return Responses.createError(
        ErrorCode.ERROR_CODE_TRIMMED,
        ("The retention has deleted outcomes that this request may select, including one of %s. Start"
                + " again with a later since, or with neither since nor cursor to get all that remain")
            .formatted(Instant.ofEpochMilli(timeMs)));
  }

  /** Whether the request has a time range that can include an outcome which the log lacks. */
  private boolean isRangeIncomplete(ReadOutcomesRequest request) {
    boolean hasRange = request.getSinceMs() > 0 || request.getUntilMs() < Long.MAX_VALUE;
    long settledCount =
        context.state().getProviderCounts().values().stream()
            .mapToLong(
                counts ->
                    counts.getFulfilledCount() + counts.getExpiredCount() + counts.getFailedCount())
            .sum();
    return hasRange
        && settledCount > log.getOutcomeCount() - log.getFindingCount()
        && request.getSinceMs() < getUpgradeBoundMs()
        && (log.getOutcomeCount() == 0
            || log.getFirstChunkNumber() > 0
            || request.getSinceMs() < log.getChunk(0).getBaseTimeMs());
  }

  /**
   * Returns a time that follows the upgrade. That of another partition is usually within a second.
   */
  private long getUpgradeBoundMs() {
    long timeMs = context.state().getSecondVersionAtMs();
    return timeMs > 0 ? timeMs : context.getWallMs();
  }

  private static boolean matchesFilter(
      ReadOutcomesRequest request, OutcomeChunkOrBuilder chunk, int index) {
    long timeMs = chunk.getBaseTimeMs() + chunk.getTimeDeltasMs(index);
    return timeMs >= request.getSinceMs()
        && timeMs < request.getUntilMs()
        && matchesName(request.getProvider(), chunk.getNames(chunk.getProviderIndexes(index)))
        && matchesName(request.getProcessorId(), chunk.getNames(chunk.getProcessorIndexes(index)))
        && chunk.getStreams(index).startsWith(request.getStreamPrefix());
  }

  /** A finding also goes to the readers who got the outcome that it supersedes. */
  private static boolean matchesCause(
      ReadOutcomesRequest request, Cause cause, @Nullable FindingEntry finding) {
    return request.getCausesList().contains(cause)
        || (finding != null
            && !Collections.disjoint(request.getCausesList(), finding.getEarlierCausesList()));
  }

  private static @Nullable FindingEntry findFinding(OutcomeChunkOrBuilder chunk, int index) {
    for (int position = 0; position < chunk.getFindingsCount(); position++) {
      if (chunk.getFindings(position).getIndex() == index) {
        return chunk.getFindings(position);
      }
    }
    return null;
  }

  private static boolean matchesName(String expected, String actual) {
    return expected.isEmpty() || expected.equals(actual);
  }
}
