package dev.surety.worker.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.StateEntry;
import dev.surety.sdk.Event;
import dev.surety.sdk.MigrationContext;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class StateMigrationTest {
  record OldTotal(int dollars) {}

  record NewTotal(int cents) {}

  private static final StateKey<OldTotal> OLD = StateKey.of("total", OldTotal.class);
  private static final StateKey<NewTotal> NEW = StateKey.of("total", NewTotal.class);
  private static final Consumer<MigrationContext> CONVERT =
      context -> context.set(NEW, new NewTotal(context.get(OLD).orElseThrow().dollars * 100));

  private final List<String> calls = new ArrayList<>();
  private Consumer<MigrationContext> migration = CONVERT;
  private final HostRunner runner =
      new HostRunner(List.of(LoadedProcessor.of(new Migrating())), new StateCache(1 << 20), 0);

  @ProcessorSpec(
      id = "test",
      start = StartPosition.EARLIEST,
      stateVersion = 3,
      onStateVersionChange = StateChange.MIGRATE)
  private final class Migrating implements Processor {
    @Override
    public void migrateState(MigrationContext context) {
      calls.add("migrate " + context.stream() + " from " + context.storedStateVersion());
      migration.accept(context);
    }

    @Override
    public void process(Event event, ProcessorContext context) {
      calls.add(event.type());
      switch (event.type()) {
        case "add" -> context.set(NEW, new NewTotal(context.get(NEW).orElseThrow().cents + 1));
        case "throw" -> throw new IllegalStateException("expected failure");
        default -> {}
      }
    }
  }

  @Test
  void migratesOnceBeforeTheFirstEvent() {
    DeliveryResult result =
        runner.runDelivery(createDelivery("{\"dollars\":2}", "add", "add", "throw"));

    assertThat(calls).containsExactly("migrate s from 1", "add", "add", "throw");
    assertThat(result.getProcessedCount()).isEqualTo(2);
    assertThat(listChanges(result)).containsExactly("total={\"cents\":202}");
  }

  @Test
  void failedEventDiscardsTheMigrationFromTheResultAndTheCache() {
    Delivery failing = createDelivery("{\"dollars\":2}", "throw");
    DeliveryResult failed = runner.runDelivery(failing);
    assertThat(failed.getProcessedCount()).isZero();
    assertThat(failed.getStateChangesList()).isEmpty();

    Delivery cached =
        createDelivery("", "ignore").toBuilder().clearState().setStateIncluded(false).build();

    assertThat(listChanges(runner.runDelivery(cached))).containsExactly("total={\"cents\":200}");
  }

  @Test
  void failedMigrationFailsTheEventWithoutRunningIt() {
    migration =
        CONVERT.andThen(context -> context.set(OLD, context.get(OLD.forId("none")).orElseThrow()));

    DeliveryResult result = runner.runDelivery(createDelivery("{\"dollars\":2}", "add"));

    assertThat(result.getError()).contains("NoSuchElementException", "migrateState");
    assertThat(result.getStateChangesList()).isEmpty();
    assertThat(calls).containsExactly("migrate s from 1");
  }

  @Test
  void migrationThatTimesOutDoesNotRunTheEvent() {
    DeliveryRun run = runner.startDelivery(createDelivery("{\"dollars\":2}", "add"));
    List<DeliveryResult> results = new ArrayList<>();
    migration = context -> results.add(run.abandon("timeout"));

    assertThat(run.processNextEvent()).isFalse();

    assertThat(results).extracting(DeliveryResult::getError).containsExactly("timeout");
    assertThat(calls).containsExactly("migrate s from 1");
  }

  @Test
  void listsReadsAsJsonAndRemovesKeys() {
    migration =
        context -> {
          for (String name : context.getStateKeyNames()) {
            StateKey<JsonNode> key = StateKey.of(name, JsonNode.class);
            int dollars = context.get(key).orElseThrow().path("dollars").asInt();
            context.set(NEW.forId("usd"), new NewTotal(dollars * 100));
            context.remove(key);
          }
        };

    assertThat(listChanges(runner.runDelivery(createDelivery("{\"dollars\":2}", "ignore"))))
        .containsExactlyInAnyOrder("total=", "total/usd={\"cents\":200}");
  }

  @Test
  void dropsOnlyTheFieldsThatTheMigrationHasRead() {
    Delivery delivery = createDelivery("{\"dollars\":2,\"feeCharged\":true}", "ignore");
    assertThat(runner.runDelivery(delivery).getError()).contains("field \"feeCharged\"");

    migration =
        context -> {
          int dollars = context.get(OLD).orElseThrow().dollars;
          context.set(NEW.withStableIdentity(), new NewTotal(dollars * 100));
        };

    assertThat(listChanges(runner.runDelivery(delivery)))
        .containsExactly("total={\"cents\":200,\"feeCharged\":true}");
  }

  @Test
  void refusesToDropAnUnreadFieldOfAnObjectThatMovesToAnotherKeyAndClass() {
    migration =
        context -> {
          context.set(NEW.forId("usd"), new NewTotal(context.get(OLD).orElseThrow().dollars * 100));
          context.remove(OLD);
        };

    assertThat(runner.runDelivery(createDelivery("{\"dollars\":2,\"x\":1}", "ignore")).getError())
        .contains("field \"x\"");
  }

  @Test
  void refusesADeclarationWithoutTheMethod() {
    @ProcessorSpec(
        id = "test",
        start = StartPosition.EARLIEST,
        onStateVersionChange = StateChange.MIGRATE)
    class Incomplete implements Processor {
      @Override
      public void process(Event event, ProcessorContext context) {}
    }

    assertThatThrownBy(() -> LoadedProcessor.of(new Incomplete()))
        .hasMessageContaining("must override migrateState");
  }

  private static Delivery createDelivery(String storedJson, String... types) {
    return Deliveries.createDelivery("s", 1, types)
        .setMigrateFromStateVersion(1)
        .addState(
            StateEntry.newBuilder()
                .setKey("total")
                .setValueJson(ByteString.copyFromUtf8(storedJson)))
        .build();
  }

  private static List<String> listChanges(DeliveryResult result) {
    return result.getStateChangesList().stream()
        .map(change -> change.getKey() + "=" + change.getValueJson().toStringUtf8())
        .toList();
  }
}
