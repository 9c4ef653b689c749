// Lists of streams, obligations and outcomes, and of what needs an operator.

import { createParkedActions } from './actions.js';
import { createPath, getExactJson } from './api.js';
import {
  createBadge,
  createElement,
  createFilterForm,
  createLink,
  createName,
  createPanel,
  createTable,
  createTime,
  formatCount,
  formatName,
} from './dom.js';
import { createObligationState } from './obligation.js';

/** @import { AccountPage, FailurePage, Obligation, ObligationPage, OutcomePage, Providers, StreamPage } from "./types.js" */

const PAGE_SIZE = '50';
const OBLIGATION_HEADINGS = ['Obligation', 'Stream', 'Provider', 'Target', 'State'];
const STATES = ['open', 'in_doubt', 'outcome_unknown', 'withheld', 'denied'];

/** @param {URLSearchParams} parameters */
export async function renderObligations(parameters) {
  const state = parameters.get('state') ?? 'open';
  const filter = selectParameters(parameters, ['provider', 'stream']);
  const tabs = STATES.map((name) =>
    name === state
      ? createElement('strong', '', formatName(name))
      : createLink(formatName(name), 'obligations', { ...filter, state: name }),
  );
  return [
    createElement('h1', '', 'Obligations'),
    createElement(
      'section',
      'panel',
      createElement(
        'div',
        'row',
        ...tabs,
        createElement('div', 'end', createFilterForm('obligations', { state }, filter)),
      ),
      ...(await renderObligationPage({ ...filter, state }, parameters.get('page') ?? '')),
    ),
  ];
}

/** @param {URLSearchParams} parameters */
export async function renderStreams(parameters) {
  const filter = selectParameters(parameters, ['prefix']);
  const path = createPath(['streams'], { ...filter, limit: PAGE_SIZE, page_token: parameters.get('page') ?? '' });
  const page = /** @type {StreamPage} */ (await getExactJson(path));
  const rows = page.streams.map(({ stream, next_offset, open_obligation_count }) => [
    createLink(createName(stream), 'stream', { name: stream }),
    formatCount(next_offset),
    formatCount(open_obligation_count),
  ]);
  const table = createPagedTable(
    ['Stream', 'Records', 'Open obligations'],
    rows,
    'streams',
    filter,
    page.next_page_token,
  );
  return [
    createElement('h1', '', 'Streams'),
    createElement('section', 'panel', createFilterForm('streams', {}, filter), ...table),
  ];
}

/** @param {URLSearchParams} parameters */
export async function renderAccounts(parameters) {
  const provider = parameters.get('provider') ?? '';
  const filter = selectParameters(parameters, ['prefix']);
  const query = { ...filter, limit: PAGE_SIZE, page_token: parameters.get('page') ?? '' };
  const page = /** @type {AccountPage} */ (await getExactJson(createPath(['providers', provider, 'accounts'], query)));
  const rows = page.accounts.map(({ name, paused, limit }) => [
    createName(name),
    limit.rate ?? 'unlimited',
    limit.concurrency === null ? 'unlimited' : formatCount(limit.concurrency),
    paused ? createBadge('paused', 'warning') : createBadge('active', 'good'),
  ]);
  const table = createPagedTable(
    ['Account', 'Rate limit', 'Concurrency', 'State'],
    rows,
    'accounts',
    { ...filter, provider },
    page.next_page_token,
  );
  return [
    createElement('h1', '', 'Accounts of ', createName(provider)),
    createElement('section', 'panel', createFilterForm('accounts', { provider }, filter), ...table),
  ];
}

/** @param {URLSearchParams} parameters */
export async function renderOutcomes(parameters) {
  const filter = {
    ...selectParameters(parameters, ['outcome', 'reason', 'provider', 'processor', 'prefix']),
    since: parameters.get('since') ?? new Date().toISOString().slice(0, 10),
  };
  const path = createPath(['outcomes'], { ...filter, limit: PAGE_SIZE, cursor: parameters.get('page') ?? '' });
  const page = /** @type {OutcomePage} */ (await getExactJson(path));
  if (page.outcomes.length === 0) {
    await requireProvider(parameters.get('provider'));
  }
  const rows = page.outcomes.map((obligation) => {
    const finding = obligation.entry === 'finding' ? obligation.finding : null;
    const time = finding?.time ?? obligation.settled_at;
    return [
      ...createObligationCells(obligation),
      time && createTime(time),
      finding ? 'Later finding' : (obligation.message ?? null),
    ];
  });
  const table = createPagedTable(
    [...OBLIGATION_HEADINGS, 'Settled', 'Message'],
    rows,
    'outcomes',
    filter,
    page.caught_up ? null : page.cursor,
  );
  return [
    createElement('h1', '', 'Outcomes'),
    createElement('section', 'panel', createFilterForm('outcomes', {}, filter), ...table),
  ];
}

