package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_ABORT;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABORTED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.ProviderDefinition;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What success and lookup_retention change in the reconciler, also for pinned obligations. */
class ReplyDeclarationsTest extends EffectTestBase {
  /** The fixture's doubt_timeout is 120 s. */
  @ParameterizedTest
  @CsvSource({
    "before, 20, 2",
    "before, 60, 1",
    "after, 20, 2",
    "after, 60, 1",
    "locally, 20, 2",
    "locally, 60, 1",
    "raised, 60, 1"
  })
  void absentCountsOnlyWithinTheLookupRetention(String declared, int pauseSeconds, int sendCount) {
    UnaryOperator<ProviderDefinition.Builder> declare = provider -> setRetention(provider, 40_000);
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    if (declared.equals("locally")) {
      fixture.localDeclarations = provider -> declare.apply(provider.toBuilder()).build();
    } else if (!declared.equals("after")) {
      fixture.changeProvider(declare::apply);
    }
    recordObligation("s");
    fixture.permitsAvailable = false;
    advanceSeconds(pauseSeconds);
    if (declared.equals("after")) {
      fixture.changeProvider(provider -> declare.apply(provider).putSettings("url", "other"));
    } else if (declared.equals("raised")) {
      fixture.changeProvider(provider -> setRetention(provider, 3_600_000));
    }
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    fixture.grantPermits();
    advanceSeconds(300);

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(sendCount);
    assertThat(getState("s")).isEqualTo(sendCount == 2 ? FULFILLED : UNKNOWN);
  }

  @Test
  void failedLookupsDoNotExtendTheLookupRetention() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.changeProvider(provider -> setRetention(provider, 40_000));
    recordObligation("s");
    advanceSeconds(60);
    assertThat(countCalls(CALL_KIND_LOOKUP)).isPositive();

    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    advanceSeconds(300);

