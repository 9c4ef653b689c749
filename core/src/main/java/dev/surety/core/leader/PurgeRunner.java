package dev.surety.core.leader;

import dev.surety.protocol.Command;

/** Proposes the steps that delete erased streams, one at a time and behind other work. */
public final class PurgeRunner {
  /** After each step, the partition has this long for other work alone. */
  private static final long STEP_INTERVAL_MS = 1;

  private final LeaderContext context;
  private boolean isWaiting;

  public PurgeRunner(LeaderContext context) {
    this.context = context;
  }

  public void advancePurge() {
    if (isWaiting || !context.state().getErasures().hasPendingWork()) {
      return;
    }
    isWaiting = true;
    // Deletions are applied faster than they are written, and a full write queue stops the log.
    if (context.state().isWriting() || context.batcher().hasFullBatch()) {
      scheduleNextStep();
    } else {
      context
          .batcher()
          .submit(Command.newBuilder().setAdvancePurge(true), result -> scheduleNextStep());
    }
  }

  private void scheduleNextStep() {
    context.scheduleAfter(STEP_INTERVAL_MS, () -> isWaiting = false);
  }
}
