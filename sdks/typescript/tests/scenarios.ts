/** Scenarios that run both in the test kit and on real nodes. */

import {
  bigInteger,
  decimal,
  defineProcessor,
  defineStateKey,
  JsonNumber,
  OUTCOME_EVENT_TYPE,
  type Processor,
  type ProcessorContext,
  type StateKey,
} from '@surety/sdk';
import type { Reply } from '@surety/sdk/testing';
import { z } from 'zod';

/** A deploy, or an event for the scenario's stream. At most one chain of work follows it, so the order is fixed. */
export type Step = { deploy: Processor } | { name: string; data?: unknown; reply?: Reply };

export interface Scenario {
  /** Of the processor and the stream, and the prefix of its event types. */
  id: string;
  keys: StateKey<unknown>[];
  steps: Step[];
  /** The stream's event types, without their prefixes. */
  expectedTypes: string;
}

const LOG = defineStateKey('log', z.array(z.string()));
const Amount = z.object({ units: bigInteger, price: decimal });
const AMOUNT = defineStateKey('amount', Amount);
const APPLIED: Reply = { kind: 'applied', result: { id: 1 } };

function appendLog(context: ProcessorContext, entry: string): void {
  context.set(LOG, [...(context.get(LOG) ?? []), entry]);
}

function createProcessor(id: string, fields: Partial<Processor> & Pick<Processor, 'process'>): Processor {
  return defineProcessor({ id, start: 'earliest', eventTypes: [`${id}.*`], ...fields });
}

const charges = createProcessor('charges', {
  eventTypes: ['charges.*', OUTCOME_EVENT_TYPE],
  async process(event, context) {
    if (event.stream !== 'charges') return;
    const { outcome } = event;
    const obligation = { provider: 'payments', target: 'customer', payload: event.data, tag: event.id };
    if (outcome) {
      const detail = outcome.kind === 'expired' ? outcome.cause : outcome.kind === 'failed' ? outcome.reason : '';
      appendLog(context, `${outcome.obligation.tag} ${outcome.kind} ${detail}`);
    } else if (event.type === 'charges.pay') {
      context.set(AMOUNT, event.parseData(Amount));
      context.recordObligation(obligation);
    } else if (event.type === 'charges.decline') {
      context.recordObligation({ ...obligation, target: 'declined' });
    } else if (event.type === 'charges.expire') {
      context.recordObligation({ ...obligation, ttlMs: 0 });
    } else if (event.type === 'charges.schedule') {
      context.recordObligation({ ...obligation, supersedeKey: 'later', notBefore: new Date('2100-01-01') });
    } else {
      context.cancelObligation('later');
    }
  },
});

const timers = createProcessor('timers', {
  timerNames: ['reminder/*'],
  process(event, context) {
    if (event.timer) {
      appendLog(context, event.timer.name);
      context.emitEvent('timers.reminded', event.timer.data);
    } else if (event.type === 'timers.set') {
      const dueAt = new Date(event.time.getTime() + 100);
      context.setTimer('reminder/cancelled', dueAt);
      context.setTimer('reminder/kept', dueAt, event.data);
      context.cancelTimer('reminder/cancelled');
    } else {
      context.set(AMOUNT, event.parseData(Amount));
    }
  },
});

const DOLLARS = defineStateKey('dollars', z.int());
const CENTS = defineStateKey('cents', z.int());
const DOUBLED = defineStateKey('doubled', z.int());

function createCounter(key: StateKey<number>, factor: number, fields: Partial<Processor>): Processor {
  return createProcessor('formats', {
    ...fields,
    process(event, context) {
      context.set(key, (context.get(key) ?? 0) + factor * event.parseData(z.int()));
      context.emitEvent('counted', context.get(key));
    },
  });
}

const OLD_INVOICE = defineStateKey('invoice', z.object({ number: z.int() }));
const INVOICE = defineStateKey('invoice', z.object({ number: z.int(), paid: z.boolean() }));
const STABLE_INVOICE = defineStateKey('invoice', OLD_INVOICE.schema, { stableIdentity: true });

function createInvoicer(version: number, key: StateKey<{ number: number }>, fields = {}): Processor {
  return createProcessor('rollback', {
    version,
    process: (event, context) => context.set(key, { ...fields, number: event.parseData(z.int()) }),
  });
}

const failures = createProcessor('failures', {
  process(event, context) {
    appendLog(context, event.id);
    context.recordObligation({ provider: event.parseData(z.string()), target: 'customer', payload: null });
  },
});

const data = { units: 2n ** 63n - 1n, price: new JsonNumber('1234567890123456.78') };

export const scenarios: Scenario[] = [
  {
    id: 'charges',
    keys: [LOG, AMOUNT],
    steps: [
      { deploy: charges },
      { name: 'pay', data, reply: APPLIED },
      { name: 'decline', reply: { kind: 'declined', message: 'no funds' } },
      { name: 'expire' },
      { name: 'schedule' },
      { name: 'cancel' },
    ],
    expectedTypes:
      'pay recorded settled decline recorded settled expire recorded settled schedule recorded cancel settled',
  },
  {
    id: 'timers',
    keys: [LOG, AMOUNT],
    steps: [{ deploy: timers }, { name: 'set', data }],
    expectedTypes: 'set fired reminded',
  },
  {
    id: 'formats',
    keys: [DOLLARS, CENTS, DOUBLED],
    steps: [
      { deploy: createCounter(DOLLARS, 1, {}) },
      { name: 'add', data: 3 },
      {
        deploy: createCounter(CENTS, 100, {
          version: 2,
          stateVersion: 2,
          onStateVersionChange: 'migrate',
          async migrateState(context) {
            context.set(CENTS, (context.get(DOLLARS) ?? 0) * 100);
            context.remove(DOLLARS);
          },
        }),
      },
      { name: 'add', data: 4 },
      { deploy: createCounter(DOUBLED, 2, { version: 3, stateVersion: 3, onStateVersionChange: 'rebuild' }) },
      { name: 'add', data: 5 },
    ],
    expectedTypes: 'add counted add counted add counted',
  },
  {
    id: 'rollback',
    keys: [INVOICE],
    steps: [
      { deploy: createInvoicer(2, INVOICE, { paid: true }) },
      { name: 'set', data: 7 },
      { deploy: createInvoicer(3, OLD_INVOICE) },
      { name: 'set', data: 8 },
      { deploy: createInvoicer(4, STABLE_INVOICE) },
    ],
    expectedTypes: 'set set parked',
  },
  {
    id: 'failures',
    keys: [LOG],
    steps: [{ deploy: failures }, { name: 'record', data: 'misspelled' }, { name: 'record', data: 'payments' }],
    expectedTypes: 'record parked record',
  },
];
