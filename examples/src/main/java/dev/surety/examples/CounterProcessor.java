package dev.surety.examples;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.surety.sdk.Event;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sixteen processors that follow the same events and keep many small state keys, for benchmarks.
 * Each records every sixteenth effect of an event, starting at its own index. They call only
 * methods of release 0.3.0, because the benchmarks also run them in earlier releases' workers.
 */
public abstract class CounterProcessor implements Processor {
  private static final String EVENT_TYPE = "counters.changed";
  private static final int PROCESSOR_COUNT = 16;
  private static final StateKey<Integer> COUNTER = StateKey.of("n", Integer.class);

  private final int processorIndex;

  /**
   * @param counters sets one state key for each element
   * @param holdBeforeMs a worker that started before this epoch time blocks until it is killed
   */
  record Change(
      List<RelayProcessor.Effect> effects,
      @Nullable List<Integer> counters,
      @JsonProperty("block_ms") long blockMs,
      @JsonProperty("hold_before_ms") @Nullable Long holdBeforeMs) {}

  private CounterProcessor(int processorIndex) {
    this.processorIndex = processorIndex;
  }

  @Override
  public final void process(Event event, ProcessorContext context) {
    Change change = event.dataAs(Change.class);
    WorkspaceProcessor.blockHandler(change.blockMs(), change.holdBeforeMs());
    long eventCount = EventCount.increment(context);
    List<Integer> counters = change.counters() == null ? List.of() : change.counters();
    for (int index = 0; index < counters.size(); index++) {
      context.set(COUNTER.forId(Integer.toString(index)), counters.get(index));
    }
    for (int index = processorIndex; index < change.effects().size(); index += PROCESSOR_COUNT) {
      RelayProcessor.recordEffects(
          List.of(change.effects().get(index)), event, eventCount, context);
    }
  }

  @ProcessorSpec(id = "counters-0", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters0 extends CounterProcessor {
    public Counters0() {
      super(0);
    }
  }

  @ProcessorSpec(id = "counters-1", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters1 extends CounterProcessor {
    public Counters1() {
      super(1);
    }
  }

  @ProcessorSpec(id = "counters-2", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters2 extends CounterProcessor {
    public Counters2() {
      super(2);
    }
  }

  @ProcessorSpec(id = "counters-3", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters3 extends CounterProcessor {
    public Counters3() {
      super(3);
    }
  }

  @ProcessorSpec(id = "counters-4", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters4 extends CounterProcessor {
    public Counters4() {
      super(4);
    }
  }

  @ProcessorSpec(id = "counters-5", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters5 extends CounterProcessor {
    public Counters5() {
      super(5);
    }
  }

  @ProcessorSpec(id = "counters-6", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters6 extends CounterProcessor {
    public Counters6() {
      super(6);
    }
  }

  @ProcessorSpec(id = "counters-7", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters7 extends CounterProcessor {
    public Counters7() {
      super(7);
    }
  }

  @ProcessorSpec(id = "counters-8", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters8 extends CounterProcessor {
    public Counters8() {
      super(8);
    }
  }

  @ProcessorSpec(id = "counters-9", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters9 extends CounterProcessor {
    public Counters9() {
      super(9);
    }
  }

  @ProcessorSpec(id = "counters-10", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters10 extends CounterProcessor {
    public Counters10() {
      super(10);
    }
  }

  @ProcessorSpec(id = "counters-11", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters11 extends CounterProcessor {
    public Counters11() {
      super(11);
    }
  }

  @ProcessorSpec(id = "counters-12", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters12 extends CounterProcessor {
    public Counters12() {
      super(12);
    }
  }

  @ProcessorSpec(id = "counters-13", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters13 extends CounterProcessor {
    public Counters13() {
      super(13);
    }
  }

  @ProcessorSpec(id = "counters-14", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters14 extends CounterProcessor {
    public Counters14() {
      super(14);
    }
  }

  @ProcessorSpec(id = "counters-15", start = StartPosition.EARLIEST, eventTypes = EVENT_TYPE)
  public static final class Counters15 extends CounterProcessor {
    public Counters15() {
      super(15);
    }
  }
}
