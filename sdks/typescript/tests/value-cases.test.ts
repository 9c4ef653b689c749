/** Runs the cases that all SDKs share. */

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { z } from 'zod';
import { applyChanges } from '../src/host/host-state.ts';
import { StateMigration, StateTransaction } from '../src/host/state-transaction.ts';
import { decodeText, parseJson } from '../src/json.ts';
import { bigInteger, decimal } from '../src/schemas.ts';
import { defineStateKey } from '../src/state-key.ts';

type Values = Record<string, unknown>;

interface FieldCase {
  name: string;
  keys: Record<string, { type: string; stable_identity?: string[]; removed_fields?: string[] }>;
  stored: Values;
  steps: { get?: string; set?: string; remove?: string; value?: unknown }[];
  is_migration?: boolean;
  writer_version?: number;
  expected?: Values;
  failed_field?: string;
}

const CASES: {
  values: { type: string; written: Record<string, string>; refused_by?: string[]; skipped_by?: string[] }[];
  unknown_fields: FieldCase[];
} = JSON.parse(readFileSync(new URL('../../value-cases.json', import.meta.url), 'utf8'));

const Item = z.object({ id: z.string(), count: z.int() });
type Item = z.infer<typeof Item>;
const SCHEMAS: Record<string, z.ZodType> = {
  item: Item,
  invoice: z.object({ id: z.int(), address: z.object({ city: z.string() }) }),
  ledger: z.object({ open: z.array(Item), overdue: z.array(Item) }),
  amount: z.object({ cents: z.int() }),
  renamed: z.preprocess(
    (json: Values) => ('cents' in json ? { total: json.cents } : json),
    z.object({ total: z.int() }),
  ),
  variant: z.discriminatedUnion('status', [
    z.object({ status: z.literal('open') }),
    z.object({ status: z.literal('overdue'), reminded: z.boolean().optional() }),
  ]),
  list: z.array(Item),
  set: z.array(Item).overwrite((items) => sortItems([...new Map(items.map((item) => [item.id, item])).values()])),
  map: z.record(z.string(), Item),
  times: z.record(
    z.string().overwrite((text) => new Date(text).toJSON()),
    z.int(),
  ),
  string: z.string(),
  boolean: z.boolean(),
  integer: z.union([z.int(), bigInteger]),
  decimal,
  double: z.coerce.number(),
  time: z.coerce.date(),
  offset_time: z.coerce.date(),
  day: z.iso.date(),
};

for (const { type, written, refused_by, skipped_by } of CASES.values) {
  if (skipped_by?.includes('typescript')) continue;
  test(`the ${type} ${Object.values(written)[0]} is read exactly or refused`, () => {
    const key = defineStateKey('k', SCHEMAS[type] as z.ZodType);
    for (const text of Object.values(written)) {
      if (refused_by?.includes('typescript')) assert.throws(() => key.decodeValue(parseJson(text)), /state "k"/);
      else assert.equal(key.formatValue(key.decodeValue(parseJson(text))), written.typescript);
    }
  });
}

for (const fieldCase of CASES.unknown_fields) {
  test(fieldCase.name, () => {
    const { expected, failed_field } = fieldCase;
    if (expected) assert.deepEqual(sortSets(fieldCase, runSteps(fieldCase)), sortSets(fieldCase, expected));
    else assert.throws(() => runSteps(fieldCase), new RegExp(`the stored field "(.*\\.)?${failed_field}"`));
  });
}

/** Returns the state after the steps. */
function runSteps({ keys, stored, steps, is_migration, writer_version }: FieldCase): Values {
  const entries = Object.entries(stored).map(([key, value]) => ({
    key,
    valueJson: Buffer.from(JSON.stringify(value)),
    writerVersion: writer_version ?? null,
  }));
  const state = applyChanges(new Map(), entries);
  const context = is_migration ? new StateMigration(state, 2, 'stream', 1) : new StateTransaction(state, 2);
  const results: Values = {};
  for (const step of steps) {
    const name = (step.get ?? step.set ?? step.remove) as string;
    const { type, stable_identity = [], removed_fields = [] } = keys[name] as FieldCase['keys'][string];
    const options = { stableIdentity: stable_identity, removedFields: removed_fields };
    const key = defineStateKey(name, SCHEMAS[type] as z.ZodType, options);
    if (step.get) results[name] = context.get(key);
    else if (step.set) context.set(key, resolveReferences(step.value, results));
    else context.remove(key);
  }
  applyChanges(state, context.finishChanges());
  return Object.fromEntries([...state].map(([key, entry]) => [key, JSON.parse(decodeText(entry.valueJson))]));
}

function resolveReferences(value: unknown, results: Values): unknown {
  return JSON.parse(JSON.stringify(value), (_, member) =>
    typeof member === 'string' && member.startsWith('$')
      ? member
          .slice(1)
          .split('.')
          .reduce((part, step) => part[step] as Values, results)
      : member,
  );
}

function sortSets({ keys }: FieldCase, state: Values): Values {
  return Object.fromEntries(
    Object.entries(state).map(([name, value]) => [
      name,
      keys[name]?.type === 'set' ? sortItems(value as Item[]) : value,
    ]),
  );
}

function sortItems(items: Item[]): Item[] {
  return items.toSorted((first, second) => first.id.localeCompare(second.id));
}
