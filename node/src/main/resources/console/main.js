// Signs in, selects the view by the URL's fragment, and refreshes it.

import { CHANGE_EVENT, closeDialog } from './actions.js';
import { ApiError, hasToken, isGone, setToken } from './api.js';
import { formatDuration } from './chart.js';
import { createElement, createHash, formatError, scrollToEnd } from './dom.js';
import { renderErasures } from './erasures.js';
import {
  renderAccounts,
  renderAttention,
  renderObligations,
  renderOutcomes,
  renderPrefixOverview,
  renderStreams,
} from './listings.js';
import { renderObligation } from './obligation.js';
import { renderOverview } from './overview.js';
import { patchChildren } from './patch.js';
import { renderStorage } from './storage.js';
import { renderStream } from './stream.js';
import { escapeControls } from './text.js';
import { clearLoadedToken, hasAdminScope, hasStreamPrefix, loadToken } from './token.js';
import { renderUsage } from './usage.js';

/** @import { Child } from "./dom.js" */

const REFRESH_INTERVAL_MS = 2000;
const MAX_FRESH_AGE_MS = 6000;

/** @type {Map<string, (parameters: URLSearchParams) => Promise<Child[]>>} */
const VIEWS = new Map([
  ['#/obligations', renderObligations],
  ['#/attention', renderAttention],
  ['#/obligation', renderObligation],
  ['#/stream', renderStream],
  ['#/streams', renderStreams],
  ['#/usage', renderUsage],
  ['#/erasures', renderErasures],
  ['#/storage', renderStorage],
  ['#/outcomes', renderOutcomes],
  ['#/accounts', renderAccounts],
]);

const view = getElement('view');
const errorBanner = getElement('error');

/** Counts refreshes, so that a slow one cannot replace a later one. */
let refreshCount = 0;
let timerId = 0;

/** The wall time, which also advances while the computer sleeps, of the data on the page. */
let updatedAtMs = 0;

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} message empty if there is no error */
function showError(message) {
  getElement('loading').hidden = true;
  errorBanner.textContent = escapeControls(message);
  errorBanner.hidden = message === '';
  showDataAge();
}

function showDataAge() {
  const ageMs = Date.now() - updatedAtMs;
  const stale = view.hasChildNodes() && (!errorBanner.hidden || ageMs > MAX_FRESH_AGE_MS);
  view.classList.toggle('stale', stale);
  getElement('age').hidden = !stale;
  getElement('age').textContent = stale ? `This data is ${formatDuration(ageMs / 1000)} old.` : '';
}

/**
 * @param {string} path
 * @param {URLSearchParams} parameters
 */
async function renderView(path, parameters) {
  await loadToken();
  getElement('read-only').hidden = hasAdminScope();
  for (const link of getElement('navigation').querySelectorAll('a')) {
    link.hidden = 'clusterWide' in link.dataset && hasStreamPrefix();
  }
  const renderPage = VIEWS.get(path) ?? (hasStreamPrefix() ? renderPrefixOverview : renderOverview);
  return renderPage(parameters);
}

async function refreshView() {
  const refreshNumber = ++refreshCount;
  clearTimeout(timerId);
  getElement('sign-in').hidden = hasToken();
  getElement('navigation').hidden = !hasToken();
  if (!hasToken()) {
    closeDialog();
    view.replaceChildren();
    return;
  }
  const [path = '', query] = location.hash.split('?');
  for (const link of getElement('navigation').querySelectorAll('a')) {
    link.ariaCurrent = link.hash === (path || '#/') ? 'page' : null;
  }
  const [result] = await Promise.allSettled([renderView(path, new URLSearchParams(query))]);
  if (refreshNumber !== refreshCount) {
    return;
  }
  let delayMs = REFRESH_INTERVAL_MS;
  if (result.status === 'fulfilled') {
    updatedAtMs = Date.now();
    showContent(createElement('div', '', ...result.value));
    showError('');
  } else {
    if (isGone(result.reason)) {
      closeDialog();
      view.replaceChildren();
    }
    showError(formatError(result.reason));
    if (result.reason instanceof ApiError && result.reason.status === 401) {
      setToken(null);
      delayMs = 0;
    }
  }
  timerId = window.setTimeout(() => void refreshView(), delayMs);
}

/**
 * @param {string} id
 * @param {(value: string) => void} onValue receives the form's one input
 */
function handleSubmit(id, onValue) {
  const form = /** @type {HTMLFormElement} */ (getElement(id));
  form.onsubmit = (event) => {
    event.preventDefault();
    onValue(form.querySelector('input')?.value ?? '');
    form.reset();
  };
}

/**
 * A page that is scrolled to its end stays there as it grows.
 * @param {HTMLElement} content
 */
function showContent(content) {
  const atEnd = view.hasChildNodes()
    ? scrollY > 0 && scrollY + innerHeight >= document.documentElement.scrollHeight - 1
    : new URLSearchParams(location.hash.split('?')[1]).has('follow');
  patchChildren(view, content);
  if (atEnd) {
    scrollToEnd();
  }
}

function reloadView() {
  closeDialog();
  view.replaceChildren();
  showError('');
  getElement('loading').hidden = !hasToken();
  void refreshView();
}

handleSubmit('sign-in', (token) => {
  if (/^[!-~]+$/.test(token.trim())) {
    setToken(token.trim());
    clearLoadedToken();
    reloadView();
  } else {
    showError('token: expected printable ASCII without spaces');
  }
});
handleSubmit('search', (name) => {
  location.hash = createHash('stream', { name });
});
getElement('sign-out').onclick = () => {
  setToken(null);
  location.reload();
};
addEventListener('hashchange', reloadView);
addEventListener(CHANGE_EVENT, () => void refreshView());
setInterval(showDataAge, 1000);
reloadView();
