import assert from 'node:assert/strict';
import { test } from 'node:test';
import {
  defineProcessor,
  defineStateKey,
  FINDING_EVENT_TYPE,
  type Processor,
  type ProcessorContext,
} from '@surety/sdk';
import { ProcessorTestKit } from '@surety/sdk/testing';
import * as z from 'zod';

const COUNT = defineStateKey('count', z.int());
const NOTE = defineStateKey('note', z.string());
const REQUEST = { type: 'request' };
const CHARGE = { provider: 'payments', target: 'customer', payload: {} };
const DAY_MS = 86_400_000;

function createProcessor(process: Processor['process'], fields: Partial<Processor> = {}): Processor {
  return defineProcessor({ id: 'test', start: 'earliest', process, ...fields });
}

test('a failed event fails the test with its stack, unless failures are allowed', async () => {
  const failing = createProcessor(async function throwError(_, context) {
    context.set(COUNT, 1);
    throw new RangeError('too late');
  });
  const kit = await ProcessorTestKit.create([failing]);
  await assert.rejects(kit.append('a', REQUEST), {
    name: 'AssertionError',
    message: /RangeError: too late\n.*throwError/,
  });
  await kit.allowFailures();
  await kit.advanceTime(60_000);
  const [failure] = await kit.getFailures();
  assert(failure?.parked);
  await kit.skipEvent(failure);
  assert.deepEqual([await kit.getFailures(), await kit.getState('a', 'test', COUNT)], [[], undefined]);
});

test('a decline has its code, and an outcome its operation and source event', async () => {
  const kit = await ProcessorTestKit.create([
    createProcessor((_, context) => context.recordObligation({ ...CHARGE, operation: 'capture' })),
  ]);
  const payments = await kit.addProvider('payments');
  await payments.enqueueReplies(
    { kind: 'declined', message: 'no funds', code: 'insufficient_funds' },
    { kind: 'applied', result: 2n ** 64n, pendingMs: 5000 },
  );
  await kit.append('a', REQUEST);
  const offset = await kit.append('a', { ...REQUEST, id: 'second' });
  assert.equal(await kit.findSettledOutcomes('a', offset), undefined);
  await kit.advanceTime(60_000);
  const sources = (await kit.findSettledOutcomes('a', offset))?.map(({ obligation }) => [
    obligation.sourceOffset,
    obligation.sourceEventId,
  ]);
  assert.deepEqual(sources, [[offset, 'second']]);
  const [declined, fulfilled] = await kit.getOutcomes('a');
  assert(declined?.kind === 'failed' && fulfilled?.kind === 'fulfilled');
  assert.deepEqual(
    [declined.code, declined.obligation.operation, fulfilled.result],
    ['insufficient_funds', 'capture', 2n ** 64n],
  );
  assert.deepEqual(
    (await payments.getEffects()).map((effect) => effect.operation),
    ['capture'],
  );
});

test('an unknown outcome is followed by the finding of an operator', async () => {
  const processor = createProcessor(
    ({ finding }, context) => (finding ? context.set(NOTE, finding.outcome.kind) : context.recordObligation(CHARGE)),
    { eventTypes: ['request', FINDING_EVENT_TYPE] },
  );
  const kit = await ProcessorTestKit.create([processor]);
  await (await kit.addProvider('payments')).enqueueReplies({ kind: 'never_answered' });
  await kit.append('a', REQUEST);
  await kit.advanceTime(3 * DAY_MS);
  const [outcome] = await kit.getOutcomes('a');
  assert.equal(outcome?.kind, 'unknown');
  await kit.resolveAsFulfilled(outcome.obligation, {});
  assert.equal(await kit.getState('a', 'test', NOTE), 'fulfilled');
  assert.equal((await kit.getFindings('a')).length, 1);
});

test('a repeatable provider gets a call again after a lost response', async () => {
  const kit = await ProcessorTestKit.create([createProcessor((_, context) => context.recordObligation(CHARGE))]);
  const payments = await kit.addProvider('payments', { repeatable: true, requestLifetimeMs: 60_000 });
  await payments.enqueueReplies({ kind: 'applied', lost: 'response' });
  await kit.append('a', REQUEST);
  await kit.advanceTime(600_000);
  assert.deepEqual([(await kit.getOutcomes('a'))[0]?.kind, (await payments.getEffects()).length], ['fulfilled', 2]);
});