/** @param {URLSearchParams} parameters */
export async function renderAttention(parameters) {
  return [createElement('h1', '', 'Needs attention'), ...(await renderAttentionPanels(parameters.get('page') ?? ''))];
}

/** The overview for a token with a stream prefix. The node filters these listings by that prefix. */
export async function renderPrefixOverview() {
  const [open, attention] = await Promise.all([renderObligationPage({ state: 'open' }), renderAttentionPanels('')]);
  return [
    createElement('h1', '', 'Your streams'),
    createElement('p', 'muted', 'This token is limited to a stream prefix.'),
    ...attention,
    createPanel('Open obligations', ...open),
  ];
}

/** @param {string} failurePageToken */
async function renderAttentionPanels(failurePageToken) {
  const [unknown, failures] = await Promise.all([
    renderObligationPage({ state: 'outcome_unknown' }),
    renderFailurePage(failurePageToken),
  ]);
  return [
    createPanel(
      'Unknown outcomes',
      createElement(
        'p',
        'muted',
        'The provider observed each of these at most once. Check there, then resolve or dismiss it.',
      ),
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
 * @param {Record<string, string>} filter a state, and optionally a provider and a stream
 * @param {string} pageToken
 */
export async function renderObligationPage(filter, pageToken = '', limit = PAGE_SIZE) {
  const { stream, ...query } = filter;
  const path = createPath(stream ? ['streams', stream, 'obligations'] : ['obligations'], {
    ...query,
    limit,
    page_token: pageToken,
  });
  const page = /** @type {ObligationPage} */ (await getExactJson(path));
  if (page.obligations.length === 0) {
    await requireProvider(filter.provider);
  }
  const rows = page.obligations.map((obligation) => [
    ...createObligationCells(obligation),
    createTime(obligation.recorded_at),
    formatName(obligation.waiting_reason ?? ''),
  ]);
  return createPagedTable(
    [...OBLIGATION_HEADINGS, 'Recorded', 'Waiting'],
    rows,
    'obligations',
    filter,
    page.next_page_token,
  );
}

/**
 * Throws for a mistyped filter, whose empty result would look like good news.
 * @param {string | null | undefined} name
 */
async function requireProvider(name) {
  if (!name) {
    return;
  }
  // A token with a stream prefix may not list the providers.
  const listing = /** @type {Providers | null} */ (
    await getExactJson(createPath(['providers'], { partial: 'true' })).catch(() => null)
  );
  if (listing?.providers.every((provider) => provider.name !== name)) {
    throw new Error(`provider: no provider is named "${name}"`);
  }
}

/** @param {Obligation} obligation */
function createObligationCells(obligation) {
  return [
    createLink(obligation.obligation_id, 'obligation', { id: obligation.obligation_id }),
    createLink(createName(obligation.stream), 'stream', { name: obligation.stream }),
    obligation.provider,
    createName(obligation.target),
    createObligationState(obligation),
  ];
}

/** @param {string} pageToken */
async function renderFailurePage(pageToken) {
  const path = createPath(['failures'], { limit: PAGE_SIZE, page_token: pageToken });
  const page = /** @type {FailurePage} */ (await getExactJson(path));
  const rows = page.failures.map(({ stream, processor, ...failure }) => [
    createLink(createName(stream), 'stream', { name: stream, offset: String(failure.event_offset) }),
    processor,
    String(failure.event_offset),
    failure.parked
      ? createBadge(failure.auto_retry ? 'parked, retrying' : 'parked', 'bad')
      : createBadge('retrying', 'warning'),
    createElement('pre', '', failure.error),
    failure.parked ? createParkedActions(stream, processor, failure) : null,
  ]);
  return createPagedTable(
    ['Stream', 'Processor', 'Offset', 'State', 'Error', ''],
    rows,
    'attention',
    {},
    page.next_page_token,
  );
}

/**
 * @param {string[]} headings
 * @param {import("./dom.js").Child[][]} rows
 * @param {string} view
 * @param {Record<string, string>} filter
 * @param {string | null} nextToken
 */
function createPagedTable(headings, rows, view, filter, nextToken) {
  return [
    createTable(headings, rows, nextToken === null ? 'None.' : 'None so far.'),
    nextToken === null ? null : createLink('Next page', view, { ...filter, page: nextToken }),
  ];
}

/**
 * @param {URLSearchParams} parameters
 * @param {string[]} names
 */
function selectParameters(parameters, names) {
  return Object.fromEntries(names.map((name) => [name, parameters.get(name) ?? '']));
}
