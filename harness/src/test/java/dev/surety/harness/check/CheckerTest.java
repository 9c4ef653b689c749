package dev.surety.harness.check;

import static dev.surety.harness.check.RecordedRun.STREAM;
import static dev.surety.harness.check.RecordedRun.TTL_MS;
import static dev.surety.harness.check.RecordedRun.createEntry;
import static dev.surety.harness.check.RecordedRun.formatTime;
import static dev.surety.harness.check.RecordedRun.getTimeMs;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.provider.Effect;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import dev.surety.harness.provider.Stall;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test damages a correct run in one way and expects exactly the violations of that damage. */
class CheckerTest {
  private final RecordedRun run = new RecordedRun();

  @TempDir Path directory;

  @Test
  void acceptsACorrectRun() throws IOException {
    assertViolations();
    assertThat(run.check(directory).counts())
        .containsEntry("acknowledged_event_count", 4L)
        .containsEntry("obligation_count", 4L)
        .containsEntry("fulfilled_count", 2L)
        .containsEntry("effect_count", 2L)
        .containsEntry("request_count", 3L);
  }

  @Test
  void acceptsUnacknowledgedEventsWhetherStoredOrNot() throws IOException {
    run.setSent(1, getTimeMs(1), SentEvent.UNACKNOWLEDGED);
    run.sent.add(new SentEvent(STREAM, "other", "note", 1, 1, 1, SentEvent.UNACKNOWLEDGED));
    assertViolations();
  }

  @Test
  void findsALostEvent() throws IOException {
    run.truncateStream(9);
    run.state.put("event_count", 3).put("padding", "s2");
    assertViolations(Kind.LOST_EVENT);
  }

  @Test
  void findsAnEventThatIsStoredTwice() throws IOException {
    run.repeatRecord(9);
    run.state.put("event_count", 5);
    assertViolations(Kind.DUPLICATE_EVENT, Kind.MISSING_OBLIGATION);
  }

  @Test
  void findsAnEventThatNobodySent() throws IOException {
    run.sent.remove(1);
    assertViolations(Kind.UNSENT_EVENT);
  }

  @Test
  void findsChangedData() throws IOException {
    run.getData(3).put("extra", 1);
    assertViolations(Kind.CHANGED_EVENT);
  }

  @Test
  void findsAnEventAtAnotherOffsetThanAcknowledged() throws IOException {
    run.setSent(1, getTimeMs(1), 4);
    assertViolations(Kind.WRONG_OFFSET);
  }

  @Test
  void findsARepeatThatWasAcknowledgedAtAnotherOffset() throws IOException {
    run.sent.add(run.sent.get(1));
    run.setSent(4, getTimeMs(1), 12);
    assertViolations(Kind.WRONG_OFFSET);
  }

  @Test
  void findsAGap() throws IOException {
    run.records.getLast().put("offset", 12);
    assertViolations(Kind.OFFSET_GAP);
  }

  @Test
  void findsAnOrderThatContradictsRealTime() throws IOException {
    run.setSent(1, getTimeMs(0) - 1_000, 3);
    assertViolations(Kind.EVENT_ORDER);
  }

  @Test
  void findsAnUnreadableStream() throws IOException {
    run.api =
        path -> {
          throw new ClusterException("GET " + path + " failed");
        };
    assertViolations(Kind.UNREADABLE_STREAM);
    run.log.add(createEntry(Call.NONE, Result.APPLIED, 0));
    assertViolations(Kind.UNREADABLE_STREAM, Kind.DUPLICATE_EFFECT);
  }

  @Test
  void rejectsARunWithoutAnAcknowledgedEvent() throws IOException {
    run.sent.clear();
    run.log.clear();
    assertViolations(Kind.EMPTY_RUN);
  }

  @Test
  void findsAnEventWithoutItsObligation() throws IOException {
    run.truncateStream(10);
    assertViolations(Kind.MISSING_OBLIGATION);
  }

  @Test
  void findsAnEventThatWasProcessedTwice() throws IOException {
    run.repeatRecord(10);
    run.getData(12).put("obligation_id", "again").put("idempotency_key", "again");
    run.repeatRecord(11);
    run.getData(13).put("obligation_id", "again");
    assertViolations(Kind.UNEXPECTED_OBLIGATION);
  }

