// One stream: its processors, its unsettled work and its timeline.

import { closeDialog, createParkedActions } from './actions.js';
import { createPath, getExactJson, isGone } from './api.js';
import {
  createBadge,
  createElement,
  createLink,
  createPanel,
  createSentence,
  createTable,
  formatCount,
  formatError,
  formatName,
} from './dom.js';
import { renderObligationPage } from './listings.js';
import { renderTimeline } from './timeline.js';
import { renderTimers } from './timers.js';

/** @import { Stream } from "./types.js" */

const OPEN_PAGE_SIZE = '5';

/** @param {URLSearchParams} parameters */
export async function renderStream(parameters) {
  const name = parameters.get('name') ?? '';
  /** @type {Stream} */
  let stream;
  try {
    stream = /** @type {Stream} */ (await getExactJson(createPath(['streams', name])));
  } catch (error) {
    if (!isGone(error)) {
      throw error;
    }
    closeDialog();
    return [
      createElement('h1', '', createSentence`Stream ${name} was erased`),
      Object.assign(createElement('p', 'panel', formatError(error)), { role: 'alert' }),
    ];
  }
  if (stream.next_offset === 0) {
    return [
      createElement('h1', '', createSentence`No stream is named "${name}"`),
      createElement(
        'p',
        'panel',
        'A stream exists from its first event on. ',
        createLink('List the streams that start with this text', 'streams', { prefix: name }),
      ),
    ];
  }
  const [open, timers, timeline] = await Promise.all([
    renderObligationPage({ state: 'open', stream: name }, '', OPEN_PAGE_SIZE),
    renderTimers(name, stream),
    renderTimeline(name, stream.first_offset, stream.next_offset, parameters),
  ]);
  const unknown = createLink('Unknown outcomes', 'obligations', { state: 'outcome_unknown', stream: name });
  return [
    createElement('h1', '', createSentence`Stream ${name}`),
    stream.trim_blocker
      ? createElement('p', 'panel', `History is kept beyond the retention for: ${formatName(stream.trim_blocker)}`)
      : null,
    createProcessorPanel(name, stream),
    createPanel(
      'Open obligations',
      createElement('div', 'row muted', `Count: ${formatCount(stream.open_obligation_count)}`, unknown),
      ...open,
    ),
    timers,
    timeline,
  ];
}

/**
 * @param {string} name
 * @param {Stream} stream
 */
function createProcessorPanel(name, stream) {
  const rows = stream.processors.map(({ id, cursor, lag, waiting_reason, waiting_detail, failure }) => [
    id,
    formatCount(cursor),
    lag > 0
      ? createElement(
          'div',
          '',
          createBadge(
            `${formatCount(lag)} behind${waiting_reason ? `: ${formatName(waiting_reason)}` : ''}`,
            failure?.parked || waiting_reason === 'no_worker' ? 'bad' : 'warning',
          ),
          createElement(
            'div',
            'muted small',
            waiting_detail,
            waiting_reason === 'parked' && failure?.auto_retry ? ' It is retried automatically.' : null,
          ),
        )
      : createBadge('up to date', 'good'),
    failure &&
      createElement(
        'div',
        '',
        createLink(`Event at offset ${String(failure.event_offset)}`, 'stream', {
          name,
          offset: String(failure.event_offset),
        }),
        createElement('pre', '', failure.error),
      ),
    failure?.parked ? createParkedActions(name, id, failure) : null,
  ]);
  return createPanel(
    'Processors',
    createTable(['Processor', 'Cursor', 'State', 'Error', ''], rows, 'No processor follows this stream.'),
  );
}
