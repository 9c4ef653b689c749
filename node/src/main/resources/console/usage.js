// The streams that use the most.

import { createPath, getJson } from './api.js';
import { createElement, createFilterForm, createLink, createName, createTable, formatCount } from './dom.js';
import { catchInputError, validateFilter } from './filters.js';

/** @import { Child } from "./dom.js" */
/** @import { Usage, UsageRates } from "./types.js" */

const ROW_COUNT = '25';

/** @type {[string, string, (rates: UsageRates) => number][]} */
const FIGURES = [
  ['events', 'Events/s', (rates) => rates.events_per_second],
  ['bytes', 'Bytes/s', (rates) => rates.bytes_per_second],
  ['processing', 'Processing ms/s', (rates) => 1000 * rates.processing_seconds_per_second],
  ['calls', 'Calls/s', (rates) => rates.calls_per_second],
];

/** @param {URLSearchParams} parameters */
export async function renderUsage(parameters) {
  const by = parameters.get('by') ?? 'events';
  const prefix = parameters.get('prefix') ?? '';
  const orders = FIGURES.map(([name]) =>
    name === by ? createElement('strong', '', name) : createLink(name, 'usage', { by: name, prefix }),
  );
  return [
    createElement('h1', '', 'Heaviest streams'),
    createElement(
      'section',
      'panel',
      createElement('div', 'row', createElement('span', 'muted', 'In the last 30 to 60 s, by'), ...orders),
      createFilterForm('usage', { by }, { prefix }),
      ...(await catchInputError(() => renderRanking(by, prefix))),
    ),
  ];
}

/**
 * @param {string} by
 * @param {string} prefix
 */
async function renderRanking(by, prefix) {
  const usage = /** @type {Usage} */ (await getJson(createPath(['usage'], { by, prefix, limit: ROW_COUNT })));
  if (usage.streams.length === 0 && usage.complete) {
    await validateFilter({ prefix });
  }
  /** @param {UsageRates} rates */
  const formatRates = (rates) => FIGURES.map(([, , getRate]) => formatRate(getRate(rates)));
  /** @type {Child[][]} */
  const rows = usage.streams.map((item) => [
    createLink(createName(item.stream), 'stream', { name: item.stream }),
    ...formatRates(item),
  ]);
  if (usage.total && rows.length > 0) {
    rows.push([createElement('span', 'muted', 'All streams'), ...formatRates(usage.total)]);
  }
  return [
    usage.complete ? null : createElement('p', 'warning', 'The list is incomplete: a partition did not report.'),
    createTable(
      ['Stream', ...FIGURES.map(([, heading]) => heading)],
      rows,
      usage.complete ? 'No stream was active.' : 'Unknown.',
    ),
  ];
}

/** @param {number} rate */
function formatRate(rate) {
  return rate > 0 && rate < 0.1 ? '< 0.1' : formatCount(rate);
}
