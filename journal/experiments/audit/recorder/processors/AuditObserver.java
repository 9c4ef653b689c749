package dev.surety.audit;

import dev.surety.sdk.Event;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateKey;

/**
 * Hashes the offsets of the events that it gets, in order. It also keeps the hash under one key for
 * each 32 offsets, so that a busy stream's state outgrows the checkpoint and is cached by workers.
 */
@ProcessorSpec(
    id = "audit-observer",
    start = StartPosition.EARLIEST,
    eventTypes = {"effect.requested", "audit.emitted", Outcome.EVENT_TYPE})
public final class AuditObserver implements Processor {
  private static final StateKey<Long> HASH = StateKey.of("hash", Long.class);

  @Override
  public void process(Event event, ProcessorContext context) {
    long hash = (context.get(HASH).orElse(0L) * 31 + event.offset() + 1) % 1_000_000_007;
    context.set(HASH, hash);
    context.set(HASH.forId(Long.toString(event.offset() / 32)), hash);
  }
}
