import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkEmittedEvents, checkTimers } from '../src/check-processors.ts';
import { checkWithdrawals } from '../src/check-withdrawals.ts';
import {
  EMITTED_TYPE,
  type EventData,
  type FinalStream,
  OPERATOR_TYPE,
  RECORDED_TYPE,
  REQUESTED_TYPE,
  SETTLED_TYPE,
  TIMER_TYPE,
} from '../src/history.ts';

/** A stream with one lane. An event, its obligation and their idempotency key share one id. */
class StreamBuilder {
  readonly #final: FinalStream = {
    kind: 'final',
    stream: 'project-1',
    records: [],
    eventCount: 0,
    timerCount: 0,
    observerState: {},
  };
  readonly #sentKeys = new Set<string>();

  #addRecord(type: string, id: string, data: unknown, timeMs = 0): this {
    const { records } = this.#final;
    records.push({ offset: records.length, committed_at: new Date(timeMs).toISOString(), event: { id, type, data } });
    return this;
  }

  appendEvent(id: string, data: Partial<EventData> = {}): this {
    return this.#addRecord(REQUESTED_TYPE, id, data);
  }

  recordObligation(id: string, supersede_key?: string): this {
    const source_offset = this.#final.records.findIndex(({ event }) => event.id === id);
    return this.#addRecord(RECORDED_TYPE, id, { obligation_id: id, idempotency_key: id, source_offset, supersede_key });
  }

  commitEvent(id: string, data?: Partial<EventData>, supersedeKey?: string): this {
    return this.appendEvent(id, data).recordObligation(id, supersedeKey);
  }

  setTimer(id: string, delayMs: number | null = 1000): this {
    return this.commitEvent(id, { timer: { name: 'timer', delay_ms: delayMs } });
  }

  fireTimer(id: string, { timeMs = 1000, deliveryCount = 1 } = {}): this {
    this.#final.timerCount += deliveryCount;
    return this.#addRecord(TIMER_TYPE, id, { name: 'timer', data: id, due_at: new Date(1000).toISOString() }, timeMs);
  }

  emitEvent(id: string): this {
    return this.#addRecord(EMITTED_TYPE, id, id);
  }

  cancelAsOperator(id: string): this {
    return this.#addRecord(OPERATOR_TYPE, id, { action: 'cancel', obligation_id: id });
  }

  sendRequest(id: string): this {
    this.#sentKeys.add(id);
    return this;
  }

  expireObligation(id: string, cause: string): this {
    return this.#addRecord(SETTLED_TYPE, id, { obligation_id: id, outcome: 'expired', cause });
  }

  fulfillObligation(id: string): this {
    return this.sendRequest(id).#addRecord(SETTLED_TYPE, id, { obligation_id: id, outcome: 'fulfilled' });
  }

  findViolations(): string[] {
    const kinds: string[] = [];
    const report = (kind: string) => void kinds.push(kind);
    checkTimers(this.#final, report);
    checkEmittedEvents(this.#final, report);
    checkWithdrawals(this.#final, [], (key) => this.#sentKeys.has(key), report);
    return kinds;
  }
}

const createEmpty = () => new StreamBuilder();
const createWithTimer = () => createEmpty().setTimer('a');
const createWithEmitter = () => createEmpty().commitEvent('a', { emits: true });
const createWithQueue = () => createEmpty().commitEvent('head', {}, 'head-key').commitEvent('a', {}, 'key');
const createSuperseded = () => createWithQueue().commitEvent('b', {}, 'key');
const createCancelled = () => createWithQueue().commitEvent('b', { cancel_key: 'key' });

const CASES: [expectedKinds: string[], description: string, stream: StreamBuilder][] = [
  [[], 'a fired timer', createWithTimer().fireTimer('a')],
  [[], 'a cancelled timer', createWithTimer().setTimer('b', null)],
  [[], 'a replaced timer', createWithTimer().setTimer('b').fireTimer('b')],
  [['lost_timer'], 'a timer that never fires', createWithTimer()],
  [['early_timer'], 'a timer before its time', createWithTimer().fireTimer('a', { timeMs: 999 })],
  [['phantom_timer'], 'a timer that fires twice', createWithTimer().fireTimer('a').fireTimer('a')],
  [['phantom_timer'], 'a cancelled timer that fires', createWithTimer().setTimer('b', null).fireTimer('a')],
  [['phantom_timer'], 'a replaced timer that fires', createWithTimer().setTimer('b').fireTimer('a')],
  [['wrong_timer_count'], 'an undelivered timer', createWithTimer().fireTimer('a', { deliveryCount: 0 })],
  [[], 'an emitted event', createWithEmitter().emitEvent('a')],
  [['wrong_emitted_events'], 'a lost emitted event', createWithEmitter()],
  [['wrong_emitted_events'], 'a repeated emitted event', createWithEmitter().emitEvent('a').emitEvent('a')],
  [[], 'a supersede', createSuperseded().expireObligation('a', 'superseded')],
  [[], "a processor's cancel", createCancelled().expireObligation('a', 'cancelled')],
  [
    [],
    'an outcome in the commit of its cancel',
    createWithQueue().appendEvent('b', { cancel_key: 'key' }).expireObligation('a', 'cancelled').recordObligation('b'),
  ],
  [
    ['unrequested_withdrawal'],
    'an outcome before the commit of its cancel',
    createWithQueue().expireObligation('a', 'cancelled').commitEvent('b', { cancel_key: 'key' }),
  ],
  [[], "an operator's cancel", createWithQueue().cancelAsOperator('a').expireObligation('a', 'cancelled')],
  [[], 'a supersede that is too late', createWithQueue().commitEvent('b', {}, 'head-key').fulfillObligation('head')],
  [['unrequested_withdrawal'], 'another key', createSuperseded().expireObligation('head', 'superseded')],
  [['unrequested_withdrawal'], 'another cause', createSuperseded().expireObligation('a', 'cancelled')],
  [['ignored_withdrawal'], 'a superseded effect', createSuperseded().fulfillObligation('a')],
  [['ignored_withdrawal'], 'a cancelled effect', createCancelled().fulfillObligation('a')],
  [
    ['ignored_withdrawal'],
    "an effect after an operator's cancel",
    createWithQueue().cancelAsOperator('a').fulfillObligation('a'),
  ],
  [
    ['ignored_withdrawal'],
    'a request after a cancel',
    createCancelled().sendRequest('a').expireObligation('a', 'cancelled'),
  ],
];

for (const [expectedKinds, description, stream] of CASES) {
  test(`reports [${expectedKinds}] for ${description}`, () => {
    assert.deepEqual(stream.findViolations(), expectedKinds);
  });
}
