// Signs in, selects the view by the URL's fragment, and refreshes it.

import { CHANGE_EVENT } from './actions.js';
import { ApiError, hasToken, setToken } from './api.js';
import { createElement, createHash, formatError } from './dom.js';
import { renderAttention, renderObligations, renderPrefixOverview } from './listings.js';
import { renderObligation } from './obligation.js';
import { renderOverview } from './overview.js';
import { renderStream } from './stream.js';

/** @import { Child } from "./dom.js" */

const REFRESH_INTERVAL_MS = 2000;

/** @type {Map<string, (parameters: URLSearchParams) => Promise<Child[]>>} */
const VIEWS = new Map([
  ['#/obligations', renderObligations],
  ['#/attention', renderAttention],
  ['#/obligation', renderObligation],
  ['#/stream', renderStream],
]);

const view = getElement('view');
const errorBanner = getElement('error');

/** Counts refreshes, so that a slow one cannot replace a later one. */
let refreshCount = 0;
let timerId = 0;

/** The node refused this token the cluster's status. A token's permissions never change. */
let clusterForbidden = false;

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} message empty if there is no error */
function showError(message) {
  errorBanner.textContent = message;
  errorBanner.hidden = message === '';
  view.classList.toggle('stale', message !== '');
}

async function renderDefaultView() {
  if (!clusterForbidden) {
    try {
      return await renderOverview();
    } catch (error) {
      if (!(error instanceof ApiError && error.status === 403)) {
        throw error;
      }
      clusterForbidden = true;
    }
  }
  // A token without the read scope is refused here too, with an error that names the scope.
  return renderPrefixOverview();
}

async function refreshView() {
  const refreshNumber = ++refreshCount;
  clearTimeout(timerId);
  getElement('sign-in').hidden = hasToken();
  getElement('navigation').hidden = !hasToken();
  if (!hasToken()) {
    view.replaceChildren();
    return;
  }
  const [path = '', query] = location.hash.split('?');
  for (const link of getElement('navigation').querySelectorAll('a')) {
    link.ariaCurrent = link.hash === (path || '#/') ? 'page' : null;
  }
  const renderView = VIEWS.get(path) ?? renderDefaultView;
  const [result] = await Promise.allSettled([renderView(new URLSearchParams(query))]);
  if (refreshNumber !== refreshCount) {
    return;
  }
  let delayMs = REFRESH_INTERVAL_MS;
  if (result.status === 'fulfilled') {
    showError('');
    showContent(createElement('div', '', ...result.value));
  } else {
    showError(formatError(result.reason));
    if (result.reason instanceof ApiError && result.reason.status === 401) {
      setToken(null);
      delayMs = 0;
    }
  }
  timerId = window.setTimeout(() => void refreshView(), delayMs);
}

/**
 * Keeps the page as it is if nothing changed, or while text in it is selected.
 * @param {HTMLElement} content
 */
function showContent(content) {
  const selection = getSelection();
  const selecting = selection?.isCollapsed === false && view.contains(selection.anchorNode);
  if (!selecting && !content.isEqualNode(view.firstChild)) {
    view.replaceChildren(content);
  }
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

function reloadView() {
  view.replaceChildren();
  void refreshView();
}

handleSubmit('sign-in', (token) => {
  if (/^[!-~]+$/.test(token.trim())) {
    setToken(token.trim());
    clusterForbidden = false;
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
addEventListener(CHANGE_EVENT, reloadView);
reloadView();
