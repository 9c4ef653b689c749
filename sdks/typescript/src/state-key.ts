import { isDeepStrictEqual } from 'node:util';
import type { z } from 'zod';
import { decodeJson } from './decoding.ts';
import { FieldPath } from './field-path.ts';
import { formatJson, isPlainCopy, isPlainObject, normalizeNumber, parseJson } from './json.ts';
import { rejectUnknownProperties, requireName, requireValid } from './validation.ts';

/** What happens to stored fields that the schema lacks, as after a rollback. */
export interface StateKeyOptions {
  /** The schema no longer has these fields, such as `fee` or `items[].note`. They are dropped. */
  removedFields?: readonly string[];
  /**
   * These objects keep their unknown fields. `true` or `''` is the whole value, `address` a nested object,
   * `[number]` or `items[sku]` an object that this field identifies, and `items[]` the element at each index of a list
   * that is only edited in place and appended to.
   */
  stableIdentity?: true | readonly string[];
}

/** These have had a value that is not its own JSON. */
const convertingSchemas = new WeakSet<z.ZodType>();

/** The name and the schema of one value in a processor's state. */
export class StateKey<T> {
  readonly name: string;
  /** The name without the id of `forId`. */
  readonly baseName: string;
  readonly schema: z.ZodType<T>;
  readonly removedFields: readonly FieldPath[];
  readonly stableIdentities: readonly FieldPath[];

  /** Call `defineStateKey` instead. */
  constructor(name: string, base: Pick<StateKey<T>, 'baseName' | 'schema' | 'removedFields' | 'stableIdentities'>) {
    this.name = requireName(name, 'state key name');
    this.baseName = base.baseName;
    this.schema = base.schema;
    this.removedFields = base.removedFields;
    this.stableIdentities = base.stableIdentities;
  }

  /** Returns the key `NAME/ID`, for one value per entity. */
  forId(id: string | number | bigint): StateKey<T> {
    const isInteger = typeof id === 'bigint' || Number.isSafeInteger(id);
    return new StateKey(`${this.name}/${isInteger ? id : requireName(id as string, 'id')}`, this);
  }

  /** Validates a parsed JSON value. */
  decodeValue(json: unknown): T {
    return decodeJson(this.schema, json, `state "${this.name}"`, (value) => this.formatValue(value));
  }

  /** Returns JSON text that decodes to a value equal to `value`, or throws. */
  formatValue(value: T): string {
    const path = `state "${this.name}"`;
    if (value === undefined) throw new TypeError(`${path}: must not be undefined. Call remove to delete a key`);
    // Plain JSON that the schema reads unchanged needs no encoding, which is slower than parsing.
    const isPlain = !convertingSchemas.has(this.schema) && isPlainCopy(value, this.schema.safeParse(value).data);
    if (isPlain) return JSON.stringify(value);
    const text = formatJson(requireValid(this.schema.safeEncode(value), path), path);
    const copy = requireValid(this.schema.safeParse(parseJson(text)), `cannot be read back from JSON: ${path}`);
    requireEqual(value, copy, path);
    convertingSchemas.add(this.schema);
    return text;
  }
}

/** Declares a state key. A value that the schema would not read back equal is refused when it is set. */
export function defineStateKey<T>(name: string, schema: z.ZodType<T>, options: StateKeyOptions = {}): StateKey<T> {
  rejectUnknownProperties(options, ['removedFields', 'stableIdentity'], 'options');
  if (typeof schema?.safeEncode !== 'function') throw new TypeError('schema: expected a schema of Zod 4.1 or later');
  const removedFields = (options.removedFields ?? []).map((text) => new FieldPath(text));
  for (const path of removedFields) {
    if (path.segments.length === 0 || path.identityField !== undefined) {
      throw new TypeError(`removedFields: expected the path of a field, such as "fee", actual "${path.text}"`);
    }
  }
  const identities = options.stableIdentity === true ? [''] : (options.stableIdentity ?? []);
  const stableIdentities = identities.map((text) => new FieldPath(text));
  return new StateKey(name, { baseName: name, schema, removedFields, stableIdentities });
}

function requireEqual(value: unknown, copy: unknown, path: string): void {
  if (Array.isArray(value) && Array.isArray(copy) && value.length === copy.length) {
    for (const [index, item] of value.entries()) requireEqual(item, copy[index], `${path}[${index}]`);
  } else if (isPlainObject(value) && isPlainObject(copy)) {
    for (const name of Object.keys({ ...value, ...copy })) requireEqual(value[name], copy[name], `${path}.${name}`);
  } else if (value !== copy && !isDeepStrictEqual(value, copy) && !isSameNumber(value, copy)) {
    const remedy = copy === undefined ? 'Add it to the schema, or omit it' : 'Use a z.codec that restores it';
    throw new TypeError(`${path}: would not be read back equal. ${remedy}`);
  }
}

/** A number's spelling may change, and so may its type where the schema accepts any. */
function isSameNumber(value: unknown, copy: unknown): boolean {
  if ((typeof value === 'string') !== (typeof copy === 'string') || Array.isArray(value)) return false;
  const normalized = normalizeNumber(String(value));
  return normalized !== undefined && normalized === normalizeNumber(String(copy));
}
