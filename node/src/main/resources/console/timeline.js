// A stream's records: one page of them, or its end as it grows.

import { createPath, getExactJson, InputError } from './api.js';
import {
  createElement,
  createFilterForm,
  createJson,
  createLink,
  createName,
  createPanel,
  createSentence,
  createTable,
  createTime,
  formatCount,
  scrollToEnd,
} from './dom.js';
import { catchInputError } from './filters.js';
import { createStateBadge } from './obligation.js';

/** @import { Obligation, RecordPage, StreamRecord } from "./types.js" */
/** @typedef {{startOffset: number, rows: (string | HTMLElement)[][]}} Range consecutive records */

const PAGE_SIZE = 50;
const MAX_FOLLOWED_COUNT = 1000;

/**
 * What the open page has read of the stream's end. A navigation replaces the object, which discards reads in flight.
 * @type {{range?: Range}}
 */
let followed = {};
addEventListener('hashchange', () => {
  followed = {};
});

/**
 * @param {string} name
 * @param {number} firstOffset the earlier records are trimmed
 * @param {number} length the stream's next offset
 * @param {URLSearchParams} parameters a page's `offset` and optionally its `end`, or neither to follow the stream
 */
export async function renderTimeline(name, firstOffset, length, parameters) {
  const offset = parameters.get('offset') ?? '';
  const records = await catchInputError(async () => {
    const range = await (offset ? readPage(name, firstOffset, length, parameters) : readEnd(name, firstOffset, length));
    return createRecordTable(name, firstOffset, length, range);
  });
  const controls = createElement(
    'div',
    'row',
    firstOffset < length ? createLink('Start', 'stream', { name, offset: String(firstOffset) }) : null,
    Object.assign(createLink('Follow the end', 'stream', { name, follow: 'end' }), { onclick: scrollToEnd }),
    createElement('div', 'end', createFilterForm('stream', { name }, { offset })),
  );
  return createPanel('Timeline', controls, ...records);
}

/**
 * @param {string} name
 * @param {number} firstOffset
 * @param {number} length
 * @param {Range} range
 */
function createRecordTable(name, firstOffset, length, { startOffset, rows }) {
  const endOffset = startOffset + rows.length;
  const earlier = { name, offset: String(Math.max(firstOffset, startOffset - PAGE_SIZE)), end: String(startOffset) };
  const position = `Offsets ${String(startOffset)} to ${String(endOffset - 1)} of ${formatCount(length - firstOffset)} records`;
  return [
    createElement(
      'div',
      'row',
      rows.length > 0 ? createElement('span', 'muted', position) : null,
      firstOffset > 0 ? createElement('span', 'muted', `Trimmed before offset ${String(firstOffset)}`) : null,
      startOffset > firstOffset ? createLink('Earlier', 'stream', earlier) : null,
      endOffset < length ? createLink('Later', 'stream', { name, offset: String(endOffset) }) : null,
    ),
    createTable(
      ['Offset', 'Committed', 'Type', 'Content'],
      rows.map((cells) => cells.map((cell) => (typeof cell === 'string' ? cell : cell.cloneNode(true)))),
      'No records.',
    ),
  ];
}

/**
 * @param {string} name
 * @param {number} firstOffset
 * @param {number} length
 * @param {URLSearchParams} parameters
 */
function readPage(name, firstOffset, length, parameters) {
  const text = parameters.get('offset') ?? '';
  const offset = Number(text);
  if (!/^ *\d+ *$/.test(text) || offset >= length) {
    throw new InputError(`offset: expected 0 to ${String(length - 1)}, actual "${text}"`);
  }
  const startOffset = Math.max(offset, firstOffset);
  return readRange(
    name,
    startOffset,
    Math.min(length, startOffset + PAGE_SIZE, Number(parameters.get('end') ?? length)),
  );
}

/**
 * Reads only the records that the page does not have yet.
 * @param {string} name
 * @param {number} firstOffset
 * @param {number} length
 */
async function readEnd(name, firstOffset, length) {
  const state = followed;
  const known =
    state.range &&
    state.range.startOffset + state.range.rows.length > firstOffset &&
    (await isRangeCurrent(name, state.range, length))
      ? state.range
      : { startOffset: Math.max(0, length - PAGE_SIZE), rows: [] };
  const startOffset = Math.max(known.startOffset, firstOffset, length - MAX_FOLLOWED_COUNT);
  const keptRows = known.rows.slice(startOffset - known.startOffset);
  const added = await readRange(name, startOffset + keptRows.length, length);
  state.range = { startOffset, rows: [...keptRows, ...added.rows] };
  return state.range;
}

/**
 * Reads the range's last record again, because a restore can remove it, and the stream can grow back.
 * @param {string} name
 * @param {Range} range
 * @param {number} length
 */
async function isRangeCurrent(name, { startOffset, rows }, length) {
  const endOffset = startOffset + rows.length;
  if (rows.length === 0 || endOffset > length) {
    return false;
  }
  const current = await readRange(name, endOffset - 1, endOffset);
  return formatRow(current.rows[0]) === formatRow(rows.at(-1));
}

/** @param {(string | HTMLElement)[]} cells */
function formatRow(cells = []) {
  return cells.map((cell) => (typeof cell === 'string' ? cell : cell.textContent)).join('\n');
}

/**
 * Takes several requests if the records are large, because a node also limits a page in bytes.
 * @param {string} name
 * @param {number} startOffset
 * @param {number} endOffset
 * @returns {Promise<Range>}
 */
async function readRange(name, startOffset, endOffset) {
  const rows = [];
  for (let offset = startOffset; offset < endOffset;) {
    const path = createPath(['streams', name, 'events'], { from: String(offset), limit: String(endOffset - offset) });
    const page = /** @type {RecordPage} */ (await getExactJson(path));
    rows.push(...page.records.map(createRecordRow));
    offset = page.next_offset < page.end_offset ? page.next_offset : endOffset;
  }
  return { startOffset, rows };
}

/** @param {StreamRecord} record */
function createRecordRow({ offset, committed_at, event }) {
  return [String(offset), createTime(committed_at), createName(event.type), createContent(event)];
}

/** @param {StreamRecord["event"]} event */
function createContent(event) {
  // Only the runtime can append this prefix, so only its records become links.
  if (!event.type.startsWith('surety.obligation.')) {
    const data = event.data_base64 === undefined ? createJson(event.data) : 'Binary data';
    // No client can append an event with this source.
    const sender = event.source === 'surety.stream' ? event.sourcestream : undefined;
    const origin =
      sender === undefined ? [] : [', sent by ', createLink(createName(sender), 'stream', { name: sender })];
    return createElement('div', '', createElement('div', 'muted small', createName(event.id), ...origin), data);
  }
  const data = /** @type {Obligation} */ (event.data);
  const label =
    event.type === 'surety.obligation.note' ? data.obligation_id : createSentence`${data.provider} → ${data.target}`;
  const link = createLink(label, 'obligation', { id: data.obligation_id });
  return event.type === 'surety.obligation.recorded'
    ? createElement('div', '', link, createJson(data.payload))
    : createElement('div', 'row', link, createStateBadge(data));
}
