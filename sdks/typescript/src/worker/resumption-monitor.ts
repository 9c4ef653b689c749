import { type AsyncHook, createHook, executionAsyncResource } from 'node:async_hooks';

/** The hook slows every promise of the process, so it is off with fewer pending handlers. */
const MIN_HANDLER_COUNT = 8;
const OWNER = Symbol('surety.call');

interface Call {
  /** The tick in which it has last resumed. */
  tick: number;
}

type Resource = { [OWNER]?: Call | undefined };

/**
 * Many handlers that resume one after another delay every timer, as one endless loop does. This tells them apart.
 * Each counts once between two ticks, so that endless loops that await are still found.
 */
export class ResumptionMonitor {
  readonly #hook: AsyncHook;
  #isEnabled = false;
  #startingCall: Call | undefined;
  #tick = 0;

  constructor(recordProgress: () => void) {
    this.#hook = createHook({
      init: (_id, _type, _triggerId, resource: Resource) => {
        resource[OWNER] = this.#startingCall ?? (executionAsyncResource() as Resource)[OWNER];
      },
      before: () => {
        const call = (executionAsyncResource() as Resource)[OWNER];
        if (!call || call.tick === this.#tick) return;
        call.tick = this.#tick;
        recordProgress();
      },
    });
  }

  enterCall(): void {
    if (this.#isEnabled) this.#startingCall = { tick: -1 };
  }

  leaveCall(): void {
    this.#startingCall = undefined;
  }

  /** Call it whenever the event loop has turned. */
  recordTick(handlerCount: number): void {
    this.#tick++;
    if (this.#isEnabled === handlerCount >= MIN_HANDLER_COUNT) return;
    this.#isEnabled = !this.#isEnabled;
    if (this.#isEnabled) this.#hook.enable();
    else this.#hook.disable();
  }
}
