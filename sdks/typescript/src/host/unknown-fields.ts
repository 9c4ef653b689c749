/** The rules for stored fields that a key's schema lacks. docs/reference/worker-protocol.md states them. */

import { decodeText, formatJson, isPlainObject, JsonNumber, parseJson } from '../json.ts';
import type { StateKey } from '../state-key.ts';
import { FieldMerge, type KeptField } from './field-merge.ts';
import type { HostState, StateEntry } from './host-state.ts';
import { Location } from './location.ts';
import { groupBy } from './successors.ts';
import { alignNode, ValueNode } from './value-node.ts';

/** No field of a scalar, an object or an array of those accepts it. */
const INVALID_VALUE = [[{}]];

interface StoredValue {
  key: StateKey<unknown>;
  /** These two are undefined if the schema of `key` has every stored field. */
  json?: unknown;
  known?: ValueNode;
}

export interface Write {
  key: StateKey<unknown>;
  /** Empty for a removal. */
  text: string;
  followsRemoval: boolean;
  /** Undefined for a removal, and unless the call had read an unknown field before. */
  written: ValueNode | undefined;
}

/** Protects the unknown fields during one call. Unless a stored value has one, it builds no tree. */
export class UnknownFields {
  readonly #state: HostState;
  readonly #version: number;
  readonly #isMigration: boolean;
  readonly #reads = new Map<string, StoredValue>();
  /** For each object of a repeated read, that of the first. Undefined until a field is unknown. */
  #originals: WeakMap<object, object> | undefined;

  /**
   * @param version of the processor
   * @param isMigration whether the key that has read a value decides which fields are known, not the one that sets it
   */
  constructor(state: HostState, version: number, isMigration: boolean) {
    this.#state = state;
    this.#version = version;
    this.#isMigration = isMigration;
  }

  /** `value` was decoded from `json`, which is the committed value. */
  recordRead(key: StateKey<unknown>, json: unknown, value: unknown): void {
    const read = this.#findUnknownFields(key, json, value);
    const previous = this.#reads.get(key.name);
    if (read.known) this.#originals ??= new WeakMap();
    if (read.known && previous?.known && previous.key.schema === key.schema)
      this.#linkCopies(previous.known, read.known);
    else this.#reads.set(key.name, read);
  }

  /** `value` was decoded from `write`. */
  recordRepeatedRead(key: StateKey<unknown>, write: Write, value: unknown): void {
    if (write.written && write.key.schema === key.schema) {
      this.#linkCopies(write.written, this.#traceValue(key, value, write.text));
    }
  }

  traceWrite(key: StateKey<unknown>, value: unknown, text: string): ValueNode | undefined {
    return this.#originals && this.#traceValue(key, value, text);
  }

