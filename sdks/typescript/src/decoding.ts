/** Reads parsed JSON with a schema, into a value that shares nothing with another and that has lost no digit. */

import type { z } from 'zod';
import { formatJson, hidesFields, isPlainObject, parseJson } from './json.ts';
import { requireValid } from './validation.ts';

const LONG_FRACTION = /:\d\d[.,]\d{3}0*[1-9]/;
const UTC_SUFFIX = /(?:Z|\+00:00)$/;
const CALENDAR_DAY = /^\d{4}-\d\d-\d\d(?!\d)/;
const MAX_LAZY_DEPTH = 32;
const MAX_SCHEMA_PART_COUNT = 100_000;

/** What `z.coerce` makes of a null, by the type of its schema. */
const COERCED_NULLS: Partial<Record<string, unknown>> = { number: 0, string: 'null', boolean: false };

interface SchemaValues {
  /** Zod returns the objects in a value of `default`, `prefault` or `catch` themselves, to every caller. */
  sharedObjects: Set<unknown>;
  /** Those of `COERCED_NULLS` that the schema can return. */
  coercedNulls: Set<unknown>;
}

const valuesBySchema = new WeakMap<z.ZodType, SchemaValues>();

/**
 * Returns what `schema` reads, or throws an error that names each invalid field after `path`.
 *
 * @param formatValue writes the value back, if it is state
 */
export function decodeJson<T>(
  schema: z.ZodType<T>,
  json: unknown,
  path: string,
  formatValue?: (value: T) => string,
): T {
  const check = new ResultCheck(path, getSchemaValues(schema));
  let value = check.checkValue(requireValid(schema.safeParse(json), path), json) as T;
  if (check.hasSharedInstance) value = recreateValue(schema, value, path);
  let writtenText: string | undefined;
  for (const text of check.hasOtherDate ? listDateTexts(json, value) : []) {
    const [day] = CALENDAR_DAY.exec(text) ?? [];
    let isExact = !LONG_FRACTION.test(text) && (!day || new Date(day).toJSON()?.startsWith(day));
    // Another SDK reads an offset, a local time or a day as such, and a Date is written in UTC.
    if (isExact && formatValue && !UTC_SUFFIX.test(text)) {
      writtenText ??= tryFormat(formatValue, value);
      isExact = writtenText === '' || writtenText.includes(JSON.stringify(text));
    }
    if (!isExact) throw new TypeError(`${path}: a Date cannot hold "${text}" exactly. Read it with z.string()`);
  }
  return value;
}

/** Only its codec can copy an instance of a class. */
function recreateValue<T>(schema: z.ZodType<T>, value: T, path: string): T {
  try {
    return schema.parse(parseJson(formatJson(schema.encode(value))));
  } catch (cause) {
    throw new TypeError(
      `${path}: a default has an instance of a class, which every reader would share. Pass a function that creates it, or freeze it and every object in it`,
      { cause },
    );
  }
}

/** Returns an empty text for a schema that only reads. */
function tryFormat<T>(formatValue: (value: T) => string, value: T): string {
  try {
    return formatValue(value);
  } catch {
    return '';
  }
}

/** Lists the strings in `json` from which a `Date` in `value` has come. */
function listDateTexts(json: unknown, value: unknown): string[] {
  const leaves = collectLeaves(value, new Set());
  const times = new Set([...leaves].flatMap((leaf) => (leaf instanceof Date ? leaf.getTime() : [])));
  return [...(times.size > 0 ? collectLeaves(json, new Set()) : [])].filter(
    (leaf): leaf is string => typeof leaf === 'string' && !leaves.has(leaf) && times.has(Date.parse(leaf)),
  );
}

function getSchemaValues(schema: z.ZodType): SchemaValues {
  let values = valuesBySchema.get(schema);
  if (!values) {
    const [sharedObjects, parts] = [new Set(), new Set<Partial<z.core.$ZodTypes>>()];
    collectDefaults(schema, sharedObjects, parts, 0);
    const coercedNulls = [...parts].flatMap(({ _zod }) =>
      _zod && 'coerce' in _zod.def && _zod.def.coerce ? (COERCED_NULLS[_zod.def.type] ?? []) : [],
    );
    values = { sharedObjects, coercedNulls: new Set(coercedNulls) };
    valuesBySchema.set(schema, values);
  }
  return values;
}

/** @param part a schema, or a part of its definition. A lazy schema can create further ones without end */
function collectDefaults(part: unknown, objects: Set<unknown>, visited: Set<unknown>, lazyDepth: number): void {
  if (typeof part !== 'object' || part === null || visited.has(part) || visited.size > MAX_SCHEMA_PART_COUNT) return;
  visited.add(part);
  const internals = (part as Partial<z.core.$ZodTypes>)._zod;
  const definition = internals?.def;
  if (definition?.type === 'lazy' && lazyDepth < MAX_LAZY_DEPTH) {
    collectDefaults((part as z.core.$ZodLazy)._zod.innerType, objects, visited, lazyDepth + 1);
  }
  try {
    if (definition && 'defaultValue' in definition) collectLeaves(definition.defaultValue, new Set(), objects);
    if (definition?.type === 'catch') collectLeaves(definition.catchValue({} as never), new Set(), objects);
  } catch {
    // A function that needs the context of a failure returns no constant.
  }
  const members = (definition ?? part) as Record<string, unknown>;
  for (const name of Object.keys(members)) {
    if (!definition || name !== 'defaultValue') collectDefaults(members[name], objects, visited, lazyDepth);
  }
}