test('an imported event sets its timer on request, and causes no effect', async () => {
  const dueAt = new Date('2031-01-01');
  const process: Processor['process'] = (_, context) => {
    context.setTimer('renewal', dueAt);
    context.recordObligation(CHARGE);
  };
  const kit = await ProcessorTestKit.create([createProcessor(process, { timerNames: ['renewal'] })]);
  const payments = await kit.addProvider('payments');
  await kit.importEvent('kept', { ...REQUEST, time: new Date('2020-01-01') }, { keepTimers: true });
  await kit.importEvent('discarded', { ...REQUEST, time: new Date('2020-01-01') });
  assert.deepEqual(await kit.getTimers('kept'), [{ name: 'renewal', dueAt, data: null }]);
  assert.deepEqual([await kit.getTimers('discarded'), await payments.getEffects()], [[], []]);
});

test('a sent event arrives once, with its source stream', async () => {
  const kit = await ProcessorTestKit.create([
    createProcessor((event, context) => {
      if (event.sourceStream === undefined) context.sendEvent('b', 'transfer', 2n ** 64n, { tag: 'sent' });
      else context.set(NOTE, `${event.type} of ${event.data} from ${event.sourceStream}`);
    }),
  ]);
  await kit.append('a', REQUEST);
  await kit.evict();
  assert.equal((await kit.getEvents('b')).length, 1);
  assert.equal(await kit.getState('b', 'test', NOTE), `transfer of ${2n ** 64n} from a`);
  assert.deepEqual(
    (await kit.getOutcomes('a')).map((it) => [it.kind, it.obligation.tag]),
    [['fulfilled', 'sent']],
  );
});

test('a timeout aborts the signal and closes the context', async () => {
  let savedContext: ProcessorContext | undefined;
  const hanging = createProcessor((_, context) => {
    savedContext = context;
    return new Promise(() => {});
  });
  const kit = await ProcessorTestKit.create([hanging], { eventTimeoutMs: 1 });
  await assert.rejects(kit.append('a', REQUEST), /exceeded its timeout of 1 ms/);
  assert.equal(savedContext?.signal.aborted, true);
  assert.throws(() => savedContext?.set(COUNT, 1), /used after its event ended or timed out/);
});

test('invalid output fails its event, and names the field', async () => {
  const cases: [Processor['process'], RegExp][] = [
    [(_, context) => context.recordObligation({ ...CHARGE, ...{ ttl: 1 } }), /obligation\.ttl: unknown property/],
    [(_, context) => context.recordObligation({ ...CHARGE, ttlMs: -0.5 }), /ttlMs: expected an integer from 0/],
    [(_, context) => context.recordObligation({ ...CHARGE, payload: undefined }), /payload: expected a JSON value/],
    [(_, context) => context.recordObligation({ ...CHARGE, notBefore: new Date('') }), /notBefore: expected a valid/],
    [(_, context) => context.setTimer('undeclared', new Date()), /expected one of timerNames/],
    [(_, context) => context.set(NOTE, 'x'.repeat(2 << 20)), /the limit is 1048576 bytes/],
    [(_, context) => context.set(NOTE, 'x'.repeat(70 << 20)), /output of one event: the limit is 16777216/],
    [(event) => void event.parseData(z.object({ cents: z.int() })), /data\.cents: Invalid input/],
    [() => Promise.reject(), /undefined/],
  ];
  for (const [process, message] of cases) {
    const kit = await ProcessorTestKit.create([createProcessor(process)]);
    await assert.rejects(kit.append('a', { ...REQUEST, data: {} }), message);
    await kit.close();
  }
});

test('a refused deploy leaves the previous code running', async () => {
  const kit = await ProcessorTestKit.create([createProcessor((_, context) => context.set(COUNT, 1))]);
  await assert.rejects(
    kit.deploy([createProcessor((_, context) => context.set(COUNT, 2), { start: 'latest' })]),
    /cannot change/,
  );
  await kit.append('a', REQUEST);
  assert.equal(await kit.getState('a', 'test', COUNT), 1);
});
