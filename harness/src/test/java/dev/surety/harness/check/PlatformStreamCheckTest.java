package dev.surety.harness.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.digest.Digests;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A stream of the platform example: a client's event, a derived one, and a sent one's obligation.
 */
class PlatformStreamCheckTest {
  private final RecordedRun run = new RecordedRun();

  @TempDir Path directory;

  @BeforeEach
  void recordStream() {
    run.sent.clear();
    run.records.clear();
    run.log.clear();
    long dataHash = Digests.hashJson("1".getBytes(UTF_8));
    run.sent.add(new SentEvent("run-platform/project", "note", "note", dataHash, 1, 2, 0));
    run.addRecord(0, "note", "note", "1");
    run.addRecord(0, "derived", "usage.metered", "1");
    getEvent(1).put("source", "surety.processor");
    run.addRecord(
        0,
        "recorded",
        "surety.obligation.recorded",
        """
        {"obligation_id":"o","idempotency_key":"key","source_offset":1,"processor":"platform-meter",
         "provider":"surety.streams","target":"organization","payload":1,"expires_at":null}
        """);
    run.addRecord(
        0,
        "settled",
        "surety.obligation.settled",
        "{\"obligation_id\":\"o\",\"outcome\":\"fulfilled\"}");
  }

  @Test
  void acceptsACorrectStream() throws IOException {
    assertViolations();
  }

  @Test
  void findsADerivedEventThatIsStoredTwice() throws IOException {
    run.repeatRecord(1);
    assertViolations(Kind.DUPLICATE_EVENT);
  }

  @Test
  void findsAnEventThatNeitherAClientNorTheRuntimeHasSent() throws IOException {
    getEvent(1).put("source", "surety-client");
    assertViolations(Kind.UNSENT_EVENT);
  }

  @Test
  void findsADeclinedSentEvent() throws IOException {
    run.getData(3).put("outcome", "failed").put("reason", "declined");
    assertViolations(Kind.UNJUSTIFIED_FAILURE);
  }

  @Test
  void findsAnObligationOfAnotherProcessor() throws IOException {
    run.getData(2).put("processor", "relay");
    assertViolations(Kind.UNEXPECTED_OBLIGATION);
  }

  private ObjectNode getEvent(int offset) {
    return (ObjectNode) run.records.get(offset).path("event");
  }

  private void assertViolations(Kind... expected) throws IOException {
    assertThat(run.check(directory).violationCounts().keySet()).containsExactly(expected);
  }
}