/** Checks the result of a schema against its input, and replaces each shared object in it by a copy. */
class ResultCheck {
  /** Whether a `Date` has come from anything but its own JSON. */
  hasOtherDate = false;
  /** Whether a shared object could not be copied. */
  hasSharedInstance = false;
  readonly #path: string;
  readonly #sharedObjects: Set<unknown>;
  readonly #coercedNulls: Set<unknown>;
  readonly #ancestors: object[] = [];

  constructor(path: string, { sharedObjects, coercedNulls }: SchemaValues) {
    this.#path = path;
    this.#coercedNulls = coercedNulls;
    this.#sharedObjects = sharedObjects;
  }

  /** @param input the JSON at the position of `value` */
  checkValue(value: unknown, input: unknown): unknown {
    if (typeof value === 'number' && typeof input === 'bigint' && value === Number(input)) {
      throw new TypeError(`${this.#path}: ${input} would be rounded as a number. Read it with the schema bigInteger`);
    }
    if (input === null && this.#coercedNulls.has(value)) {
      throw new TypeError(
        `${this.#path}: null would be read as ${JSON.stringify(value)}. Add nullish() to its schema, or remove coerce`,
      );
    }
    if (typeof value !== 'object' || value === null) return value;
    if (value instanceof Date) return this.#checkDate(value, input);
    const isShared = this.#sharedObjects.has(value);
    // An instance that a codec has made of a scalar, such as a decimal number, has nothing to check.
    const isOfScalar = input !== undefined && typeof input !== 'object';
    const isCollection = Array.isArray(value) || isPlainObject(value) || value instanceof Set || value instanceof Map;
    const canCopy =
      isCollection && (Array.isArray(value) || isPlainObject(value) || [Set, Map].includes(value.constructor as never));
    this.hasSharedInstance ||= isShared && !canCopy && !isImmutable(value, new Set());
    if ((isOfScalar && !isCollection) || ArrayBuffer.isView(value) || this.#ancestors.includes(value)) return value;
    this.#ancestors.push(value);
    const result = this.#checkMembers(value, input, isShared);
    this.#ancestors.pop();
    return result;
  }

  #checkMembers(value: object, input: unknown, isShared: boolean): object {
    if (value instanceof Set || value instanceof Map) {
      if (value.constructor !== Set && value.constructor !== Map) return value;
      const items = [...value];
      const inputs = value instanceof Map && isPlainObject(input) ? Object.entries(input) : input;
      const copies = this.checkValue(items, inputs) as [unknown, unknown][];
      if (copies === items && !isShared) return value;
      return value instanceof Set ? new Set(copies) : new Map(copies);
    }
    // An instance of a class can have private fields, so it is never copied.
    const canCopy = Array.isArray(value) || isPlainObject(value);
    if (isShared && !canCopy) return value;
    let result = isShared ? copyMembers(value) : value;
    for (const name in value) {
      const member = (value as Record<string, unknown>)[name];
      const copy = this.checkValue(member, (input as Record<string, unknown> | null | undefined)?.[name]);
      if (Object.is(copy, member)) continue;
      if (result === value && canCopy) result = copyMembers(value);
      Reflect.set(result, name, copy);
    }
    return result !== value && Object.isFrozen(value) ? Object.freeze(result) : result;
  }

  #checkDate(date: Date, input: unknown): Date {
    if ((input === null || typeof input === 'boolean') && date.getTime() === Number(input)) {
      throw new TypeError(
        `${this.#path}: ${input} would be read as the Date ${date.toJSON()}. Add nullish() to its schema`,
      );
    }
    this.hasOtherDate ||= input !== date.toJSON();
    return this.#sharedObjects.has(date) && date.constructor === Date ? new Date(date) : date;
  }
}

/** `Object.freeze` is shallow, and does not protect private fields or the contents of a built-in container. */
function isImmutable(value: unknown, visited: Set<unknown>): boolean {
  if (typeof value !== 'object' || value === null || visited.has(value)) return true;
  visited.add(value);
  if ([Date, Map, Set, ArrayBuffer].some((type) => value instanceof type) || ArrayBuffer.isView(value)) return false;
  return (
    Object.isFrozen(value) &&
    !hidesFields(Object.getPrototypeOf(value)) &&
    Reflect.ownKeys(value).every((name) => isImmutable(Object.getOwnPropertyDescriptor(value, name)?.value, visited))
  );
}

function copyMembers(value: object): object {
  return Array.isArray(value) ? value.slice() : Object.setPrototypeOf({ ...value }, Object.getPrototypeOf(value));
}

/** Adds the scalars and dates in `value` to `leaves`, and its objects to `visited`. */
function collectLeaves(value: unknown, leaves: Set<unknown>, visited = new Set<unknown>()): Set<unknown> {
  if (typeof value !== 'object' || value === null) return leaves.add(value);
  if (visited.has(value)) return leaves;
  visited.add(value);
  if (ArrayBuffer.isView(value)) return leaves;
  if (value instanceof Date) return leaves.add(value);
  for (const item of value instanceof Map || value instanceof Set ? value : Object.values(value)) {
    collectLeaves(item, leaves, visited);
  }
  return leaves;
}
