import assert from 'node:assert/strict';
import { test } from 'node:test';
import { bigInteger, decimal, defineStateKey, formatJson, JsonNumber, parseJson } from '@surety/sdk';
import { z } from 'zod';
import { decodeJson } from '../src/decoding.ts';
import { normalizeNumber } from '../src/json.ts';

test('a number is a number only if that is exact', () => {
  assert.deepEqual(
    parseJson('[9007199254740991,19.99,19.90,1e3,1e300,0.30000000000000004,-0.0]'),
    [9007199254740991, 19.99, 19.9, 1000, 1e300, 0.30000000000000004, -0],
  );
  assert.deepEqual(parseJson('{"a": 9007199254740992,"b":[\n-9223372036854775807]}'), {
    a: 9007199254740992n,
    b: [-9223372036854775807n],
  });
  for (const text of ['1234567890123456.78', '0.1000000000000000000000000001', '1e400', '1e-400', '1.0E16', '3e-324']) {
    assert.deepEqual(parseJson(text), new JsonNumber(text));
  }
});

test('random numbers keep their value', () => {
  let seed = Number(process.env.SURETY_SEED ?? 1) % 2_147_483_646 || 1;
  const drawInteger = (bound: number) => {
    seed = (Math.abs(seed) * 48_271) % 2_147_483_647;
    return seed % bound;
  };
  const drawDigits = (count: number) => Array.from({ length: count }, () => drawInteger(10)).join('');
  for (let count = 0; count < 50_000; count++) {
    const whole = drawInteger(4) === 0 ? '0' : `${1 + drawInteger(9)}${drawDigits(drawInteger(22))}`;
    const fraction = drawInteger(2) === 0 ? '' : `.${drawDigits(1 + drawInteger(20))}`;
    const text = `${drawInteger(2) ? '-' : ''}${whole}${fraction}${drawInteger(3) ? '' : `e${drawInteger(700) - 350}`}`;
    assert.equal(normalizeNumber(formatJson(parseJson(`[${text}]`)).slice(1, -1)), normalizeNumber(text), text);
  }
});

test('digits in a string stay text, also beside an inexact number and many escapes', () => {
  const value = { ':12345678901234567890': '",12345678901234567890', escapes: '\\"'.repeat(250_000), id: 2n ** 70n };
  assert.deepEqual(parseJson(formatJson(value)), value);
  assert.equal(formatJson(parseJson('{"__proto__":18014398509481985}')), '{"__proto__":18014398509481985}');
});

test('formatJson names a value that JSON would lose', () => {
  const cyclic: unknown[] = [];
  cyclic.push(cyclic, cyclic);
  const values = [
    Number.NaN,
    Infinity,
    2 ** 53,
    new Map([[1, 2]]),
    new Set(),
    () => 1,
    [undefined],
    new Date(Number.NaN),
  ];
  for (const value of [...values, new Array(1), Promise.resolve(), cyclic]) {
    assert.throws(() => formatJson({ field: value }, 'payload'), /^TypeError: payload\.field/);
  }
  assert.equal(formatJson({ absent: undefined, at: new Date(0) }), '{"at":"1970-01-01T00:00:00.000Z"}');
});

test('a schema for doubles refuses an inexact number', () => {
  for (const text of ['9007199254740993', '1234567890123456.78']) {
    assert.throws(() => defineStateKey('amount', z.number()).decodeValue(parseJson(text)), /state "amount"/);
  }
  assert.throws(() => Number(new JsonNumber('1234567890123456.78')), /would be rounded/);
});

test('a state value comes back equal', () => {
  const key = defineStateKey('account', z.object({ id: bigInteger, balance: decimal, openedAt: z.coerce.date() }));
  for (const [id, balance] of [[5n, '0.1'] as const, [2n ** 63n - 1n, '1234567890123456.78'] as const]) {
    const value = { id, balance, openedAt: new Date(1234) };
    assert.deepEqual(key.decodeValue(parseJson(key.formatValue(value))), value);
  }
  assert.equal(defineStateKey('price', decimal).formatValue('19.90'), '19.90');
});

test('a state value that would not come back equal is refused', () => {
  const extended = { total: 1, note: 'lost' };
  assert.throws(() => defineStateKey('a', z.object({ total: z.int() })).formatValue(extended), /"a"\.note: would not/);
  assert.throws(() => defineStateKey('a', z.date()).formatValue(new Date()), /cannot be read back/);
  assert.throws(() => defineStateKey('a', z.bigint()).formatValue(1n), /cannot be read back/);
  assert.throws(() => defineStateKey('a', z.unknown()).formatValue(new Date()), /would not be read back/);
  assert.throws(() => defineStateKey('a', z.string().trim()).formatValue(' 1'), /would not be read back/);
  assert.throws(() => defineStateKey('a', decimal).formatValue('1,5'), /expected a JSON number/);
  assert.throws(() => defineStateKey('a', z.int()).forId('\ud800'), /unpaired surrogate/);
});

