package dev.surety.core.schedule;

import dev.surety.protocol.ScopeFault;

/** A scope's cluster-wide fault, and when its next probe is due. */
final class ProbeSchedule {
  /** Probes are spaced by this fraction of the fault's age, which bounds the delay of recovery. */
  private static final int AGE_DIVISOR = 16;

  private static final long MIN_INTERVAL_NS = 250 * Timing.MILLISECOND_NS;
  private static final long MAX_INTERVAL_NS = 5 * Timing.SECOND_NS;
  private static final long RETENTION_NS = 60 * Timing.SECOND_NS;

  private ScopeFault fault = ScopeFault.SCOPE_FAULT_NONE;
  private long faultStartNs;
  private long nextProbeNs;

  ScopeFault getFault() {
    return fault;
  }

  boolean hasFault() {
    return fault != ScopeFault.SCOPE_FAULT_NONE;
  }

  void setFault(ScopeFault newFault, long nowNs) {
    fault = newFault;
    restartBackoff(nowNs);
  }

  void restartBackoff(long nowNs) {
    faultStartNs = nowNs;
    recordProbe(nowNs);
  }

  long getNotBeforeNs() {
    return hasFault() ? nextProbeNs : Timing.DISTANT_PAST;
  }

  void recordProbe(long dueNs) {
    nextProbeNs =
        dueNs + Math.clamp((dueNs - faultStartNs) / AGE_DIVISOR, MIN_INTERVAL_NS, MAX_INTERVAL_NS);
  }

  /** Returns the time from which a fault that has no probes may be discarded. */
  long getIdleNs() {
    return getNotBeforeNs() + RETENTION_NS;
  }
}
