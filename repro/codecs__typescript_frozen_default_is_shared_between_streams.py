#!/usr/bin/env python3
"""Release 2 of a TypeScript processor adds a field whose codec returns an instance of a class. Its default for the
values that release 1 has stored is `Object.freeze(new Basket([]))`, one of the two remedies that the SDK's error names.
The array in the instance is not frozen. Two projects each add one item and check out.

Expected: each is charged for its own item, or the event fails. Without the trigger, the default is a function.
"""
import sdks_support

SOURCE = """
import { defineProcessor, defineStateKey, runWorker } from '@surety/sdk';
import { z } from 'zod';

class Basket {
  constructor(items) {
    this.items = items;
  }
}

const version = Number(process.env.VERSION);
const BasketCodec = z.codec(z.array(z.string()), z.instanceof(Basket), {
  decode: (items) => new Basket(items),
  encode: (basket) => basket.items,
});
const createBasket = () => Object.freeze(new Basket([]));
const basket = BasketCodec.default(process.env.HAS_CONSTANT ? createBasket() : createBasket);
const ACCOUNT = defineStateKey('account', z.object({ name: z.string(), ...(version === 2 && { basket }) }));

await runWorker([defineProcessor({
  id: 'billing', start: 'earliest', eventTypes: ['account.*'], version,
  process(event, context) {
    const account = context.get(ACCOUNT) ?? { name: event.stream };
    if (event.type === 'account.ordered') {
      account.basket.items.push(event.data);
      context.recordObligation({ provider: 'payments', target: 'customer', payload: account.basket.items });
    }
    context.set(ACCOUNT, account);
  },
})]);
"""
STREAMS = ["project-1", "project-2"]

with sdks_support.create_cluster() as cluster:
    project = sdks_support.Project(cluster, "typescript", SOURCE)
    with project.run_worker(1):
        for stream in STREAMS:
            error = cluster.process_event(stream, "billing", "account.opened")
            sdks_support.require_precondition(not error, f"the account is stored: {error}")
    with project.run_worker(2, HAS_CONSTANT="true" if sdks_support.HAS_TRIGGER else ""):
        errors = {it: cluster.process_event(it, "billing", "account.ordered", f"item of {it}") for it in STREAMS}
    charges = {stream: cluster.list_effects(stream) for stream in STREAMS}
sdks_support.finish_check(
    all(charges[it] == ([] if errors[it] else [[f"item of {it}"]]) for it in STREAMS),
    f"expected each project's own item or a failed event, actual charges={charges}, errors={errors}",
)
