package dev.surety.harness.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.Violation.Kind;
import org.junit.jupiter.api.Test;

class ReadHistoryTest {
  private final Findings findings = new Findings();
  private final ReadHistory history = new ReadHistory("stream", findings);

  @Test
  void acceptsAReadThatMissesOnlyAConcurrentAppend() {
    history.recordAcknowledgement(0);
    long knownEndOffset = history.getKnownEndOffset();
    history.recordAcknowledgement(1);
    history.checkPage("reader", 0, knownEndOffset, createPage("a"));
    assertViolations();
  }

  @Test
  void findsAReadThatMissesAnAcknowledgedAppend() {
    history.recordAcknowledgement(1);
    readStream("a");
    assertViolations(Kind.STALE_READ);
  }

  @Test
  void findsAReadThatMissesWhatAnEarlierReadSaw() {
    readStream("a", "b");
    readStream("a");
    assertViolations(Kind.STALE_READ);
  }

  @Test
  void findsReadsThatDisagree() {
    readStream("a", "b");
    readStream("a", "c");
    assertViolations(Kind.DIVERGENT_READ);
  }

  @Test
  void findsATailThatSkipsARecord() {
    history.checkRecord("tail", 0, createPage("a", "b").at("/records/1"));
    assertViolations(Kind.OFFSET_GAP);
  }

  private void readStream(String... ids) {
    history.checkPage("reader", 0, history.getKnownEndOffset(), createPage(ids));
  }

  private static JsonNode createPage(String... ids) {
    ObjectNode page = JsonNodeFactory.instance.objectNode().put("end_offset", ids.length);
    for (int offset = 0; offset < ids.length; offset++) {
      page.withArray("records").addObject().put("offset", offset).put("event", ids[offset]);
    }
    return page;
  }

  private void assertViolations(Kind... expectedKinds) {
    assertThat(findings.toVerdict().violationCounts().keySet()).containsExactly(expectedKinds);
  }
}
