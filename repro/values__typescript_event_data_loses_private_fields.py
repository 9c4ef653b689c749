#!/usr/bin/env python3
"""A TypeScript processor emits an instance of a class that has its discount in a `#private` field, and returns it from
the method `getDiscountCents()`.

Expected: the emitted event has the discount, or the event fails. Without the trigger, the field is public.
"""
import sdks_support

SOURCE = """
import { defineProcessor, runWorker } from '@surety/sdk';

class Charge {
  FIELD;

  constructor(cents, discountCents) {
    this.cents = cents;
    this.FIELD = discountCents;
  }

  getDiscountCents() {
    return this.FIELD;
  }
}

await runWorker([defineProcessor({
  id: 'orders', start: 'earliest', eventTypes: ['order.placed'],
  process(event, context) {
    context.emitEvent('charge.requested', new Charge(1000, 300));
  },
})]);
"""

with sdks_support.create_cluster() as cluster:
    source = SOURCE.replace("FIELD", "#discountCents" if sdks_support.HAS_TRIGGER else "discountCents")
    with sdks_support.Project(cluster, "typescript", source).run_worker():
        error = cluster.process_event("project-1", "orders", "order.placed")
    charges = cluster.deployment.read_data("project-1", "charge.requested")
sdks_support.finish_check(
    charges == ([] if error else [{"cents": 1000, "discountCents": 300}]),
    f"expected data with discountCents or a failed event, actual data={charges}, error={error}",
)
