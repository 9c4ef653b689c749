package dev.surety.worker.host;

/** Counts the heap that one delivery's state changes and outputs take while they grow. */
public interface OutputMeter {
  OutputMeter UNLIMITED = byteCount -> true;

  /** Returns false if the event has to be discarded, and to run again in a later delivery. */
  boolean tryAddBytes(long byteCount);
}
