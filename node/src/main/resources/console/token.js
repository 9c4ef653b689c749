// What the tab's token may do, so that the console offers nothing that the node would refuse.

import { createPath, getJson } from './api.js';

/** @import { Token } from "./types.js" */

/** @type {Token | null} */
let token = null;

/** Asks the node once for each sign-in, because a token's permissions never change. */
export async function loadToken() {
  token ??= /** @type {Token} */ (await getJson(createPath(['token'])));
  return token;
}

export function clearLoadedToken() {
  token = null;
}

export function hasAdminScope() {
  return token?.scopes.includes('admin') ?? false;
}

export function hasStreamPrefix() {
  return Boolean(token?.stream_prefix);
}
