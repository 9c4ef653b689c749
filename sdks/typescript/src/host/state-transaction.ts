import { decodeText, parseJson } from '../json.ts';
import type { MigrationContext, ProcessorState } from '../processor.ts';
import type { StateKey } from '../state-key.ts';
import type { HostState, StateEntry } from './host-state.ts';
import { mayHaveUnknownFields, UnknownFields } from './unknown-fields.ts';

const EMPTY = new Uint8Array(0);

interface Write {
  key: StateKey<unknown>;
  /** Empty for a removal. */
  text: string;
  followsRemoval: boolean;
}

interface Read {
  key: StateKey<unknown>;
  mayHaveUnknownFields: boolean;
}

/** Collects the state changes of one call of a handler. It never changes the host's state. */
export class StateTransaction implements ProcessorState {
  protected hasReadState = false;
  readonly #state: HostState;
  readonly #version: number;
  readonly #reads = new Map<string, Read>();
  readonly #writes = new Map<string, Write>();
  #unknownFields: UnknownFields | undefined;
  #abortController: AbortController | undefined;
  #isClosed = false;

  /** @param version of the processor */
  constructor(state: HostState, version: number) {
    this.#state = state;
    this.#version = version;
  }

  get signal(): AbortSignal {
    this.#abortController ??= new AbortController();
    return this.#abortController.signal;
  }

  get<T>(key: StateKey<T>): T | undefined {
    this.requireOpen();
    this.hasReadState = true;
    const write = this.#writes.get(key.name);
    if (write) return write.text === '' ? undefined : key.decodeValue(parseJson(write.text));
    const entry = this.#state.get(key.name);
    if (!entry) return undefined;
    const json = parseJson(decodeText(entry.valueJson));
    const value = key.decodeValue(json);
    const read = { key, mayHaveUnknownFields: !this.#isOutdated(entry) && mayHaveUnknownFields(json, value) };
    this.#reads.set(key.name, read);
    if (read.mayHaveUnknownFields) {
      this.#unknownFields ??= new UnknownFields();
      this.#unknownFields.recordRead(key, value);
    }
    return value;
  }

  set<T>(key: StateKey<T>, value: T): void {
    this.requireOpen();
    const followsRemoval = this.#writes.get(key.name)?.followsRemoval ?? false;
    this.#writes.set(key.name, { key, text: key.formatValue(value), followsRemoval });
    this.#unknownFields?.recordWrite(key, value);
  }

  remove(key: StateKey<unknown>): void {
    this.requireOpen();
    this.#writes.set(key.name, { key, text: '', followsRemoval: true });
  }

  getStateKeyNames(): string[] {
    this.requireOpen();
    this.hasReadState = true;
    const names = new Set([...this.#state.keys(), ...this.#writes.keys()]);
    return [...names].filter((name) => this.#writes.get(name)?.text !== '').sort();
  }

  /** Makes every later call by the handler throw. */
  close(): void {
    this.#isClosed = true;
  }

  abort(reason: Error): void {
    this.close();
    this.#abortController ??= new AbortController();
    this.#abortController.abort(reason);
  }

  /** Returns the net changes, with the stored fields that the schemas lack, or throws if that could be wrong. */
  finishChanges(): StateEntry[] {
    this.#mergeUnknownFields();
    const changes: StateEntry[] = [];
    for (const [key, { text }] of this.#writes) {
      const valueJson = Buffer.from(text);
      if (!valueJson.equals(this.#state.get(key)?.valueJson ?? EMPTY)) changes.push({ key, valueJson });
    }
    return changes;
  }

  protected requireOpen(): void {
    if (this.#isClosed) {
      throw new Error('context: used after its event ended or timed out. Await every promise in the handler');
    }
  }

  /** Returns the key whose schema decides which fields of a replaced value are unknown. */
  protected selectStoredKey(writtenKey: StateKey<unknown>, _readKey: StateKey<unknown>): StateKey<unknown> {
    return writtenKey;
  }

  #mergeUnknownFields(): void {
    for (const [name, write] of this.#writes) this.#inspectReplacedValue(write, this.#reads.get(name));
    if (!this.#unknownFields) return;
    for (const [name, read] of this.#reads) {
      if (read.mayHaveUnknownFields && !this.#writes.has(name)) {
        this.#unknownFields.addStoredValue(read.key, this.#parseStoredValue(name), false);
      }
    }
    const writes = [...this.#writes.values()].filter((write) => write.text !== '');
    const texts = this.#unknownFields.mergeValues(writes);
    for (const [index, write] of writes.entries()) write.text = texts[index] as string;
  }

  #inspectReplacedValue(write: Write, read: Read | undefined): void {
    const entry = this.#state.get(write.key.name);
    if (!entry || this.#isOutdated(entry)) return;
    const key = read ? this.selectStoredKey(write.key, read.key) : write.key;
    const wasRead = key.schema === read?.key.schema;
    if (wasRead ? !read.mayHaveUnknownFields : write.text === '' && !read) return;
    const json = this.#parseStoredValue(key.name);
    if (typeof json !== 'object' || json === null) return;
    const result = key.schema.safeParse(json);
    if (!result.success && !write.followsRemoval) {
      throw new TypeError(
        `state "${key.name}": the stored value does not match the schema, so set could lose its fields. ` +
          'Convert it in migrateState, or call remove first',
        { cause: result.error },
      );
    }
    if (result.success && mayHaveUnknownFields(json, result.data)) {
      this.#unknownFields ??= new UnknownFields();
      this.#unknownFields.addStoredValue(key, json, true);
    }
  }

  #parseStoredValue(name: string): unknown {
    return parseJson(decodeText((this.#state.get(name) as StateEntry).valueJson));
  }

  /** Whether release 0.3.0 stored it for a lower version, so that it loses its unknown fields. */
  #isOutdated(entry: StateEntry): boolean {
    return (entry.writerVersion ?? this.#version) < this.#version;
  }
}

/** Collects the changes of the migration that precedes the first event of a delivery. */
export class StateMigration extends StateTransaction implements MigrationContext {
  readonly stream: string;
  readonly storedStateVersion: number;

  constructor(state: HostState, version: number, stream: string, storedStateVersion: number) {
    super(state, version);
    this.stream = stream;
    this.storedStateVersion = storedStateVersion;
  }

  protected override selectStoredKey(_writtenKey: StateKey<unknown>, readKey: StateKey<unknown>): StateKey<unknown> {
    return readKey;
  }
}
