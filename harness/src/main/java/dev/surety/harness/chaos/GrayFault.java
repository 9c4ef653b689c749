package dev.surety.harness.chaos;

import java.util.Locale;

/** A fault of one node that the other two have to mask. docs/performance.md defines each. */
public enum GrayFault {
  FREEZE,
  ISOLATION,
  INTERMITTENT_PAUSE,
  CPU_STARVATION,
  SLOW_FSYNC,
  COLD_RESTART,
  PROVIDER_REFUSAL,
  PROVIDER_TIMEOUT,
  LOSSY_LINK;

  public boolean affectsOnlyProviderCalls() {
    return this == PROVIDER_REFUSAL || this == PROVIDER_TIMEOUT;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
