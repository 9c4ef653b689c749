package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.protocol.ErrorCode.ERROR_CODE_TRIMMED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.OutcomeLog;
import dev.surety.core.state.Table;
import dev.surety.protocol.Cause;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadOutcomesRequest;
import dev.surety.protocol.RetentionRule;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The outcome feed of a partition that trims the streams with one prefix. */
class TrimmedFeedTest extends RetentionTestBase {
  private long startMs;

  @BeforeEach
  void setRule() {
    fixture.workerResponds = true;
    startMs = fixture.getWallMs();
    setRules(createRule("log-", RETENTION, Duration.ZERO));
  }

  @Test
  void readerThatHasMissedATrimmedOutcomeGetsAnError() {
    settleObligations("kept", 1);
    settleObligations("log-", 1);
    passRetention();

    assertThat(
            List.of(
                createRequest().setStartedAtMs(startMs).setPosition(1),
                createRequest().setStartedAtMs(startMs),
                createRequest().setSinceMs(startMs)))
        .allSatisfy(this::assertTrimmed);
    assertThat(listStreams(createRequest().setStreamPrefix("kept"))).containsExactly("kept0");
    assertThat(listStreams(createRequest().setPosition(2))).isEmpty();
  }

  @Test
  void newReaderGetsWhatRemainsAlsoAfterTheRuleIsRemoved() {
    settleObligations("log-", 1);
    settleObligations("kept", 1);
    passRetention();
    setRules();

    assertThat(listStreams(createRequest().setStartedAtMs(fixture.getWallMs())))
        .containsExactly("kept0");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, OutcomeLog.CHUNK_SIZE})
  void readerThatStartedBeforeTheRuleGetsAnError(int outcomeCount) {
    settleObligations("other-", outcomeCount);
    passRetention();
    long firstPageMs = fixture.getWallMs();
    fixture.advanceTime(Duration.ofSeconds(1));

    setRules(createRule("other-", RETENTION, Duration.ZERO));
    fixture.advanceTime(Duration.ofSeconds(10));

    assertTrimmed(createRequest().setStartedAtMs(firstPageMs));
    assertThat(listStreams(createRequest().setStartedAtMs(fixture.getWallMs()))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "log-"})
  void readerOfAKeptPrefixIgnoresTheDeletedChunksOfOthers(String trimmedPrefix) {
    RetentionRule trimmed = createRule(trimmedPrefix, RETENTION, Duration.ZERO);
    setRules(trimmed, createRule("log-kept", Duration.ZERO, Duration.ZERO));
    settleObligations("log-a", OutcomeLog.CHUNK_SIZE);
    settleObligations("log-kept", 1);
    passRetention();
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(countKeys(Table.OUTCOMES)).isOne();

    assertThat(listStreams(createRequest().setSinceMs(1).setStreamPrefix("log-kept")))
        .containsExactly("log-kept0");
    for (String prefix : List.of("", "log", "log-", "log-a1")) {
      assertTrimmed(createRequest().setSinceMs(1).setStreamPrefix(prefix));
    }
  }

  @Test
  void readerThatStartedBeforeARuleOfFeatureVersion3GetsAnErrorAfterTheUpgrade() {
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.THIRD).clearRetentionRules());
    fixture.clearStore();
    fixture.restart();
    settleObligations("log-", OutcomeLog.CHUNK_SIZE);
    passRetention();
    long firstPageMs = fixture.getWallMs();
    fixture.advanceTime(Duration.ofSeconds(1));
    trimHistory();
    setRules();

    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.FOURTH));

    assertTrimmed(createRequest().setStartedAtMs(firstPageMs));
  }

  @Test
  void deletedChunksOutlastAChangeOfTheRules() {
    settleObligations("log-a", OutcomeLog.CHUNK_SIZE);
    passRetention();
    fixture.advanceTime(Duration.ofSeconds(2));
    setRules(
        createRule("log-a", Duration.ZERO, Duration.ZERO),
        createRule("other-", RETENTION, Duration.ZERO));
    settleObligations("other-", OutcomeLog.CHUNK_SIZE);
    passRetention();
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(countKeys(Table.OUTCOMES)).isOne();

    for (String prefix : List.of("log-", "log-a", "log-a1", "other-")) {
      assertTrimmed(createRequest().setSinceMs(1).setStreamPrefix(prefix));
    }
    assertThat(listStreams(createRequest().setSinceMs(1).setStreamPrefix("kept"))).isEmpty();
  }

  @Test
  void deletesTheChunksBeforeTheFirstRemainingObligation() {
    settleObligations("log-a", 2 * OutcomeLog.CHUNK_SIZE);
    fixture.advanceTime(Duration.ofSeconds(1));
    long keptMs = fixture.getWallMs();
    settleObligations("kept", 1);
    settleObligations("log-b", OutcomeLog.CHUNK_SIZE);
    passRetention();
    fixture.advanceTime(Duration.ofSeconds(2));
    fixture.restart();

    assertThat(countKeys(Table.OUTCOMES)).isEqualTo(2);
    assertTrimmed(createRequest().setStartedAtMs(startMs).setPosition(1).setStreamPrefix("log-a"));
    assertThat(listStreams(createRequest().setStartedAtMs(fixture.getWallMs()).setPosition(1)))
        .containsExactly("kept0");
    assertThat(listStreams(createRequest().setSinceMs(keptMs).setStreamPrefix("kept")))
        .containsExactly("kept0");
  }

  @Test
  @ExpectedToFail(
      value = "The outcome log is deleted only from its start",
      withExceptions = AssertionError.class)
  void deletesTheChunksAfterARemainingObligation() {
    settleObligations("kept", 1);
    settleObligations("log-", 4 * OutcomeLog.CHUNK_SIZE);
    passRetention();
    fixture.advanceTime(Duration.ofSeconds(2));

    assertThat(countKeys(Table.OUTCOMES)).isEqualTo(2);
  }

  private void settleObligations(String prefix, int count) {
    for (int index = 0; index < count; index++) {
      fixture.append(prefix + index, createEvent("1", "target"));
    }
    fixture.advanceTime(Duration.ofMillis(100));
  }

  private static ReadOutcomesRequest.Builder createRequest() {
    return ReadOutcomesRequest.newBuilder()
        .setLimit(500)
        .setUntilMs(Long.MAX_VALUE)
        .addCauses(Cause.CAUSE_NONE);
  }

  private void assertTrimmed(ReadOutcomesRequest.Builder request) {
    assertThat(readOutcomes(request).getError().getCode()).isEqualTo(ERROR_CODE_TRIMMED);
  }

  private List<String> listStreams(ReadOutcomesRequest.Builder request) {
    PartitionResponse response = readOutcomes(request);
    assertThat(response.getOutcomes().getCaughtUp()).as("%s", response.getError()).isTrue();
    return response.getOutcomes().getObligationsList().stream()
        .map(ObligationView::getStream)
        .toList();
  }

  private PartitionResponse readOutcomes(ReadOutcomesRequest.Builder request) {
    return fixture.send(PartitionRequest.newBuilder().setReadOutcomes(request));
  }
}
