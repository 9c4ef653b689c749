package dev.surety.testkit;

import dev.surety.sdk.Event;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;

/** Versions of one processor that run any code. */
final class Releases {
  static final String ID = "billing";

  private Releases() {}

  interface Release extends Processor {
    Processor code();

    @Override
    default void process(Event event, ProcessorContext context) throws Exception {
      code().process(event, context);
    }
  }

  @ProcessorSpec(id = ID, start = StartPosition.EARLIEST)
  record Version1(Processor code) implements Release {}

  @ProcessorSpec(id = ID, start = StartPosition.EARLIEST)
  record SecondBuildOfVersion1(Processor code) implements Release {}

  @ProcessorSpec(id = ID, start = StartPosition.EARLIEST)
  record ThirdBuildOfVersion1(Processor code) implements Release {}

  @ProcessorSpec(id = ID, start = StartPosition.EARLIEST, version = 2)
  record Version2(Processor code) implements Release {}

  @ProcessorSpec(id = ID, start = StartPosition.EARLIEST, version = 3)
  record Version3(Processor code) implements Release {}

  @ProcessorSpec(id = ID, start = StartPosition.EARLIEST, version = 4)
  record Version4(Processor code) implements Release {}
}
