package dev.surety.testkit;

/**
 * An event that a processor has not got past.
 *
 * @param error the stack trace, or why the output was refused
 * @param parked whether the retries are used up
 */
public record ProcessorFailure(
    String stream, String processorId, long eventOffset, String error, boolean parked) {}
