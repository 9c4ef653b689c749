import assert from 'node:assert/strict';
import { test } from 'node:test';
import { z } from 'zod';
import { applyChanges } from '../src/host/host-state.ts';
import { StateMigration, StateTransaction } from '../src/host/state-transaction.ts';
import { decodeText, formatJson, parseJson } from '../src/json.ts';
import type { ProcessorState } from '../src/processor.ts';
import { defineStateKey, type StateKeyOptions } from '../src/state-key.ts';

const Line = z.object({ sku: z.string(), count: z.int() });
const Order = z.object({ number: z.int(), lines: z.array(Line) });
type Order = z.infer<typeof Order>;
const FIRST = { sku: 'a', count: 1, note: 2n ** 60n };
const SECOND = { sku: 'b', count: 2, note: 'second' };
const STORED = { number: 7, lines: [FIRST, SECOND] };
const UNDECLARED = /the stored field "lines.note" is not in the schema/;

/** Returns the state after `handler`. */
function runHandler(stored: object, handler: (context: ProcessorState) => void, isMigration = false): object {
  const entries = Object.entries(stored).map(([key, value]) => ({ key, valueJson: Buffer.from(formatJson(value)) }));
  const state = applyChanges(new Map(), entries);
  const context = isMigration ? new StateMigration(state, 1, 'stream', 1) : new StateTransaction(state, 1);
  handler(context);
  applyChanges(state, context.finishChanges());
  return Object.fromEntries([...state].map(([key, entry]) => [key, parseJson(decodeText(entry.valueJson))]));
}

function updateOrder(options: StateKeyOptions, update: (order: Order) => Order, stored: object = STORED): unknown {
  const key = defineStateKey('order', Order, options);
  return Object.values(
    runHandler({ order: stored }, (context) => context.set(key, update(context.get(key) as Order))),
  )[0];
}

function incrementCounts(order: Order): Order {
  return { ...order, lines: order.lines.map((line) => ({ ...line, count: line.count + 1 })) };
}

test('an unchanged object keeps its fields at any index, and a removed one takes them along', () => {
  assert.deepEqual(
    updateOrder({}, (order) => ({ number: 8, lines: order.lines.toReversed() })),
    { number: 8, lines: [SECOND, FIRST] },
  );
  assert.deepEqual(
    updateOrder({}, (order) => ({ ...order, lines: order.lines.slice(1) })),
    { number: 7, lines: [SECOND] },
  );
});

test('an undeclared change fails, whether it copies, mutates or moves the object', () => {
  assert.throws(() => updateOrder({}, incrementCounts), UNDECLARED);
  assert.throws(() => updateOrder({}, (order) => structuredClone(order)), UNDECLARED);
  const mutateOrder = (order: Order) => {
    for (const line of order.lines) line.count++;
    return order;
  };
  assert.throws(() => updateOrder({}, mutateOrder), UNDECLARED);
  const key = defineStateKey('order', Order);
  const moveOrder = (context: ProcessorState) => {
    context.set(defineStateKey('archived', Order), incrementCounts(context.get(key) as Order));
    context.remove(key);
  };
  assert.throws(() => runHandler({ order: STORED }, moveOrder), UNDECLARED);
  assert.throws(
    () => runHandler({ order: STORED }, (context) => context.set(key, { number: 8, lines: [{ sku: 'c', count: 1 }] })),
    UNDECLARED,
  );
});

test('an unchanged value keeps its fields under another key', () => {
  const key = defineStateKey('order', Order);
  const copyOrder = (context: ProcessorState) => context.set(key.forId(7), context.get(key) as Order);
  assert.deepEqual(runHandler({ order: STORED }, copyOrder), { order: STORED, 'order/7': STORED });
});

test('removedFields drops a field', () => {
  assert.deepEqual(updateOrder({ removedFields: ['lines[].note'] }, incrementCounts), {
    number: 7,
    lines: [
      { sku: 'a', count: 2 },
      { sku: 'b', count: 3 },
    ],
  });
});

test('an identity carries fields only to the same entity', () => {
  const incremented = [
    { ...FIRST, count: 2 },
    { ...SECOND, count: 3 },
  ];
  assert.deepEqual(updateOrder({ stableIdentity: ['lines[]'] }, incrementCounts), { number: 7, lines: incremented });
  const options = { stableIdentity: ['[number]', 'lines[sku]'] };
  const reorder = (order: Order) =>
    incrementCounts({ ...order, lines: [...order.lines.toReversed(), { sku: 'c', count: 0 }] });
  assert.deepEqual(updateOrder(options, reorder), {
    number: 7,
    lines: [...incremented.toReversed(), { sku: 'c', count: 1 }],
  });
  const copied = { number: 8, lines: [{ sku: 'a', count: 1 }] };
  assert.throws(() => updateOrder(options, () => copied), /moves it to another entity/);
  const next = { number: 8, lines: [{ sku: 'c', count: 1 }] };
  assert.deepEqual(
    updateOrder(options, () => next, { ...STORED, paid: true }),
    next,
  );
  assert.throws(() => updateOrder(options, incrementCounts, { number: 7, lines: [FIRST, FIRST] }), UNDECLARED);
});

