// Reports a mistyped filter beside its form. Its empty result would otherwise look like good news.

import { ApiError, createPath, getJson, InputError } from './api.js';
import { createElement } from './dom.js';
import { hasStreamPrefix } from './token.js';

/** @import { Child } from "./dom.js" */
/** @import { Cluster, Providers, Stream, StreamPage } from "./types.js" */

const INPUT_ERROR_STATUSES = [400, 403, 404, 410];

/**
 * Returns the results, or the error of a filter in their place. Other errors are thrown.
 * @param {() => Promise<Child[]>} renderResults
 * @returns {Promise<Child[]>}
 */
export async function catchInputError(renderResults) {
  try {
    return await renderResults();
  } catch (error) {
    if (error instanceof InputError || (error instanceof ApiError && INPUT_ERROR_STATUSES.includes(error.status))) {
      return [Object.assign(createElement('p', 'bad', error.message), { role: 'alert' })];
    }
    throw error;
  }
}

/**
 * Throws an InputError if `filter` names a stream, prefix, provider or processor that does not exist.
 * @param {Record<string, string>} filter
 */
export async function validateFilter({ stream, prefix, provider, processor }) {
  if (stream && /** @type {Stream} */ (await getJson(createPath(['streams', stream]))).next_offset === 0) {
    throw new InputError(`stream: no stream is named "${stream}"`);
  }
  if (prefix) {
    const page = /** @type {StreamPage} */ (await getJson(createPath(['streams'], { prefix, limit: '1' })));
    if (page.streams.length === 0 && page.next_page_token === null) {
      throw new InputError(`prefix: no stream starts with "${prefix}"`);
    }
  }
  // A token with a stream prefix may list neither providers nor processors.
  if (provider && !hasStreamPrefix()) {
    const listing = /** @type {Providers} */ (await getJson(createPath(['providers'], { partial: 'true' })));
    if (![...listing.providers, listing.sent_events].some(({ name }) => name === provider)) {
      throw new InputError(`provider: no provider is named "${provider}"`);
    }
  }
  if (processor && !hasStreamPrefix()) {
    const cluster = /** @type {Cluster} */ (await getJson(createPath(['cluster'])));
    if (!cluster.processors.some(({ id }) => id === processor)) {
      throw new InputError(`processor: no processor is named "${processor}"`);
    }
  }
}