  @Test
  void findsAWrongEventCountInAPayload() throws IOException {
    ((ObjectNode) run.getData(10).get("payload")).put("event_count", 5);
    assertViolations(Kind.WRONG_OBLIGATION);
  }

  @Test
  void findsAShortenedTtl() throws IOException {
    run.getData(10).put("expires_at", formatTime(getTimeMs(3) + TTL_MS - 1));
    assertViolations(Kind.WRONG_OBLIGATION);
  }

  @Test
  void findsAWrongCountInTheState() throws IOException {
    run.state.put("event_count", 5);
    assertViolations(Kind.WRONG_STATE);
  }

  @Test
  void findsAStaleValueInTheState() throws IOException {
    run.state.put("padding", "s2");
    assertViolations(Kind.WRONG_STATE);
  }

  @Test
  void findsAParkedProcessor() throws IOException {
    run.repeatRecord(11);
    ((ObjectNode) run.records.getLast().get("event")).put("type", "surety.processor.parked");
    assertViolations(Kind.PROCESSOR_PARKED);
  }

  @Test
  void findsAnOpenObligationUnlessItsProviderHasABacklog() throws IOException {
    run.truncateStream(11);
    assertViolations(Kind.OPEN_OBLIGATION);
    run.options = run.options.withBacklogProviders(Set.of("payments"));
    assertViolations();
  }

  @Test
  void waitsForAStreamToSettle() throws IOException {
    ObjectNode outcome = run.records.removeLast();
    run.options = run.options.withSettleTimeout(Duration.ofMinutes(1));
    run.api =
        path -> {
          if (path.contains("from=11&")) {
            run.records.add(outcome);
          }
          return run.serveRequest(path);
        };
    assertViolations();
  }

  @Test
  void findsASecondOutcome() throws IOException {
    run.repeatRecord(2);
    assertViolations(Kind.UNEXPECTED_OUTCOME);
  }

