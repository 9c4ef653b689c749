package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Event;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ParkedEvent;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class EmitLoopTest extends OperatorTestBase {
  private static final int FAN_OUT = 1_000;
  private static final int LIMIT = 100_000;

  @Test
  void parksALoopUntilARetryRestartsTheCount() {
    var work = Collections.nCopies(FAN_OUT, Event.newBuilder().setType("work").build());
    // The condition only ends the test if nothing limits the loop.
    code =
        (event, output) -> {
          if (output.getSourceOffset() < 3 * LIMIT / FAN_OUT) {
            output.addAllEmittedEvents(work);
          }
        };
    appendEvents("work1");
    runWorker();

    assertThat(getFailure().getParked()).isTrue();
    assertThat(getFailure().getError()).startsWith("emitted events: the limit is 100000");
    assertThat(getFailure().getEventOffset()).isEqualTo(1 + LIMIT / FAN_OUT);

    var event =
        ParkedEvent.newBuilder()
            .setProcessorId("main")
            .setEventOffset(getFailure().getEventOffset());
    fixture.operate(STREAM, OperatorRequest.newBuilder().setRetry(event));
    runWorker();

    assertThat(getFailure().getEventOffset()).isEqualTo(1 + 2 * LIMIT / FAN_OUT);
  }

  @Test
  void eachAppendedEventHasItsOwnCount() {
    deployVersion(1, "order", "step");
    var lines = Collections.nCopies(10_000, Event.newBuilder().setType("line").build());
    code =
        (event, output) -> {
          if (event.getType().equals("order")) {
            output.addEmittedEventsBuilder().setType("step");
          } else {
            output.addAllEmittedEvents(lines);
          }
        };
    for (int index = 0; index < 11; index++) {
      fixture.append(STREAM, createEvent("order" + index, "order"));
    }

    runWorker();

    assertThat(fixture.partition.getState().getHead(new StreamKeys(STREAM)).getNextOffset())
        .isEqualTo(11 * 10_002);
  }
}
