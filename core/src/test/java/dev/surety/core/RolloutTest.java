package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.RegistrationPolicy;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.Rollout;
import dev.surety.protocol.RolloutCounts;
import dev.surety.protocol.Rollouts;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RolloutTest extends BuildTestBase {
  private final Worker stable = new Worker(1, 1, 11, List.of());
  private final Worker canary = new Worker(2, 1, 22, List.of());

  @BeforeEach
  void deployStableVersion() {
    deployWorker(stable);
  }

  @Test
  void aHigherPercentOnlyAddsStreams() {
    setRollout(2, 10);
    connectWorker(canary);
    Set<String> firstShare = runStreams("first");
    setRollout(2, 50);
    Set<String> secondShare = runStreams("second");

    assertThat(firstShare).hasSizeBetween(10, 30);
    assertThat(secondShare).hasSizeBetween(80, 120).containsAll(firstShare);
    assertThat(stable.answeredDeliveries).hasSize(400 - firstShare.size() - secondShare.size());
  }

  @Test
  void theShareRunsWithoutTheOtherVersionsWorkers() {
    setRollout(2, 50);
    connectWorker(canary);
    disconnectWorker(stable);
    Set<String> share = runStreams("first");
    assertThat(share).hasSizeBetween(80, 120);

    connectWorker(stable);
    assertThat(stable.deliveries).hasSize(200 - share.size());
  }

  @Test
  void theRegisteredVersionRunsTheShareUntilTheCanaryConnects() {
    setRollout(2, 100);
    processEvents("order1");

    assertThat(stable.answeredDeliveries).hasSize(1);
  }

  @Test
  void aFailureStaysWithTheCanaryUntilTheAbort() {
    canary.recordsObligations = true;
    setRollout(2, 100);
    connectWorker(canary);
    processEvents("order1");
    canary.fails = true;
    processEvents("order2");

    assertStreamIsParked(FailureReason.FAILURE_REASON_EVENT_FAILED);
    assertThat(stable.answeredDeliveries).isEmpty();
    RolloutCounts counts = fixture.getStatistics().getProcessorsOrThrow("main").getRollout();
    assertThat(counts.hasRegistered()).isFalse();
    assertThat(counts.getCanary().getEventCount()).isOne();
    assertThat(counts.getCanary().getFulfilledCount()).isOne();
    assertThat(counts.getCanary().getFailureCount()).isGreaterThanOrEqualTo(4);
    assertThat(counts.getCanary().getParkCount()).isOne();

    applyCommand(MetadataCommand.newBuilder().setAbortProcessorId("main"));
    runWorkers();
    assertStreamIsProcessed();
    assertThat(stable.answeredDeliveries).hasSize(1);
  }

  @Test
  void abortRejectsAResultInFlight() {
    canary.recordsObligations = true;
    setRollout(2, 100);
    connectWorker(canary);
    appendEvents("order1");
    assertThat(canary.deliveries).hasSize(1);
    applyCommand(MetadataCommand.newBuilder().setAbortProcessorId("main"));
    runWorkers();

    assertThat(fixture.calls).isEmpty();
    assertThat(stable.answeredDeliveries).hasSize(1);
    assertThat(registerWorker(canary)).isOne();
  }

  @Test
  void countsTheDeliveriesOfACanaryThatCrashes() {
    setRollout(2, 100);
    connectWorker(canary);
    appendEvents("order1");
    assertThat(canary.deliveries).hasSize(1);
    canary.deliveries.clear();
    fixture.partition.removeWorker(canary);
    runWorkers();

    assertStreamIsProcessed();
    RolloutCounts counts = fixture.getStatistics().getProcessorsOrThrow("main").getRollout();
    assertThat(counts.getCanary().getLostDeliveryCount()).isOne();
    assertThat(counts.getRegistered().getLostDeliveryCount()).isZero();
    assertThat(counts.getRegistered().getEventCount()).isOne();
  }

  @Test
  void onlyTheCommandThatEndedTheLastRolloutCanBeRepeated() {
    var abort = MetadataCommand.newBuilder().setAbortProcessorId("main");
    var promote = MetadataCommand.newBuilder().setPromoteProcessorId("main");
    for (int version = 2; version < 6; version += 2) {
      setRollout(version, 5);
      assertThat(applyCommand(abort)).isEmpty();
      assertThat(applyCommand(abort)).isEmpty();
      assertThat(applyCommand(promote)).contains("has no rollout");

      setRollout(version + 1, 5);
      assertThat(applyCommand(promote)).isEmpty();
      assertThat(applyCommand(promote)).isEmpty();
      assertThat(applyCommand(abort)).contains("is already promoted");
    }
    assertThat(Rollouts.listBarredVersions(fixture.partition.getConfiguration(), "main"))
        .containsExactly(2, 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEarlierRolloutDoesNotAnswerForALaterVersion(boolean wasAborted) {
    var abort = MetadataCommand.newBuilder().setAbortProcessorId("main");
    var promote = MetadataCommand.newBuilder().setPromoteProcessorId("main");
    setRollout(wasAborted ? 4 : 2, 5);
    assertThat(applyCommand(wasAborted ? abort : promote)).isEmpty();

    assertThat(registerWorker(new Worker(3, 1, 33, List.of()))).isEqualTo(3);

    assertThat(applyCommand(abort)).contains("has no rollout");
    assertThat(applyCommand(promote)).contains("has no rollout");
  }

  @Test
  void abortedCanaryRecordsNoFailure() {
    canary.fails = true;
    setRollout(2, 100);
    connectWorker(canary);
    appendEvents("order1");
    applyCommand(MetadataCommand.newBuilder().setAbortProcessorId("main"));

    canary.answerDelivery();

    assertThat(canary.answeredDeliveries).hasSize(1);
    assertThat(getCheckpoint().hasFailure()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void decisionReleasesAStreamThatACanaryHasParked(boolean skips) {
    deployWorker(new Worker(2, 1, 22, createCounter(1)));
    processEvents("order1");
    rerunEvents(deployWorker(stable));
    setRollout(3, 100);
    Worker fix = connectWorker(new Worker(3, 1, 33, createCounter(1)));
    processEvents("order2");
    assertStreamIsParked(FailureReason.FAILURE_REASON_STATE_REBUILT);

    assertThat(decideFailure(skips)).isEmpty();
    runWorkers();

    assertStreamIsProcessed();
    assertThat(fix.replayedOffsets).hasSize(skips ? 0 : 1);
  }

  @Test
  void rollbackAndItsUndoAreRegisteredDuringARollout() {
    deployWorker(canary);
    setRollout(4, 0);
    var policy = new RegistrationPolicy();
    var configuration = fixture.partition.getConfiguration();
    policy.chooseRegistration(configuration, List.of(stable.definition), 0);

    MetadataCommand rollback =
        policy.chooseRegistration(configuration, List.of(stable.definition), Long.MAX_VALUE / 2);

    assertThat(rollback).isNotNull();
    assertThat(applyCommand(rollback.toBuilder())).isEmpty();
    assertThat(registerWorker(new Worker(3, 1, 33, List.of()))).isOne();
    assertThat(registerWorker(canary)).isEqualTo(2);
  }

  @Test
  void anotherStateVersionWaitsForThePromotion() {
    var incompatible = new Worker(2, 2, 22, List.of());
    setRollout(2, 100);
    assertThat(registerWorker(incompatible)).isOne();
    connectWorker(incompatible);
    processEvents("order1");

    assertThat(incompatible.answeredDeliveries).isEmpty();
    assertThat(
            Rollouts.findStandbyReason(
                fixture.partition.getConfiguration(), stable.definition, incompatible.definition))
        .contains("another stateVersion");
    applyCommand(MetadataCommand.newBuilder().setPromoteProcessorId("main"));
    assertThat(registerWorker(incompatible)).isEqualTo(2);
  }

  @Test
  void refusesARolloutThatComesTooLateOrBesideAnother() {
    assertThat(setRollout(1, 5)).contains("Start the rollout before the new workers");
    assertThat(setRollout(2, 101)).contains("percent: expected 0 to 100");
    assertThat(applyCommand(MetadataCommand.newBuilder().setAbortProcessorId("main")))
        .contains("has no rollout");
    assertThat(setRollout(2, 5)).isEmpty();
    assertThat(setRollout(3, 5)).contains("promote or abort it first");
  }

  /** Returns the streams that the canary has processed. */
  private Set<String> runStreams(String eventId) {
    canary.answeredDeliveries.clear();
    for (int index = 0; index < 200; index++) {
      fixture.append("project/" + index, PartitionFixture.createEvent(eventId, "order"));
    }
    for (int round = 0; round < 10; round++) {
      runWorkers();
    }
    return canary.answeredDeliveries.stream().map(Delivery::getStream).collect(Collectors.toSet());
  }

  /** Returns the version that is registered afterwards. */
  private int registerWorker(Worker worker) {
    applyCommand(RegistrationPolicy.createRegistration(List.of(worker.definition)).toBuilder());
    return fixture.partition.getConfiguration().getProcessors(0).getVersion();
  }

  private String setRollout(int version, int percent) {
    return applyCommand(
        MetadataCommand.newBuilder()
            .setSetRollout(
                Rollout.newBuilder()
                    .setProcessorId("main")
                    .setVersion(version)
                    .setPercent(percent)));
  }

  /** Returns the refusal, or an empty string. */
  private String applyCommand(MetadataCommand.Builder command) {
    var metadata =
        ClusterMetadata.newBuilder()
            .setVersion(1)
            .setConfiguration(fixture.partition.getConfiguration());
    MetadataResponse response = MetadataRules.applyCommand(metadata.build(), command.build());
    if (response.hasMetadata()) {
      var next = response.getMetadata().getConfiguration();
      changeConfiguration(
          current ->
              current
                  .setProcessors(0, next.getProcessors(0))
                  .clearRolledBackProcessors()
                  .addAllRolledBackProcessors(next.getRolledBackProcessorsList())
                  .clearRollouts()
                  .addAllRollouts(next.getRolloutsList())
                  .clearPromotedRollouts()
                  .addAllPromotedRollouts(next.getPromotedRolloutsList())
                  .clearAbortedRollouts()
                  .addAllAbortedRollouts(next.getAbortedRolloutsList()));
    }
    return response.getError().getMessage();
  }
}