    assertThat(countCalls(CALL_KIND_SEND)).isOne();
    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @Test
  void abortsAKeylessJobBeforeDoubtTimeoutIfTheRetentionIsLonger() {
    startPartition(
        Contract.newBuilder()
            .setRequestLifetimeMs(10_000)
            .setAbort(true)
            .setLookupRetentionMs(3_600_000)
            .build(),
        EVIDENCE_KIND_PENDING,
        EVIDENCE_KIND_APPLIED);
    acknowledgeSends();
    recordObligation("s");
    advanceSeconds(60);
    assertThat(countCalls(CALL_KIND_ABORT)).isZero();

    advanceSeconds(60);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @ParameterizedTest
  @CsvSource({"3, true, true, 2", "3, true, false, 1", "3, false, true, 1", "2, true, true, 1"})
  void repeatsAnUnconfirmedSendThatALookupDoesNotFindOnlyUnderItsKey(
      int featureVersion, boolean hasKeys, boolean isUnconfirmed, int sendCount) {
    startPartition(hasKeys ? KEYS_AND_LOOKUP : LOOKUP, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_ABSENT);
    fixture.configure(next -> next.setFeatureVersion(featureVersion));
    fixture.clearStore();
    fixture.restart();
    fixture.provider =
        call ->
            call.kind() != CALL_KIND_SEND
                ? EVIDENCE_KIND_ABSENT
                : countCalls(CALL_KIND_SEND) > 1 ? EVIDENCE_KIND_APPLIED : EVIDENCE_KIND_PENDING;
    if (isUnconfirmed) {
      acknowledgeSends();
    }
    recordObligation("s");

    advanceSeconds(300);

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(sendCount);
    assertThat(getState("s")).isEqualTo(sendCount == 2 ? FULFILLED : UNKNOWN);
  }

  @Test
  void repeatsNoUnconfirmedSendAfterItsKeyWindow() {
    startPartition(
        KEYS.toBuilder().setLookupLagMs(0).build(), EVIDENCE_KIND_PENDING, EVIDENCE_KIND_ABSENT);
    acknowledgeSends();
    recordObligation("s");
    advanceSeconds(30);
    long sendCount = countCalls(CALL_KIND_SEND);
    assertThat(sendCount).isBetween(2L, 15L);

    advanceSeconds(300);

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(sendCount);
    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  /** The reply may be the replay of an effect, which the provider forgets with its key. */
  @Test
  void unconfirmedReplyDoesNotRestartTheRetention() {
    startPartition(
        KEYS.toBuilder().setAbort(true).build(), EVIDENCE_KIND_PENDING, EVIDENCE_KIND_ABORTED);
    acknowledgeSends();
    recordObligation("s");
    advanceSeconds(28);
    fixture.permitsAvailable = false;
    advanceSeconds(35);
    fixture.grantPermits();
    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void addedSuccessReachesAnObligationThatIsPinnedToOlderSettings(String url) {
    startHttpDoubt(provider -> provider.putSettings("applied_states", "sent"));

    fixture.changeProvider(
        provider ->
            provider.clearSettings().putSettings("url", url).putSettings("success", "protocol"));
    advanceSeconds(10);

    assertThat(fixture.calls.getLast().provider().getSettingsMap())
        .containsEntry("url", "old")
        .containsEntry("success", "protocol");
    assertThat(getState("s")).isEqualTo(url.equals("old") ? "in_doubt" : "outdated_settings");
  }

  @ParameterizedTest
  @CsvSource({"old, corrected", "new, first"})
  void changedSuccessReachesAPinnedObligationOnlyAtTheSameEndpoint(String url, String expected) {
    startHttpDoubt(provider -> provider.putSettings("success", "first"));

    fixture.changeProvider(
        provider -> provider.putSettings("url", url).putSettings("success", "corrected"));
    advanceSeconds(10);

    assertThat(fixture.calls.getLast().provider().getSettingsMap())
        .containsEntry("success", expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void accountWithAppliedStatesWaitsUntilTheyAreReplaced(boolean inheritsSuccess) {
    var old = AccountDefinition.newBuilder().putSettings("applied_states", "sent").build();
    startHttpDoubt(provider -> provider.putAccounts("", old));
    fixture.changeProvider(provider -> provider.putSettings("success", "inherited"));
    advanceSeconds(5);
    assertThat(getState("s")).isEqualTo("misconfigured");

    var next = AccountDefinition.newBuilder();
    if (!inheritsSuccess) {
      next.putSettings("success", "own");
    }
    fixture.changeProvider(provider -> provider.putAccounts("", next.build()));
    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo("in_doubt");
    assertThat(ReplyDeclarations.findSuccess(fixture.calls.getLast().provider(), ""))
        .isEqualTo(inheritsSuccess ? "inherited" : "own");
  }

  @Test
  void obligationOfAProviderWithoutSuccessWaitsAsMisconfigured() {
    startHttpDoubt(provider -> provider);

    assertThat(getState("s")).isEqualTo("misconfigured");
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void resendChecksPayloadFieldsOnlyIfItsFirstAttemptDid(int featureVersion, boolean expected) {
    fixture = new PartitionFixture(KEYS, PartitionSettings.DEFAULT, featureVersion);
    setReplies(EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(5);

    assertThat(fixture.calls.getFirst().checksPayloadFields()).isTrue();
    assertThat(fixture.calls.subList(1, fixture.calls.size()))
        .isNotEmpty()
        .extracting(ProviderCall::checksPayloadFields)
        .containsOnly(expected);
  }

  @Test
  void pendingReplyRestartsTheWatchAfterTheClockHasSteppedBack() {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    advanceSeconds(20);
    fixture.wallStepMs = -29_000;
    setReplies(EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    advanceSeconds(7);
    setReplies(EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.wallStepMs = 3_600_000;

    advanceSeconds(105);
    assertThat(getState("s")).isEqualTo("in_doubt");
    advanceSeconds(60);
    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  private void startHttpDoubt(UnaryOperator<ProviderDefinition.Builder> change) {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.changeProvider(
        provider -> change.apply(provider.setConnector("http").putSettings("url", "old")));
    recordObligation("s");
  }

  private void acknowledgeSends() {
    fixture.replyTemplate =
        call -> Evidence.newBuilder().setAcknowledged(call.kind() == CALL_KIND_SEND).build();
  }

  private static ProviderDefinition.Builder setRetention(
      ProviderDefinition.Builder provider, long retentionMs) {
    provider.getContractBuilder().setLookupRetentionMs(retentionMs);
    return provider;
  }
}