  @Test
  void findsAnUnknownOutcome() throws IOException {
    run.getData(8).put("reason", "outcome_unknown");
    assertViolations(Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void findsAFailureWithoutARejection() throws IOException {
    run.log.removeLast();
    assertViolations(Kind.UNJUSTIFIED_FAILURE);
  }

  @Test
  void findsAFailureWithTheWrongReason() throws IOException {
    run.getData(8).put("reason", "invalid");
    assertViolations(Kind.UNJUSTIFIED_FAILURE);
  }

  @Test
  void findsAnExpiryBeforeTheDeadline() throws IOException {
    run.records.get(11).put("committed_at", formatTime(getTimeMs(3) + TTL_MS - 1));
    assertViolations(Kind.EARLY_EXPIRY);
  }

  @Test
  void findsAnExpiryWithoutATtl() throws IOException {
    run.getData(8).put("outcome", "expired").put("cause", "deadline").remove("reason");
    assertViolations(Kind.EARLY_EXPIRY);
  }

  @Test
  void findsATtlThatStartedBeforeItsEventWasSent() throws IOException {
    run.setSent(3, getTimeMs(3) + 1_000, 9);
    assertViolations(Kind.EARLY_EXPIRY);
  }

  @Test
  void findsTooManyExpiries() throws IOException {
    run.options = CheckOptions.DEFAULT;
    assertViolations(Kind.TOO_MANY_EXPIRED);
    run.options = run.options.withExpiryScope((_, _, timeMs) -> timeMs != getTimeMs(0));
    assertViolations(Kind.TOO_MANY_EXPIRED);
    run.options = run.options.withExpiryScope((_, _, timeMs) -> timeMs != getTimeMs(3));
    assertViolations();
  }

  @Test
  void findsAFulfilledObligationWithoutAnEffect() throws IOException {
    run.log.remove(3);
    assertViolations(Kind.MISSING_EFFECT, Kind.EFFECT_ORDER);
  }

  @Test
  void findsADuplicateEffect() throws IOException {
    run.log.add(createEntry(Call.NONE, Result.APPLIED, 0));
    assertViolations(Kind.DUPLICATE_EFFECT);
  }

  @Test
  void acceptsADeduplicatedRepeat() throws IOException {
    run.log.add(createEntry(Call.SEND, Result.RECEIVED, 0));
    assertViolations();
  }

  @Test
  void findsTheEffectOfAnExpiredObligation() throws IOException {
    run.log.add(createEntry(Call.SEND, Result.APPLIED, 3));
    assertViolations(Kind.FORBIDDEN_EFFECT);
  }

  @Test
  void findsTheEffectOfAFailedObligation() throws IOException {
    run.log.add(createEntry(Call.NONE, Result.APPLIED, 2));
    assertViolations(Kind.FORBIDDEN_EFFECT);
  }

  @Test
  void findsASendWithoutAnObligation() throws IOException {
    run.log.add(createEntry(Call.SEND, Result.THROTTLED, 4));
    assertViolations(Kind.UNRECORDED_EFFECT);
  }

  @Test
  void findsAKeyOfTwoObligations() throws IOException {
    run.getData(10).put("idempotency_key", "key-0");
    assertViolations(Kind.REUSED_KEY);
  }

  @Test
  void findsAnAttemptWithOtherBytes() throws IOException {
    run.log.add(createEntry(Call.SEND, Result.RECEIVED, Effect.ofBody("key-0", new byte[1])));
    assertViolations(Kind.CHANGED_REQUEST);
  }

  @Test
  void findsARequestThatDiffersFromItsObligation() throws IOException {
    run.log.set(0, createEntry(Call.SEND, Result.RECEIVED, new Effect("key-0", "", "", 0, 7, 1)));
    assertViolations(Kind.CHANGED_REQUEST);
  }

  @Test
  void findsReorderedEffects() throws IOException {
    Collections.swap(run.log, 1, 3);
    assertViolations(Kind.EFFECT_ORDER);
  }

  @Test
  void findsASendThatOvertakesItsPredecessorsEffect() throws IOException {
    Collections.swap(run.log, 1, 2);
    assertViolations(Kind.EFFECT_ORDER);
  }

  @Test
  void findsABurstOfAnyKindOfRequest() throws IOException {
    run.log.addAll(Collections.nCopies(200, createEntry(Call.LOOKUP, Result.RECEIVED, 0)));
    assertViolations();
    run.log.add(createEntry(Call.ABORT, Result.THROTTLED, 0));
    assertViolations(Kind.RATE_LIMIT);
  }

  @ParameterizedTest
  @CsvSource({"218, 1000", "208, 1000", "204, 900", "2010, 10000"})
  void findsASmallExcessOverTheRateLimit(int requestCount, long durationMs) throws IOException {
    run.addLookups(requestCount, getTimeMs(2), durationMs);
    assertViolations(Kind.RATE_LIMIT);
  }

  @Test
  void acceptsTheWholeRateLimit() throws IOException {
    run.addLookups(12_000, getTimeMs(2), 60_000);
    assertViolations();
  }

  @Test
  void acceptsBunchedRequestsOnlyAfterARecordedStallOfTheProvider() throws IOException {
    long startMs = getTimeMs(2);
    run.addLookups(60, startMs + 300, 0);
    run.addLookups(400, startMs + 300, 2000);
    run.stalls.add(new Stall(1000 * (startMs - 400), 1000 * (startMs - 100)));
    assertViolations(Kind.RATE_LIMIT);

    run.stalls.add(new Stall(1000 * (startMs + 100), 1000 * (startMs + 300)));
    run.stalls.add(new Stall(1000 * startMs, 1000 * (startMs + 200)));
    assertViolations();
  }

  @Test
  void requiresASkippedHistoryToBeCounted() throws IOException {
    run.options = run.options.withSkippedRange(STREAM, 12, 1_012);
    run.repeatRecord(0);
    assertViolations(Kind.WRONG_STATE);
    run.state.put("event_count", 1_004);
    assertViolations();
  }

  private void assertViolations(Kind... expectedKinds) throws IOException {
    Verdict verdict = run.check(directory);
    assertThat(verdict.violationCounts().keySet())
        .as(verdict.describe())
        .containsExactlyInAnyOrder(expectedKinds);
  }
}
