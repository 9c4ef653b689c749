// Calls the node's HTTP API with the tab's token.

const TOKEN_KEY = 'surety-token';
const REQUEST_TIMEOUT_MS = 15_000;

/** The built-in provider of the events that one stream sends to another. */
export const SENT_EVENT_PROVIDER = 'surety.streams';

/** Matches a JSON string. */
export const STRING_PATTERN = String.raw`"[^"\\]*(?:\\.[^"\\]*)*"`;

/** JavaScript moves an object's integer keys to its front, so these get one more leading space. */
const INTEGER_KEY = /^" *\d+"$/;

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** The console has refused a value that the user entered. */
export class InputError extends Error {}

/** A command failed without a refusal. */
export class AmbiguousError extends Error {
  /** @param {unknown} cause */
  constructor(cause) {
    const detail = cause instanceof Error ? cause.message : String(cause);
    super(`The action may have taken effect, or still can. Check the page before you repeat it. ${detail}`);
  }
}

/**
 * Whether the requested data is erased or trimmed.
 * @param {unknown} error
 */
export function isGone(error) {
  return error instanceof ApiError && error.status === 410;
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) {
    sessionStorage.removeItem(TOKEN_KEY);
  } else {
    sessionStorage.setItem(TOKEN_KEY, token);
  }
}

/**
 * @param {string[]} segments
 * @param {Record<string, string>} query
 */
export function createPath(segments, query = {}) {
  // A browser resolves these segments even when they are encoded, and would request another stream.
  if (segments.some((segment) => ['', '.', '..'].includes(segment))) {
    throw new InputError('A browser cannot request the names "", "." and "..". Use the CLI.');
  }
  return `/v1/${segments.map(encodeURIComponent).join('/')}?${new URLSearchParams(query).toString()}`;
}

/**
 * @param {string} path
 * @returns {Promise<unknown>}
 */
export async function getJson(path) {
  return /** @type {unknown} */ (JSON.parse(await sendRequest(path, {})));
}

/**
 * Like getJson, for documents with users' data: a number that a double would change stays text, and
 * keys keep their order. {@link restoreKey} gives their spelling.
 * @param {string} path
 * @returns {Promise<unknown>}
 */
export async function getExactJson(path) {
  const text = (await sendRequest(path, {})).replace(new RegExp(`(${STRING_PATTERN})(\\s*:)?`, 'g'), protectKey);
  return /** @type {unknown} */ (JSON.parse(text, keepNumberText));
}

/** @param {string} key a key of getExactJson's result, as a JSON string */
export function restoreKey(key) {
  return INTEGER_KEY.test(key) ? key.replace(' ', '') : key;
}

/**
 * @param {string} match
 * @param {string} string
 * @param {string | undefined} colon
 */
function protectKey(match, string, colon) {
  return colon !== undefined && INTEGER_KEY.test(string) ? `" ${match.slice(1)}` : match;
}

/**
 * Sends a command with a deadline, so that a paused node cannot apply it after the operator's next one.
 * @param {string} path
 * @param {object} body
 */
export async function postJson(path, body) {
  const timeMs = (await fetchResponse('/health/ready', {})).headers.get('surety-time');
  /** @type {Record<string, string>} */
  const headers = timeMs === null ? {} : { 'surety-deadline': String(Number(timeMs) + REQUEST_TIMEOUT_MS) };
  try {
    await sendRequest(path, { method: 'POST', body: JSON.stringify(body), headers });
  } catch (error) {
    throw error instanceof ApiError && error.status >= 400 && error.status < 500 ? error : new AmbiguousError(error);
  }
}

/**
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
function keepNumberText(_key, value, context) {
  const source = context?.source;
  const changed = typeof value === 'number' && source !== undefined && String(value) !== source;
  return changed && JSON.rawJSON ? JSON.rawJSON(source) : value;
}

/**
 * @param {string} path
 * @param {RequestInit} options
 */
function fetchResponse(path, options) {
  return fetch(path, {
    ...options,
    headers: { ...options.headers, authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY) ?? ''}` },
    cache: 'no-store',
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => {
    throw new ApiError(0, 'This node does not answer. Every other node serves the console too.');
  });
}

/**
 * @param {string} path
 * @param {RequestInit} options
 */
async function sendRequest(path, options) {
  const response = await fetchResponse(path, options);
  if (response.ok) {
    return response.text();
  }
  /** @type {unknown} */
  const problem = await response.json().catch(() => ({}));
  const { detail } = /** @type {{detail?: string}} */ (problem);
  throw new ApiError(response.status, detail ?? `HTTP status ${String(response.status)}`);
}
