package dev.surety.harness.check;

import static dev.surety.harness.check.RecordedRun.STREAM;
import static dev.surety.harness.check.RecordedRun.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.load.AppendHistory;
import dev.surety.harness.load.LoadEvent;
import dev.surety.harness.provider.Effect;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A restore keeps event 0 of a {@link RecordedRun} and loses the rest, which the producer repeats.
 * The providers' log has the calls of both histories. Each test adds one fault of a restore.
 */
class RestoreCheckTest {
  private static final int EVENT_COUNT = 4;
  private static final int RECORDS_PER_EVENT = 3;

  private final RecordedRun run = new RecordedRun();
  private final Findings findings = new Findings();
  private final long acknowledgedMicros = WallClock.getEpochMicros();

  /** The lost history had event 1 at another offset. */
  private final long[] firstOffsets = {0, 1, 6, 9};

  private Instant archiveEndTime = Instant.ofEpochMilli(acknowledgedMicros / 1_000);
  private long imageStartMicros = Long.MAX_VALUE;

  @TempDir Path directory;

  @Test
  void acceptsRecentAppendsThatAreLostAndRepeated() throws IOException {
    assertViolations();
    assertThat(findings.toVerdict().counts())
        .containsEntry("lost_recent_event_count", 3L)
        .containsEntry("repeated_after_restore_count", 4L);
  }

  @Test
  void findsALostAppendFromOverAMinuteBeforeTheEndOfTheArchive() throws IOException {
    archiveEndTime = archiveEndTime.plusSeconds(61);
    run.truncateStream(RECORDS_PER_EVENT);
    run.state.put("event_count", 1).put("padding", "s0");
    run.log.subList(2, run.log.size()).clear();
    assertViolations(Kind.LOST_EVENT);
  }

  @Test
  void findsAKeptEventAtAnotherOffset() throws IOException {
    firstOffsets[0] = 2;
    firstOffsets[1] = 0;
    assertViolations(Kind.WRONG_OFFSET);
  }

  @Test
  void acceptsAnotherOffsetFromADiskImage() throws IOException {
    firstOffsets[0] = 2;
    firstOffsets[1] = 0;
    imageStartMicros = acknowledgedMicros;
    assertViolations();
  }

  @Test
  void findsARequestForALostEventEvenIfItsKeyMakesTheRepeatHarmless() throws IOException {
    Effect sent = run.log.get(2).effect();
    var effect = new Effect(sent.key(), STREAM, "event-1", 2, sent.bodyHash(), sent.contentHash());
    run.log.add(2, createEntry(Call.SEND, Result.RECEIVED, effect));
    assertViolations(Kind.LOST_EVENT_HAD_EFFECT);
  }

  @Test
  void findsAPayloadThatIsRepeatedUnderAnotherKey() throws IOException {
    Effect sent = run.log.getFirst().effect();
    var effect = new Effect("lost-key", STREAM, "", 0, sent.bodyHash(), sent.contentHash());
    run.log.addFirst(createEntry(Call.SEND, Result.APPLIED, effect));
    assertViolations(Kind.UNRECORDED_EFFECT);
  }

  @Test
  void findsAPayloadThatIsRepeatedUnderItsKey() throws IOException {
    run.log.addFirst(createEntry(Call.SEND, Result.APPLIED, 0));
    assertViolations(Kind.DUPLICATE_EFFECT);
  }

  @Test
  void findsAKeyThatTheLostHistoryUsedForAnotherPayload() throws IOException {
    Effect other = run.log.get(4).effect();
    var effect = new Effect("key-1", STREAM, "", 0, other.bodyHash(), other.contentHash());
    run.log.set(2, createEntry(Call.SEND, Result.RECEIVED, effect));
    assertViolations(Kind.CHANGED_REQUEST);
  }

  @Test
  void findsARestoredPredecessorThatTakesEffectAfterItsSuccessor() throws IOException {
    Collections.rotate(run.log.subList(0, 4), 2);
    assertViolations(Kind.EFFECT_ORDER);
  }

  @Test
  void findsAnExpiryOfWhatTheLostHistoryApplied() throws IOException {
    run.log.add(createEntry(Call.SEND, Result.APPLIED, 3));
    assertViolations(Kind.FORBIDDEN_EFFECT);
  }

  private void assertViolations(Kind... expectedKinds) throws IOException {
    Verdict verdict = checkRun();
    assertThat(verdict.violationCounts().keySet())
        .as(verdict.describe())
        .containsExactlyInAnyOrder(expectedKinds);
  }

  private Verdict checkRun() throws IOException {
    try (SendLog sendLog = new SendLog(directory.resolve("sent.log"))) {
      var appends = new AppendHistory(sendLog, findings);
      for (int index = 0; index < EVENT_COUNT; index++) {
        String data = new RecordedRun().getData(index * RECORDS_PER_EVENT).toString();
        appends.addAppend(
            new LoadEvent(STREAM, "effect.requested", data),
            "event-" + index,
            /* sentAtMicros= */ 1,
            acknowledgedMicros,
            firstOffsets[index]);
      }
      List<ObjectNode> finalRecords = new ArrayList<>(run.records);
      run.truncateStream(RECORDS_PER_EVENT);
      appends.findLostEvents(run.api, archiveEndTime, imageStartMicros);
      run.log.forEach(appends::checkProviderEntry);
      run.records.clear();
      run.records.addAll(finalRecords);
      appends.repeatAppends((_, id) -> findOffset(id));
      appends.flushAppends();
      return Checker.check(run.api, sendLog, run, run.options, findings);
    }
  }

  private long findOffset(String id) {
    return run.records.stream()
        .filter(record -> record.at("/event/id").asText().equals(id))
        .mapToLong(record -> record.path("offset").asLong())
        .findAny()
        .orElseThrow();
  }
}