  /** Adds the unknown fields that each write keeps to its `text`, or throws if one could be lost or misplaced. */
  mergeWrites(writes: ReadonlyMap<string, Write>): void {
    const changes = [...writes.values()].map((write) => ({ write, stored: this.#inspectReplacedValue(write) }));
    if (!this.#originals && !changes.some(({ stored }) => stored?.known)) return;
    if (changes.every(({ write }) => write.text === '')) return;
    const merge = new FieldMerge(this.#isMigration);
    for (const [name, { key, known }] of this.#reads) {
      if (known) merge.addReadValue(known, this.#createRoot(writes.get(name)?.key ?? key, key));
    }
    for (const { write, stored } of changes) {
      const known = stored && (stored.known ?? this.#traceJson(stored.key, this.#parseStoredValue(write.key.name)));
      if (write.text !== '') write.written ??= this.#traceJson(write.key, parseJson(write.text));
      merge.mergeValue(known, write.written, this.#createRoot(write.key, stored?.key ?? write.key));
    }
    merge.finishMerge();
    const fieldsByRoot = groupBy(merge.keptFields, ({ source }) => findRoot(source));
    for (const stored of new Set([...this.#reads.values(), ...changes.map((change) => change.stored)])) {
      if (stored?.known) refuseReadFields(stored, fieldsByRoot.get(stored.known) ?? []);
    }
    const fieldsByTarget = groupBy(merge.keptFields, ({ target }) => target);
    for (const write of writes.values()) {
      const [field] = write.written ? copyFields(write.written, new Location(write.key), fieldsByTarget) : [];
      if (field && write.written) write.text = this.#formatMergedValue(write.key, write.written, field);
    }
  }

  /** Returns undefined if nothing in the stored value can be kept or lost. */
  #inspectReplacedValue({ key, text, followsRemoval }: Write): StoredValue | undefined {
    const read = this.#reads.get(key.name);
    if (read && (this.#isMigration || read.key.schema === key.schema)) return read;
    if (!this.#state.has(key.name) || (text === '' && !read) || !this.#mayKeepFields(key)) return undefined;
    const json = this.#parseStoredValue(key.name);
    if (typeof json !== 'object' || json === null) return undefined;
    const result = key.schema.safeParse(json);
    if (result.success) return this.#findUnknownFields(key, json, result.data);
    if (followsRemoval || this.#isOutdated(key.name)) return undefined;
    throw new TypeError(
      `state "${key.name}": the stored value does not match the schema, so set could lose its fields. ` +
        'Convert it in migrateState, or call remove first',
      { cause: result.error },
    );
  }

  #findUnknownFields(key: StateKey<unknown>, json: unknown, value: unknown): StoredValue {
    if (!mayHaveUnknownFields(json, value) || !this.#mayKeepFields(key)) return { key };
    const known = this.#traceDecodedValue(key, value);
    alignNode(json, known);
    return known.containsUnknownFields() ? { key, json, known } : { key };
  }

  /** The declarations are those of the key that sets the value, and in a migration also of `storedKey`. */
  #createRoot(key: StateKey<unknown>, storedKey: StateKey<unknown>): Location {
    const keys = this.#isMigration ? [key, storedKey] : [key];
    return new Location({
      name: key.name,
      baseName: key.baseName,
      removedFields: keys.flatMap(({ removedFields }) => removedFields),
      stableIdentities: keys.flatMap(({ stableIdentities }) => stableIdentities),
      isOutdated: this.#isOutdated(key.name),
    });
  }

  #formatMergedValue(key: StateKey<unknown>, written: ValueNode, field: KeptField): string {
    const text = formatJson(written.json);
    let cause: unknown;
    try {
      if (this.#traceJson(key, parseJson(text)).content === written.content) return text;
    } catch (error) {
      cause = error;
    }
    throw field.location.createError('keeping it would change the value that was set', undefined, cause);
  }

  #traceJson(key: StateKey<unknown>, json: unknown): ValueNode {
    return this.#traceDecodedValue(key, key.decodeValue(json));
  }

  /** A schema that only reads, as one with a `transform`, shows its fields in its result. */
  #traceDecodedValue(key: StateKey<unknown>, value: unknown): ValueNode {
    let text: string;
    try {
      text = key.formatValue(value);
    } catch {
      text =
        JSON.stringify(value, (_, member) =>
          typeof member === 'bigint' || member instanceof JsonNumber ? String(member) : member,
        ) ?? 'null';
    }
    return this.#traceValue(key, value, text);
  }

  #traceValue(key: StateKey<unknown>, value: unknown, text: string): ValueNode {
    return new ValueNode(parseJson(text), value, key.schema, this.#originals);
  }

  #linkCopies(original: ValueNode, copy: ValueNode): void {
    if (original.content !== copy.content) return;
    if (original.instance && copy.instance) this.#originals?.set(copy.value as object, original.instance);
    for (const [name, member] of original.members) this.#linkCopies(member, copy.members.get(name) as ValueNode);
    for (const [index, element] of original.elements.entries())
      this.#linkCopies(element, copy.elements[index] as ValueNode);
  }

  #parseStoredValue(name: string): unknown {
    return parseJson(decodeText((this.#state.get(name) as StateEntry).valueJson));
  }

  #mayKeepFields(key: StateKey<unknown>): boolean {
    return key.stableIdentities.length > 0 || !this.#isOutdated(key.name);
  }

  /** Whether release 0.3.0 stored it for a lower version, so that only a declared identity keeps its unknown fields. */
  #isOutdated(name: string): boolean {
    return (this.#state.get(name)?.writerVersion ?? this.#version) < this.#version;
  }
}

/** A quick test, which a codec that changes a value's shape can pass without an unknown field. */
function mayHaveUnknownFields(json: unknown, value: unknown): boolean {
  if (typeof json !== 'object' || json === null || json === value) return false;
  if (Array.isArray(json)) {
    if (!Array.isArray(value)) return true;
    for (let index = 0; index < json.length; index++) {
      if (mayHaveUnknownFields(json[index], value[index])) return true;
    }
    return false;
  }
  if (!isPlainObject(value)) return !(json instanceof JsonNumber);
  for (const name in json) {
    if (!Object.hasOwn(value, name) || mayHaveUnknownFields((json as typeof value)[name], value[name])) return true;
  }
  return false;
}

function findRoot(node: ValueNode): ValueNode {
  return node.parent ? findRoot(node.parent) : node;
}

/** Adds to the JSON of `written`, and returns, the kept fields that its own key does not declare as removed. */
function copyFields(written: ValueNode, location: Location, fieldsByTarget: Map<ValueNode, KeptField[]>): KeptField[] {
  const fields = (fieldsByTarget.get(written) ?? []).filter(
    ({ name }) => !location.enterMember(written, name).isRemoved(),
  );
  for (const { name, source } of fields) defineMember(written.json as object, name, source.unknownFields.get(name));
  return fields.concat(location.listChildren(written).flatMap(([child, at]) => copyFields(child, at, fieldsByTarget)));
}

/** A schema can read a field that it writes under another name. Kept, it would become stale. */
function refuseReadFields(stored: StoredValue, keptFields: KeptField[]): void {
  let fields = keptFields.filter(({ name, source }) => source.unknownFields.get(name) !== null);
  if (fields.length === 0 || !readsAnyField(stored, fields)) return;
  while (fields.length > 1) {
    const half = fields.slice(0, fields.length >> 1);
    fields = readsAnyField(stored, half) ? half : fields.slice(half.length);
  }
  throw (fields[0] as KeptField).location.createError(
    'the schema reads it under another name, so it would become stale',
  );
}

/** Whether the stored value becomes invalid with `fields`. */
function readsAnyField({ key, json }: StoredValue, fields: KeptField[]): boolean {
  for (const { name, source } of fields) defineMember(source.storedJson, name, INVALID_VALUE);
  try {
    return !key.schema.safeParse(parseJson(formatJson(json))).success;
  } catch {
    return true;
  } finally {
    for (const { name, source } of fields) defineMember(source.storedJson, name, source.unknownFields.get(name));
  }
}

/** An assignment to `__proto__` would define no member. */
function defineMember(object: object, name: string, value: unknown): void {
  Object.defineProperty(object, name, { value, enumerable: true, configurable: true, writable: true });
}
