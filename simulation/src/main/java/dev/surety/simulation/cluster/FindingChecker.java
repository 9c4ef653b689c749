package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.state.OutcomeLog;
import dev.surety.protocol.Cause;
import dev.surety.protocol.NoteKind;
import dev.surety.protocol.ObligationNote;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeChunkOrBuilder;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that each change of what is known about an effect is reported exactly once. */
final class FindingChecker {
  private enum Knowledge {
    UNKNOWN,
    EFFECT,
    NO_EFFECT
  }

  private FindingChecker() {}

  static void checkStream(String stream, List<StreamRecord> records, OutcomeLog log) {
    Map<Long, Knowledge> knowledge = new HashMap<>();
    List<Long> reportedOffsets = new ArrayList<>();
    // Processors get the denial of a withheld obligation with its dismissal.
    Set<Long> deferredOffsets = new HashSet<>();
    for (StreamRecord record : records) {
      ObligationNote note = record.getObligationNote();
      if (record.hasObligationSettled()) {
        knowledge.put(
            record.getObligationSettled().getObligationOffset(),
            classifyOutcome(record.getObligationSettled().getOutcome()));
      } else if (record.hasObligationNote()) {
        Knowledge found = classifyOutcome(note.getFinding());
        boolean isChange = knowledge.put(note.getObligationOffset(), found) != found;
        if (note.getKind() == NoteKind.NOTE_KIND_DENIAL) {
          deferredOffsets.add(note.getObligationOffset());
        }
        if (!isChange && note.getKind() == NoteKind.NOTE_KIND_RESOLUTION) {
          require(
              found == Knowledge.NO_EFFECT
                  && deferredOffsets.remove(note.getObligationOffset())
                  && isDismissed(records, note.getObligationOffset()),
              "a resolution is repeated",
              note);
        } else if (note.getKind() != NoteKind.NOTE_KIND_UNSPECIFIED) {
          require(
              isChange == (note.getKind() != NoteKind.NOTE_KIND_CONFIRMATION),
              "wrong kind of note",
              note);
          if (isChange) {
            reportedOffsets.add(note.getObligationOffset());
          }
        }
      }
    }
    List<Long> feedOffsets = listFeedOffsets(stream, log);
    int trimmedCount =
        log.getFirstChunkNumber() == 0
            ? 0
            : Math.max(0, reportedOffsets.size() - feedOffsets.size());
    require(
        feedOffsets.equals(reportedOffsets.subList(trimmedCount, reportedOffsets.size())),
        "findings in the feed differ",
        stream);
  }

  private static boolean isDismissed(List<StreamRecord> records, long offset) {
    return records.stream()
        .map(StreamRecord::getOperatorAction)
        .anyMatch(
            action ->
                action.getAction().equals("dismiss") && action.getObligationOffset() == offset);
  }

  private static List<Long> listFeedOffsets(String stream, OutcomeLog log) {
    List<Long> offsets = new ArrayList<>();
    for (long number = log.getFirstChunkNumber();
        number <= log.getOutcomeCount() / OutcomeLog.CHUNK_SIZE;
        number++) {
      OutcomeChunkOrBuilder chunk = log.getChunk(number);
      chunk.getFindingsList().stream()
          .filter(entry -> chunk.getStreams(entry.getIndex()).equals(stream))
          .forEach(entry -> offsets.add(chunk.getObligationOffsets(entry.getIndex())));
    }
    return offsets;
  }

  private static Knowledge classifyOutcome(Outcome outcome) {
    if (outcome.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN) {
      return Knowledge.UNKNOWN;
    }
    return outcome.getCause() == Cause.CAUSE_NONE ? Knowledge.EFFECT : Knowledge.NO_EFFECT;
  }
}