test('no two results share a part of a default, and each keeps its classes and constants', () => {
  const plans = { pro: { cents: 100 } };
  const Pending = z.object({ invoices: z.array(z.string()) });
  const Plan = z.codec(z.literal('pro'), z.any(), { decode: (name) => plans[name], encode: () => 'pro' as const });
  const Account = z.object({
    plan: Plan,
    first: Pending.default({ invoices: [] }).readonly(),
    second: z.lazy(() => z.array(z.object({ pending: Pending.catch({ invoices: [] }) }))),
    since: z.coerce.date().default(new Date(5)),
    url: z.codec(z.string(), z.instanceof(URL), { decode: (text) => new URL(text), encode: String }),
  });
  const key = defineStateKey('account', Account);
  for (let count = 0; count < 2; count++) {
    const account = key.decodeValue({ plan: 'pro', second: [{ pending: 1 }, { pending: 2 }], url: 'http://a/' });
    for (const { invoices } of [account.first, ...account.second.map((item) => item.pending)]) {
      assert.equal(invoices.push('invoice'), 1);
    }
    assert.equal(account.since.setTime(account.since.getTime() + 1), 6);
    assert.equal(account.plan, plans.pro);
    assert.equal(account.url.host, 'a');
  }
});

test('a date is read only from what it holds exactly', () => {
  const key = defineStateKey('a', z.object({ at: z.coerce.date().optional(), text: z.string().optional() }));
  assert.throws(() => key.decodeValue({ at: null }), /null would be read as the Date 1970/);
  assert.throws(() => key.decodeValue({ at: '2030-01-01' }), /cannot hold "2030-01-01"/);
  const text = '2030-01-01T00:00:00.123456Z';
  assert.deepEqual(key.decodeValue({ at: '2030-01-01T00:00:00.123000Z', text }), { at: new Date(text), text });
  const encode = (date: Date) => date.toJSON().slice(0, 10);
  const Day = z.codec(z.iso.date(), z.date(), { decode: (day) => new Date(day), encode });
  assert.deepEqual(defineStateKey('a', Day).decodeValue('2030-01-01'), new Date('2030-01-01'));
});

test('an instance with a private field is refused', () => {
  class Money {
    readonly #cents = 5;
    getCents() {
      return this.#cents;
    }
  }
  assert.throws(() => formatJson({ price: new Money() }, 'data'), /data\.price: its class has private fields/);
});

test('a private field that was compiled to a WeakMap is refused', () => {
  const _Money_cents = new WeakMap<object, number>();
  const __privateAdd = (owner: object, field: WeakMap<object, number>, value: number) => field.set(owner, value);
  class TscMoney {
    constructor() {
      _Money_cents.set(this, 5);
    }
  }
  class EsbuildMoney {
    constructor() {
      __privateAdd(this, _Money_cents, 5);
    }
  }
  for (const price of [new TscMoney(), new EsbuildMoney()]) {
    assert.throws(() => formatJson({ price }, 'data'), /data\.price: its class has private fields/);
  }
});

test('a null is not coerced to a scalar', () => {
  for (const schema of [z.coerce.number(), z.coerce.string(), z.coerce.boolean()]) {
    assert.throws(() => decodeJson(z.object({ a: schema }), { a: null }, 'data'), /null would be read as/);
    assert.deepEqual(decodeJson(z.object({ a: schema.nullish() }), { a: null }, 'data'), { a: null });
  }
  assert.deepEqual(decodeJson(z.object({ a: z.number().catch(0) }), { a: null }, 'data'), { a: 0 });
});

test('no two results share an instance of a class from a default', () => {
  class Basket {
    items: string[] = [];
  }
  const Items = z.codec(z.array(z.string()), z.instanceof(Basket), {
    decode: (items) => Object.assign(new Basket(), { items }),
    encode: (basket) => basket.items,
  });
  const key = defineStateKey('a', z.object({ basket: Items.default(new Basket()) }));
  for (let count = 0; count < 2; count++) assert.equal(key.decodeValue({}).basket.items.push('item'), 1);
});

test('a frozen default with a mutable member is not shared', () => {
  class Basket {
    readonly items: string[];
    constructor(items: string[]) {
      this.items = items;
    }
  }
  const basket = Object.freeze(new Basket([]));
  const codec = z.codec(z.array(z.string()), z.instanceof(Basket), {
    decode: (items) => new Basket(items),
    encode: (it) => it.items,
  });
  const schema = z.object({ basket: codec.default(basket) });
  decodeJson(schema, {}, 'value').basket.items.push('item');
  assert.deepEqual(decodeJson(schema, {}, 'value').basket.items, []);

  const schemaWithoutCodec = z.object({ basket: z.instanceof(Basket).default(basket) });
  assert.throws(() => decodeJson(schemaWithoutCodec, {}, 'value'), /every reader would share/);
  Object.freeze(basket.items);
  assert.equal(decodeJson(schemaWithoutCodec, {}, 'value').basket, basket);
});
