package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ProcessorStatistics;
import org.junit.jupiter.api.Test;

class ParkedStatisticsTest extends OperatorTestBase {
  @Test
  void newLeaderCountsTheParkedStreamsOfAPausedProcessor() {
    failsEvent = event -> true;
    appendEvents("a1");
    runWorker();
    fixture.configure(next -> next.addPausedProcessorIds("main"));

    fixture.restart();
    runWorker();

    assertThat(fixture.getStatistics().getParkedHostCount()).isEqualTo(1);
    assertThat(fixture.getStatistics().getProcessorsOrThrow("main"))
        .returns(1L, ProcessorStatistics::getParkedHostCount)
        .returns(0L, ProcessorStatistics::getLagMs);

    failsEvent = event -> false;
    deployVersion(1);
    fixture.configure(next -> next.clearPausedProcessorIds());
    runWorker();
    assertThat(listCalledTargets()).containsExactly("a1");
  }
}
