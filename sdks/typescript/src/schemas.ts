import * as z from 'zod';
import { JsonNumber, normalizeNumber } from './json.ts';

/** A JSON integer of any size, as a `bigint`. It matches Java's `long` and `BigInteger`. */
export const bigInteger = z.codec(z.union([z.int(), z.bigint()]), z.bigint(), {
  decode: (value) => BigInt(value),
  encode: (value) => value,
});

/** A JSON number of any precision, as its text, for a decimal library. It matches Java's `BigDecimal`. */
export const decimal = z.codec(
  z.union([z.number(), z.bigint(), z.instanceof(JsonNumber)]),
  z.string().refine((text) => normalizeNumber(text) !== undefined, { message: 'expected a JSON number', abort: true }),
  { decode: (value) => value.toString(), encode: (text) => new JsonNumber(text) },
);
