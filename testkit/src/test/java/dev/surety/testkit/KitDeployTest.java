package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deploys that change a declaration. */
class KitDeployTest {
  private static final String RECORDED = "usage.recorded";
  private static final String ESTIMATED = "usage.estimated";
  private static final String DISCOUNT = "discount";

  /** The class that processed each event, and the event's type. */
  private static final StateKey<String> HISTORY = StateKey.of("history", String.class);

  private abstract static class Billing implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      String history = context.get(HISTORY).orElse("");
      context.set(HISTORY, history + getClass().getSimpleName() + ":" + event.type() + " ");
      if (!event.type().equals(DISCOUNT)) {
        int cents = event.dataAs(Integer.class) / (history.contains(DISCOUNT) ? 2 : 1);
        context.recordObligation(Obligation.of("payments", "customer", cents));
      }
    }
  }

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      onStateVersionChange = StateChange.REBUILD,
      eventTypes = "usage.recorded")
  private static final class Earliest1 extends Billing {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 2,
      eventTypes = "usage.estimated")
  private static final class Renamed2 extends Billing {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 2,
      eventTypes = "usage.*")
  private static final class Widened2 extends Billing {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 2,
      stateVersion = 2,
      onStateVersionChange = StateChange.REBUILD,
      eventTypes = {"usage.recorded", "discount"})
  private static final class Earliest2 extends Billing {}

  @ProcessorSpec(id = "billing", start = StartPosition.LATEST, eventTypes = "usage.recorded")
  private static final class Latest1 extends Billing {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.LATEST,
      version = 2,
      stateVersion = 2,
      onStateVersionChange = StateChange.REBUILD,
      eventTypes = {"usage.recorded", "discount"})
  private static final class Latest2 extends Billing {}

  @ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "usage.estimated")
  private static final class Conflicting1 extends Billing {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 3,
      onStateVersionChange = StateChange.REBUILD,
      eventTypes = "usage.recorded")
  private static final class Reverted3 extends Billing {}

  private final ProcessorTestKit kit =
      ProcessorTestKit.create(ProcessorTestKit.DEFAULT_START_TIME, List.of());
  private final FakeProvider payments = kit.addProvider("payments");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackRestoresTheEventTypes(boolean renames) {
    kit.deploy(Earliest1::new);
    kit.deploy(() -> renames ? new Renamed2() : new Widened2());
    kit.append("s", ESTIMATED, 1);

    kit.deploy(Earliest1::new);
    kit.allowFailures();
    kit.append("s", ESTIMATED, 2);
    kit.append("s", RECORDED, 3);
    assertThat(listCharges()).containsExactly(1);
    kit.skipEvent(kit.getFailures().getFirst());

    assertThat(listCharges()).containsExactly(1, 3);
  }

  @ParameterizedTest
  @EnumSource
  void rebuildIncludesANewTypeAtEveryPosition(StartPosition start) {
    boolean latest = start == StartPosition.LATEST;
    kit.append("older", DISCOUNT, 0);
    kit.deploy(() -> latest ? new Latest1() : new Earliest1());
    kit.append("a", RECORDED, 10);
    List.of("a", "b", "c").forEach(stream -> kit.append(stream, DISCOUNT, 0));
    kit.append("b", RECORDED, 20);

    kit.deploy(() -> latest ? new Latest2() : new Earliest2());
    List.of("a", "b", "c", "older").forEach(stream -> kit.append(stream, RECORDED, 100));

    assertThat(listCharges()).containsExactly(10, 20, 50, 50, 50, latest ? 100 : 50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lowerStateVersionRebuildsTheStateOnlyAfterARetry(boolean raisesVersion) {
    kit.allowFailures();
    kit.deploy(Earliest1::new);
    kit.append("s", DISCOUNT, 0);
    kit.deploy(Earliest2::new);
    kit.append("s", RECORDED, 100);

    kit.deploy(() -> raisesVersion ? new Reverted3() : new Earliest1());
    kit.append("s", RECORDED, 100);
    assertThat(listCharges()).containsExactly(50);
    kit.retryEvent(kit.getFailures().getFirst());

    assertThat(listCharges()).containsExactly(50, 100);
    String entry = (raisesVersion ? "Reverted3" : "Earliest1") + ":usage.recorded ";
    assertThat(kit.getState("s", "billing", HISTORY)).contains(entry.repeat(2));
  }

  @Test
  void newCodeGetsTheEventsThatNoCodeHasPassed() {
    kit.deploy(Earliest1::new);
    kit.append("a", ESTIMATED, 1);
    kit.stopWorker();
    kit.append("a", ESTIMATED, 2);
    kit.evict();
    kit.stopWorker();
    kit.append("a", ESTIMATED, 3);
    kit.append("a", RECORDED, 4);
    kit.append("a", ESTIMATED, 5);
    kit.append("b", ESTIMATED, 6);

    kit.deploy(Widened2::new);

    assertThat(listCharges()).containsExactlyInAnyOrder(3, 4, 5, 6).containsSubsequence(3, 4, 5);
  }

  @Test
  void recordsUnprocessedEventsOfARemovedType() {
    kit.deploy(Widened2::new);
    kit.stopWorker();
    kit.append("s", ESTIMATED, 1);
    kit.append("s", RECORDED, 2);
    kit.append("s", ESTIMATED, 3);

    kit.deploy(Reverted3::new);

    assertThat(listCharges()).containsExactly(2);
    assertThat(kit.getEvents("s"))
        .filteredOn(event -> event.type().equals("surety.operator.action"))
        .map(event -> event.data().toString())
        .singleElement()
        .asString()
        .contains("skip_undeclared", "2, at offsets 0 to 2");
  }

  @Test
  void waitsAtAnEventThatOnlyARolledBackVersionDeclares() {
    kit.allowFailures();
    kit.deploy(Widened2::new);
    kit.deploy(Earliest1::new);

    kit.append("s", ESTIMATED, 1);
    kit.append("s", RECORDED, 2);
    kit.deploy(Widened2::new);

    assertThat(listCharges()).containsExactly(1, 2);
    assertThat(kit.getFailures()).isEmpty();
  }

  @Test
  void refusesOtherTypesInTheSameVersion() {
    kit.deploy(Earliest1::new);

    assertThatThrownBy(() -> kit.deploy(Conflicting1::new))
        .hasMessageContaining("raise its version");
    kit.append("s", ESTIMATED, 1);
    kit.append("s", RECORDED, 2);

    assertThat(listCharges()).containsExactly(2);
  }

  @Test
  void deployReturnsAfterEveryStreamIsRebuilt() {
    kit.deploy(Earliest1::new);
    List<String> streams = IntStream.range(0, 1_100).mapToObj(index -> "s" + index).toList();
    streams.forEach(stream -> kit.append(stream, DISCOUNT, 0));

    kit.deploy(Earliest2::new);

    assertThat(streams)
        .map(stream -> kit.getState(stream, "billing", HISTORY).orElse(""))
        .containsOnly("Earliest2:discount ");
  }

  private List<Integer> listCharges() {
    return payments.getEffects().stream().map(effect -> effect.payloadAs(Integer.class)).toList();
  }
}
