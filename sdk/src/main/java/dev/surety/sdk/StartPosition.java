package dev.surety.sdk;

/** The first event that a newly deployed processor sees in each stream. */
public enum StartPosition {
  /** The whole history. The processor records obligations for old events too. */
  EARLIEST,
  /** Only the events that are appended after the processor's first registration. */
  LATEST
}
