import type { surety } from '../../generated/protocol.js';

/** An empty value in a change removes its key. */
export interface StateEntry {
  readonly key: string;
  readonly valueJson: Uint8Array;
  readonly writerVersion?: number | null;
}

/** One processor's entries in one stream, by key. */
export type HostState = Map<string, StateEntry>;

export function applyChanges(state: HostState, changes: Iterable<StateEntry>): HostState {
  for (const change of changes) {
    if (change.valueJson.length === 0) state.delete(change.key);
    else state.set(change.key, change);
  }
  return state;
}

/** A smaller state travels with each delivery. */
export const MAX_UNCACHED_STATE_BYTES = 16 << 10;
/** The heap that an entry takes beside its key and value. */
const ENTRY_OVERHEAD_BYTES = 256;

interface CachedState {
  state: HostState;
  epoch: string;
  byteCount: number;
  usedAtMs: number;
}

/** The states that deliveries omit, in the order of their last use. */
export class StateCache {
  readonly #states = new Map<string, CachedState>();
  readonly #maxBytes: number;
  #byteCount = 0;

  constructor(maxBytes: number) {
    this.#maxBytes = maxBytes;
  }

  /** Returns the state that `delivery` starts from, if it is included or cached. The caller owns it. */
  takeState(delivery: surety.Delivery): HostState | undefined {
    const cached = this.#states.size === 0 ? undefined : this.#removeState(formatCacheKey(delivery));
    if (delivery.stateIncluded) return applyChanges(new Map(), delivery.state as StateEntry[]);
    return cached?.epoch === delivery.baseEpoch.toString() ? cached.state : undefined;
  }

  /** Keeps the state that `delivery` has produced, unless the node includes it in the next one. */
  putState(delivery: surety.Delivery, state: HostState, processedCount: number): void {
    let byteCount = 0;
    for (const entry of state.values()) byteCount += entry.key.length + entry.valueJson.length;
    // The node counts more bytes for each entry, so the threshold here is lower.
    byteCount += state.size * ENTRY_OVERHEAD_BYTES;
    if (delivery.stateIncluded && byteCount <= MAX_UNCACHED_STATE_BYTES / 2) return;
    for (const { key, valueJson, writerVersion } of state.values()) {
      // A view would retain the buffer of a whole batch of deliveries.
      if (valueJson.length < valueJson.buffer.byteLength) {
        state.set(key, { key, valueJson: new Uint8Array(valueJson), writerVersion: writerVersion ?? null });
      }
    }
    const cacheKey = formatCacheKey(delivery);
    const epoch = (processedCount > 0 ? delivery.epoch : delivery.baseEpoch).toString();
    this.#removeState(cacheKey);
    this.#states.set(cacheKey, { state, epoch, byteCount, usedAtMs: performance.now() });
    this.#byteCount += byteCount;
    if (this.#byteCount > this.#maxBytes) this.evictStates(Infinity);
  }

  /** Evicts the states that are past the budget, or unused for `idleTimeoutMs`. */
  evictStates(idleTimeoutMs: number): void {
    const minUsedAtMs = performance.now() - idleTimeoutMs;
    for (const [cacheKey, cached] of this.#states) {
      if (this.#byteCount <= this.#maxBytes && cached.usedAtMs >= minUsedAtMs) return;
      this.#removeState(cacheKey);
    }
  }

  #removeState(cacheKey: string): CachedState | undefined {
    const cached = this.#states.get(cacheKey);
    this.#states.delete(cacheKey);
    this.#byteCount -= cached?.byteCount ?? 0;
    return cached;
  }
}

export function formatHostId(delivery: surety.Delivery): string {
  return `${delivery.processorId.length}/${delivery.processorId}${delivery.stream}`;
}

function formatCacheKey(delivery: surety.Delivery): string {
  return `${delivery.partition}/${formatHostId(delivery)}`;
}
