// Lists of obligations, and of what needs a person.

import { createParkedActions } from './actions.js';
import { createPath, getExactJson } from './api.js';
import { createBadge, createElement, createLink, createPanel, createTable, createTime, formatName } from './dom.js';
import { createStateBadge } from './obligation.js';

/** @import { FailurePage, ObligationPage } from "./types.js" */

const PAGE_SIZE = '50';
const STATES = ['open', 'in_doubt', 'outcome_unknown'];

/** @param {URLSearchParams} parameters */
export async function renderObligations(parameters) {
  const state = parameters.get('state') ?? 'open';
  const provider = parameters.get('provider') ?? '';
  const tabs = STATES.map((name) =>
    name === state
      ? createElement('strong', '', formatName(name))
      : createLink(formatName(name), 'obligations', { state: name, provider }),
  );
  return [
    createElement('h1', '', provider === '' ? 'Obligations' : `Obligations of ${provider}`),
    createElement(
      'section',
      'panel',
      createElement('div', 'row', ...tabs),
      ...(await renderObligationPage(state, provider, parameters.get('page') ?? '')),
    ),
  ];
}

/** @param {URLSearchParams} parameters */
export async function renderAttention(parameters) {
  return [createElement('h1', '', 'Needs attention'), ...(await renderAttentionPanels(parameters.get('page') ?? ''))];
}

/** The overview for a token with a stream prefix. The node filters these listings by that prefix. */
export async function renderPrefixOverview() {
  const [open, attention] = await Promise.all([renderObligationPage('open', '', ''), renderAttentionPanels('')]);
  return [
    createElement('h1', '', 'Your streams'),
    createElement('p', 'muted', 'This token is limited to a stream prefix. Open a stream by its full name above.'),
    ...attention,
    createPanel('Open obligations', ...open),
  ];
}

/** @param {string} failurePageToken */
async function renderAttentionPanels(failurePageToken) {
  const [unknown, failures] = await Promise.all([
    renderObligationPage('outcome_unknown', '', ''),
    renderFailurePage(failurePageToken),
  ]);
  return [
    createPanel(
      'Unknown outcomes',
      createElement('p', 'muted', 'The provider observed each of these at most once. Check there, then resolve it.'),
      ...unknown,
    ),
    createPanel(
      'Failing processors',
      createElement('p', 'muted', 'A parked processor stays at its event until a retry, a skip or a new version.'),
      ...failures,
    ),
  ];
}

/**
 * @param {string} state
 * @param {string} provider
 * @param {string} pageToken
 */
async function renderObligationPage(state, provider, pageToken) {
  const query = { state, provider, limit: PAGE_SIZE, page_token: pageToken };
  const page = /** @type {ObligationPage} */ (await getExactJson(createPath(['obligations'], query)));
  const rows = page.obligations.map((obligation) => [
    createLink(obligation.obligation_id, 'obligation', { id: obligation.obligation_id }),
    createLink(obligation.stream, 'stream', { name: obligation.stream }),
    obligation.provider,
    obligation.target,
    createTime(obligation.recorded_at),
    createStateBadge(obligation),
    formatName(obligation.waiting_reason ?? ''),
  ]);
  const next = page.next_page_token;
  const headings = ['Obligation', 'Stream', 'Provider', 'Target', 'Recorded', 'State', 'Waiting'];
  return [
    createTable(headings, rows, next === null ? 'None.' : 'None so far.'),
    next === null ? null : createLink('Next page', 'obligations', { state, provider, page: next }),
  ];
}

/** @param {string} pageToken */
async function renderFailurePage(pageToken) {
  const path = createPath(['failures'], { limit: PAGE_SIZE, page_token: pageToken });
  const page = /** @type {FailurePage} */ (await getExactJson(path));
  const rows = page.failures.map(({ stream, processor, event_offset, parked, error }) => [
    createLink(stream, 'stream', { name: stream, from: String(event_offset) }),
    processor,
    String(event_offset),
    parked ? createBadge('parked', 'bad') : createBadge('retrying', 'warning'),
    createElement('pre', '', error),
    parked ? createParkedActions(stream, processor, event_offset) : null,
  ]);
  const next = page.next_page_token;
  return [
    createTable(
      ['Stream', 'Processor', 'Offset', 'State', 'Error', ''],
      rows,
      next === null ? 'None.' : 'None so far.',
    ),
    next === null ? null : createLink('Next page', 'attention', { page: next }),
  ];
}
