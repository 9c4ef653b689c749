package dev.surety.harness.provider;

/** An interval in which the mock providers could not read requests. Times are from WallClock. */
public record Stall(long startMicros, long endMicros) {}
