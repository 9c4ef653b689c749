package dev.surety.examples.conformance;

import dev.surety.sdk.Outcome;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;

/** Version 1 of the conformance processor. Each version has a jar of its own. */
@ProcessorSpec(
    id = "conformance",
    version = 1,
    start = StartPosition.EARLIEST,
    eventTypes = {"conformance.run", Outcome.EVENT_TYPE},
    timerNames = "reminder/*",
    stateVersion = 2,
    onStateVersionChange = StateChange.MIGRATE,
    maxConcurrency = 4)
public final class ConformanceVersion1 extends ConformanceProcessor {}
