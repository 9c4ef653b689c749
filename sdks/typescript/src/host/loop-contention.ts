/** Measures how long a handler waits for the event loop while others compute, which its timeout leaves out. */
export class LoopContention {
  /** The handlers whose promises are pending. */
  handlerCount = 0;
  #waitMs = 0;
  #dueMs = Infinity;
  /** Since the last tick. */
  #maxHandlerCount = 0;

  /** The next tick is due after `intervalMs`. */
  recordTick(intervalMs: number): void {
    const nowMs = performance.now();
    this.#waitMs = this.getWaitMs(nowMs);
    this.#dueMs = nowMs + intervalMs;
    this.#maxHandlerCount = this.handlerCount;
  }

  /** Returns the total so far. Each handler's own share of a tick's delay still counts against it. */
  getWaitMs(nowMs: number): number {
    this.#maxHandlerCount = Math.max(1, this.#maxHandlerCount, this.handlerCount);
    const delayMs = Math.max(0, nowMs - this.#dueMs);
    return this.#waitMs + delayMs * (1 - 1 / this.#maxHandlerCount);
  }
}
