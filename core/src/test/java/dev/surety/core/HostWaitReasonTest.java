package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.WorkerLink;
import dev.surety.core.record.WireNames;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.GetStreamRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.WorkerHello;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reason that a stream's view gives for a processor that is behind. */
class HostWaitReasonTest {
  /** Returns no result. */
  private record StalledWorker(ProcessorDefinition processor, boolean isSilent)
      implements WorkerLink {
    @Override
    public WorkerHello getHello() {
      return WorkerHello.newBuilder().addProcessors(processor).build();
    }

    @Override
    public void sendDeliveries(List<Delivery> batch) {}
  }

  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);
  private final ProcessorDefinition registered =
      fixture.partition.getState().getConfiguration().getProcessors(0);

  @BeforeEach
  void appendWithoutAWorker() {
    fixture.processor = event -> List.of();
    fixture.partition.removeWorker(fixture);
    fixture.append("s", createEvent("0", "a"));
  }

  @Test
  void reportsNoWorkerUntilTheStreamHasCaughtUp() {
    assertThat(listReasons()).containsExactly("no_worker");
    fixture.partition.addWorker(fixture);
    assertThat(listReasons()).isEmpty();
  }

  @Test
  void reportsAPauseBeforeAMissingWorker() {
    fixture.configure(builder -> builder.addPausedProcessorIds(registered.getId()));
    assertThat(listReasons()).containsExactly("paused");
  }

  @Test
  void reportsStandbyForAWorkerWithAnotherDeclaration() {
    fixture.partition.addWorker(
        new StalledWorker(registered.toBuilder().setStateVersion(7).build(), false));
    assertThat(listReasons()).containsExactly("standby");
  }

  @Test
  void reportsASilentWorker() {
    fixture.partition.addWorker(new StalledWorker(registered, true));
    assertThat(listReasons()).containsExactly("worker_unavailable");
  }

  @Test
  void reportsADeliveryWithoutAResultAsProcessing() {
    fixture.partition.addWorker(new StalledWorker(registered, false));
    assertThat(listReasons()).containsExactly("processing");
  }

  private List<String> listReasons() {
    fixture.runUntilIdle();
    var request =
        PartitionRequest.newBuilder()
            .setStream("s")
            .setGetStream(GetStreamRequest.getDefaultInstance());
    return fixture.send(request).getStream().getWaitReasonsMap().values().stream()
        .map(WireNames::getName)
        .toList();
  }
}
