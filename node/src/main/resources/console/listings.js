// Lists of streams, obligations and outcomes, and of what needs an operator.

import { createParkedActions } from './actions.js';
import { createPath, getExactJson, InputError, isGone } from './api.js';
import {
  createBadge,
  createElement,
  createFilterForm,
  createLink,
  createName,
  createPanel,
  createSentence,
  createTable,
  createTime,
  formatCount,
  formatName,
} from './dom.js';
import { catchInputError, validateFilter } from './filters.js';
import { createObligationState } from './obligation.js';

/** @import { Child } from "./dom.js" */
/** @import { AccountPage, FailurePage, Obligation, ObligationPage, OutcomePage, StreamPage } from "./types.js" */

const PAGE_SIZE = '50';
const OBLIGATION_HEADINGS = ['Obligation', 'Stream', 'Provider', 'Target', 'State'];
const STATES = ['open', 'in_doubt', 'outcome_unknown', 'withheld', 'denied'];

/** @param {URLSearchParams} parameters */
export function renderObligations(parameters) {
  const state = parameters.get('state') ?? 'open';
  const filter = selectParameters(parameters, ['provider', 'stream']);
  const tabs = STATES.map((name) =>
    name === state
      ? createElement('strong', '', formatName(name))
      : createLink(formatName(name), 'obligations', { ...filter, state: name }),
  );
  const form = createElement('div', 'end', createFilterForm('obligations', { state }, filter));
  return renderListing('Obligations', createElement('div', 'row', ...tabs, form), () =>
    renderObligationPage({ ...filter, state }, parameters.get('page') ?? ''),
  );
}

/** @param {URLSearchParams} parameters */
export function renderStreams(parameters) {
  const filter = selectParameters(parameters, ['prefix']);
  return renderListing('Streams', createFilterForm('streams', {}, filter), () =>
    renderStreamPage(filter, parameters.get('page') ?? ''),
  );
}

/** @param {URLSearchParams} parameters */
export function renderAccounts(parameters) {
  const provider = parameters.get('provider') ?? '';
  const filter = selectParameters(parameters, ['prefix']);
  return renderListing(
    createSentence`Accounts of ${provider}`,
    createFilterForm('accounts', { provider }, filter),
    () => renderAccountPage(provider, filter, parameters.get('page') ?? ''),
  );
}

/** @param {URLSearchParams} parameters */
export async function renderOutcomes(parameters) {
  const filter = {
    ...selectParameters(parameters, ['outcome', 'reason', 'provider', 'processor', 'prefix']),
    since: parameters.get('since') ?? new Date().toISOString().slice(0, 10),
  };
  const isAutomatic = !parameters.has('since') || parameters.has('automatic');
  let results = renderOutcomePage(filter, parameters.get('page') ?? '', isAutomatic);
  // The default start is the console's own, so a trim after it is no error of the user.
  if ((await results.then(() => false, isGone)) && isAutomatic) {
    filter.since = '';
    results = renderOutcomePage(filter, '', false);
  }
  return renderListing('Outcomes', createFilterForm('outcomes', {}, filter), () => results);
}

/**
 * @param {Child} title
 * @param {HTMLElement} form
 * @param {() => Promise<Child[]>} renderResults
 */
async function renderListing(title, form, renderResults) {
  const results = await catchInputError(renderResults);
  return [createElement('h1', '', title), createElement('section', 'panel', form, ...results)];
}

/**
 * @param {Record<string, string>} filter
 * @param {string} pageToken
 */
async function renderStreamPage(filter, pageToken) {
  const path = createPath(['streams'], { ...filter, limit: PAGE_SIZE, page_token: pageToken });
  const page = /** @type {StreamPage} */ (await getExactJson(path));
  if (page.streams.length === 0) {
    await validateFilter(filter);
  }
  const rows = page.streams.map(({ stream, record_count, open_obligation_count }) => [
    createLink(createName(stream), 'stream', { name: stream }),
    formatCount(record_count),
    formatCount(open_obligation_count),
  ]);
  return createPagedTable(['Stream', 'Records', 'Open obligations'], rows, 'streams', filter, page.next_page_token);
}

/**
 * @param {string} provider
 * @param {Record<string, string>} filter
 * @param {string} pageToken
 */
async function renderAccountPage(provider, filter, pageToken) {
  const query = { ...filter, limit: PAGE_SIZE, page_token: pageToken };
  const page = /** @type {AccountPage} */ (await getExactJson(createPath(['providers', provider, 'accounts'], query)));
  if (page.accounts.length === 0 && filter.prefix && pageToken === '') {
    throw new InputError(`prefix: no account starts with "${filter.prefix}"`);
  }
  const rows = page.accounts.map(({ name, paused, limit }) => [
    createName(name),
    limit.rate ?? 'unlimited',
    limit.concurrency === null ? 'unlimited' : formatCount(limit.concurrency),
    paused ? createBadge('paused', 'warning') : createBadge('active', 'good'),
  ]);
  const headings = ['Account', 'Rate limit', 'Concurrency', 'State'];
  return createPagedTable(headings, rows, 'accounts', { ...filter, provider }, page.next_page_token);
}

/**
 * @param {Record<string, string>} filter
 * @param {string} cursor
 * @param {boolean} isAutomatic whether the console has chosen `since`
 */
async function renderOutcomePage(filter, cursor, isAutomatic) {
  const path = createPath(['outcomes'], { ...filter, limit: PAGE_SIZE, cursor });
  const page = /** @type {OutcomePage} */ (await getExactJson(path));
  if (page.outcomes.length === 0) {
    await validateFilter(filter);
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
  return createPagedTable(
    [...OBLIGATION_HEADINGS, 'Settled', 'Message'],
    rows,
    'outcomes',
    isAutomatic ? { ...filter, automatic: 'true' } : filter,
    page.caught_up ? null : page.cursor,
  );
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
      createElement(
        'p',
        'muted',
        'A parked processor stays at its event. Unless it is retrying, it waits for an operator or a new build.',
      ),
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
    await validateFilter(filter);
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
 * @param {Child[][]} rows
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
