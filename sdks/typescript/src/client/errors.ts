interface FailureDetails {
  status: number;
  mayHaveTakenEffect: boolean;
  isRetryable?: boolean;
  retryAfterMs?: number;
  cause?: unknown;
}

/** A request that a node has refused, or that has failed until the retry timeout. */
export class SuretyError extends Error {
  override readonly name = 'SuretyError';
  /** The HTTP status, or 0 without a response. */
  readonly status: number;
  /** If true, append the same event again before later ones. */
  readonly mayHaveTakenEffect: boolean;
  readonly isRetryable: boolean;
  readonly retryAfterMs: number;

  constructor(message: string, details: FailureDetails) {
    super(message, details.cause === undefined ? {} : { cause: details.cause });
    this.status = details.status;
    this.mayHaveTakenEffect = details.mayHaveTakenEffect;
    this.isRetryable = details.isRetryable ?? false;
    this.retryAfterMs = details.retryAfterMs ?? 0;
  }
}

/** @param isFromNode false for another server's answer, such as a proxy's 404, which proves nothing */
export function createStatusError(status: number, detail: string, retryAfterSeconds: number, isFromNode: boolean) {
  const isUnproven = !isFromNode && status !== 413;
  return new SuretyError(detail, {
    status,
    mayHaveTakenEffect: status >= 500 || isUnproven,
    isRetryable: status >= 500 || status === 408 || status === 429 || isUnproven,
    // After a 503 another node may serve the request at once.
    retryAfterMs: status === 429 ? (retryAfterSeconds || 0) * 1000 : 0,
  });
}

const MAX_BACKOFF_MS = 1000;

/** The failed attempts of one request. */
export class RetryState {
  readonly #timeoutMs: number;
  #deadlineMs: number | undefined;
  #failureCount = 0;
  #mayHaveTakenEffect = false;

  constructor(timeoutMs: number) {
    this.#timeoutMs = timeoutMs;
  }

  get mayHaveTakenEffect(): boolean {
    return this.#mayHaveTakenEffect;
  }

  /** Records a failure. Returns the delay before the next attempt, or undefined if there is none. */
  recordFailure(error: SuretyError): number | undefined {
    this.#mayHaveTakenEffect ||= error.mayHaveTakenEffect;
    if (!error.isRetryable) return undefined;
    this.#deadlineMs ??= performance.now() + this.#timeoutMs;
    const backoffMs = Math.min(MAX_BACKOFF_MS, 10 * 2 ** this.#failureCount++) * (0.5 + Math.random() / 2);
    const delayMs = error.retryAfterMs + backoffMs;
    return performance.now() + delayMs < this.#deadlineMs ? delayMs : undefined;
  }

  /** Returns `error` with what is known from the earlier attempts. */
  createFinalError(error: SuretyError): SuretyError {
    return new SuretyError(error.message, {
      ...error,
      cause: error.cause,
      mayHaveTakenEffect: this.#mayHaveTakenEffect,
    });
  }
}
