// Calls the node's HTTP API with the tab's token.

const TOKEN_KEY = 'surety-token';
const REQUEST_TIMEOUT_MS = 15_000;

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
    throw new Error('A browser cannot request the names "", "." and "..". Use the CLI.');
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
 * Like getJson, for documents with users' data: a number that a double would change stays text.
 * @param {string} path
 * @returns {Promise<unknown>}
 */
export async function getExactJson(path) {
  return /** @type {unknown} */ (JSON.parse(await sendRequest(path, {}), keepNumberText));
}

/**
 * @param {string} path
 * @param {object} body
 */
export async function postJson(path, body) {
  await sendRequest(path, { method: 'POST', body: JSON.stringify(body) });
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
async function sendRequest(path, options) {
  const response = await fetch(path, {
    ...options,
    headers: { authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY) ?? ''}` },
    cache: 'no-store',
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => {
    throw new ApiError(0, 'This node does not answer. Every other node serves the console too.');
  });
  if (response.ok) {
    return response.text();
  }
  /** @type {unknown} */
  const problem = await response.json().catch(() => ({}));
  const { detail } = /** @type {{detail?: string}} */ (problem);
  throw new ApiError(response.status, detail ?? `HTTP status ${String(response.status)}`);
}