test('a map key or a field identifies the values of a map', () => {
  for (const [path, expected] of [
    ['*[@key]', { sku: 'a', count: 5 }] as const,
    ['*[sku]', { ...FIRST, count: 5 }] as const,
  ]) {
    const key = defineStateKey('lines', z.record(z.string(), Line), { stableIdentity: [path] });
    const state = runHandler({ lines: { x: FIRST } }, (context) => context.set(key, { y: { sku: 'a', count: 5 } }));
    assert.deepEqual(state, { lines: { y: expected } });
  }
});

test('an identity inside an array element without one declares nothing', () => {
  const key = defineStateKey('orders', z.array(Order), { stableIdentity: ['lines[sku]'] });
  const update = (context: ProcessorState) => context.set(key, (context.get(key) as Order[]).map(incrementCounts));
  assert.throws(() => runHandler({ orders: [STORED] }, update), UNDECLARED);
});

test('a value of another format is replaced only by a migration that has read it, or after remove', () => {
  const key = defineStateKey('line', z.object({ total: z.int() }));
  const oldKey = defineStateKey('line', Line);
  const convert = (context: ProcessorState) => context.set(key, { total: context.get(oldKey)?.count ?? 0 });
  const stored = { line: { sku: 'a', count: 3 } };
  assert.deepEqual(runHandler(stored, convert, true), { line: { total: 3 } });
  assert.throws(() => runHandler({ line: FIRST }, convert, true), /stored field "note"/);
  assert.throws(() => runHandler(stored, convert), /does not match the schema/);
  const replace = (context: ProcessorState) => {
    context.remove(key);
    context.set(key, { total: 0 });
  };
  assert.deepEqual(runHandler(stored, replace), { line: { total: 0 } });
});

test('a field that the schema renames is declared as removed', () => {
  const rename = (json: { name?: string }) => ({ sku: json.name, ...json });
  const key = defineStateKey('line', z.preprocess(rename, Line), { removedFields: ['name'] });
  const increment = (context: ProcessorState) => context.set(key, { sku: context.get(key)?.sku ?? '', count: 2 });
  assert.deepEqual(runHandler({ line: { name: 'a', count: 1 } }, increment), { line: { sku: 'a', count: 2 } });
});

test('a schema that shows every field stores what is set', () => {
  const key = defineStateKey('line', z.looseObject({ sku: z.string() }));
  assert.deepEqual(
    runHandler({ line: FIRST }, (context) => context.set(key, { sku: 'z' })),
    { line: { sku: 'z' } },
  );
});

test('a field that the schema renames is not kept, whichever name it prefers', () => {
  type Stored = { sum?: number; total?: number };
  for (const rename of [(it: Stored) => it.sum ?? it.total, (it: Stored) => it.total ?? it.sum]) {
    const Total = z.preprocess((json: Stored) => ({ total: rename(json) }), z.object({ total: z.int() }));
    const key = defineStateKey('total', Total, { stableIdentity: true });
    const stored = { total: { x: 1, sum: 100, y: 2 } };
    assert.throws(() => runHandler(stored, (context) => context.set(key, { total: 0 })), /field "sum".*stale/);
  }
});

test('a mutated element of a stable list keeps its own fields at another index', () => {
  const removeHead = (order: Order) => {
    order.lines.shift();
    for (const line of order.lines) line.count++;
    return order;
  };
  assert.deepEqual(updateOrder({ stableIdentity: ['lines'] }, removeHead), {
    number: 7,
    lines: [{ ...SECOND, count: 3 }],
  });
});

test('the objects in a Map keep their fields', () => {
  const Lines = z.codec(z.record(z.string(), Line), z.custom<Map<string, z.infer<typeof Line>>>(), {
    decode: (record) => new Map(Object.entries(record)),
    encode: (map) => Object.fromEntries(map),
  });
  const key = defineStateKey('lines', Lines);
  const removeFirst = (context: ProcessorState) => context.set(key, new Map([...(context.get(key) ?? [])].slice(1)));
  assert.deepEqual(runHandler({ lines: { a: FIRST, b: SECOND } }, removeFirst), { lines: { b: SECOND } });
});

test('a mutated object that moves to another entity is refused', () => {
  const carryLines = ({ lines }: Order) => {
    for (const line of lines) line.count++;
    return { number: 8, lines };
  };
  assert.throws(() => updateOrder({ stableIdentity: ['[number]'] }, carryLines), UNDECLARED);
});
