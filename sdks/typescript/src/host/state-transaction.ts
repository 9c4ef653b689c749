import { decodeText, parseJson } from '../json.ts';
import type { MigrationContext, ProcessorState } from '../processor.ts';
import type { StateKey } from '../state-key.ts';
import type { HostState, StateEntry } from './host-state.ts';
import { UnknownFields, type Write } from './unknown-fields.ts';

const EMPTY = new Uint8Array(0);

/** Collects the state changes of one call of a handler. It never changes the host's state. */
export class StateTransaction implements ProcessorState {
  protected hasReadState = false;
  readonly #state: HostState;
  readonly #writes = new Map<string, Write>();
  readonly #unknownFields: UnknownFields;
  #abortController: AbortController | undefined;
  #isClosed = false;

  /** @param version of the processor */
  constructor(state: HostState, version: number, isMigration = false) {
    this.#state = state;
    this.#unknownFields = new UnknownFields(state, version, isMigration);
  }

  get signal(): AbortSignal {
    this.#abortController ??= new AbortController();
    return this.#abortController.signal;
  }

  get<T>(key: StateKey<T>): T | undefined {
    this.requireOpen();
    this.hasReadState = true;
    const write = this.#writes.get(key.name);
    if (write) {
      if (write.text === '') return undefined;
      const value = key.decodeValue(parseJson(write.text));
      this.#unknownFields.recordRepeatedRead(key, write, value);
      return value;
    }
    const entry = this.#state.get(key.name);
    if (!entry) return undefined;
    const json = parseJson(decodeText(entry.valueJson));
    const value = key.decodeValue(json);
    this.#unknownFields.recordRead(key, json, value);
    return value;
  }

  set<T>(key: StateKey<T>, value: T): void {
    this.requireOpen();
    const followsRemoval = this.#writes.get(key.name)?.followsRemoval ?? false;
    const text = key.formatValue(value);
    this.#writes.set(key.name, {
      key,
      text,
      followsRemoval,
      written: this.#unknownFields.traceWrite(key, value, text),
    });
  }

  remove(key: StateKey<unknown>): void {
    this.requireOpen();
    this.#writes.set(key.name, { key, text: '', followsRemoval: true, written: undefined });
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
    this.#unknownFields.mergeWrites(this.#writes);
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
}

/** Collects the changes of the migration that precedes the first event of a delivery. */
export class StateMigration extends StateTransaction implements MigrationContext {
  readonly stream: string;
  readonly storedStateVersion: number;

  constructor(state: HostState, version: number, stream: string, storedStateVersion: number) {
    super(state, version, true);
    this.stream = stream;
    this.storedStateVersion = storedStateVersion;
  }
}
