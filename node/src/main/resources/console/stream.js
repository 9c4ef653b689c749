// One stream: its processors and its timeline.

import { createParkedActions } from './actions.js';
import { createPath, getExactJson } from './api.js';
import {
  createBadge,
  createElement,
  createJson,
  createLink,
  createPanel,
  createTable,
  createTime,
  formatCount,
} from './dom.js';
import { createStateBadge } from './obligation.js';

/** @import { Obligation, RecordPage, Stream, StreamRecord } from "./types.js" */

const PAGE_SIZE = 50;

/** @param {URLSearchParams} parameters */
export async function renderStream(parameters) {
  const name = parameters.get('name') ?? '';
  const query = { from: parameters.get('from') ?? String(-PAGE_SIZE), limit: String(PAGE_SIZE) };
  const [stream, page] = /** @type {[Stream, RecordPage]} */ (
    await Promise.all([
      getExactJson(createPath(['streams', name])),
      getExactJson(createPath(['streams', name, 'events'], query)),
    ])
  );
  const counts = `Records: ${formatCount(stream.next_offset)} · open obligations: ${formatCount(stream.open_obligation_count)}`;
  return [
    createElement('h1', '', `Stream ${name}`),
    createPanel(
      'Timeline',
      createElement('div', 'row', createElement('span', 'muted', counts), ...createPageLinks(name, page)),
      createTable(['Offset', 'Committed', 'Type', 'Content'], page.records.map(createRecordRow), 'No records.'),
    ),
    createProcessorPanel(name, stream),
  ];
}

/**
 * @param {string} name
 * @param {RecordPage} page
 */
function createPageLinks(name, { records, next_offset, end_offset }) {
  const firstOffset = next_offset - records.length;
  return [
    firstOffset > 0
      ? createLink('Earlier', 'stream', { name, from: String(Math.max(0, firstOffset - PAGE_SIZE)) })
      : null,
    next_offset < end_offset ? createLink('Later', 'stream', { name, from: String(next_offset) }) : null,
    createLink('Follow the end', 'stream', { name }),
  ];
}

/** @param {StreamRecord} record */
function createRecordRow({ offset, committed_at, event }) {
  return [String(offset), createTime(committed_at), event.type, createContent(event)];
}

/** @param {StreamRecord["event"]} event */
function createContent(event) {
  // Only the runtime can append this prefix, so only its records become links.
  if (!event.type.startsWith('surety.obligation.')) {
    const data = event.data_base64 === undefined ? createJson(event.data) : 'Binary data';
    return createElement('div', '', createElement('div', 'muted small', event.id), data);
  }
  const data = /** @type {Obligation} */ (event.data);
  const label = event.type === 'surety.obligation.note' ? data.obligation_id : `${data.provider} → ${data.target}`;
  const link = createLink(label, 'obligation', { id: data.obligation_id });
  return event.type === 'surety.obligation.recorded'
    ? createElement('div', '', link, createJson(data.payload))
    : createElement('div', 'row', link, createStateBadge(data));
}

/**
 * @param {string} name
 * @param {Stream} stream
 */
function createProcessorPanel(name, stream) {
  const rows = stream.processors.map(({ id, cursor, lag, failure }) => [
    id,
    formatCount(cursor),
    lag > 0
      ? createBadge(`${formatCount(lag)} behind`, failure?.parked ? 'bad' : 'warning')
      : createBadge('up to date', 'good'),
    failure && createElement('pre', '', failure.error),
    failure?.parked ? createParkedActions(name, id, failure.event_offset) : null,
  ]);
  return createPanel(
    'Processors',
    createTable(['Processor', 'Cursor', 'State', 'Error', ''], rows, 'No processor follows this stream.'),
  );
}
