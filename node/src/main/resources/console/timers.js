// One stream's timers.

import { ApiError, createPath, getExactJson } from './api.js';
import { createBadge, createElement, createJson, createName, createPanel, createTable, formatCount } from './dom.js';

/** @import { Stream, TimerPage } from "./types.js" */

const ROW_COUNT = 20;

/** A node lists timers by name, so the first that are due can be anywhere. */
const PAGE_SIZE = '1000';

/**
 * @param {string} name
 * @param {Stream} stream
 */
export async function renderTimers(name, stream) {
  const discardedCount = (stream.discarded_timer_count ?? 0) + (stream.overdue_timer_count ?? 0);
  /** @type {TimerPage} */
  let page;
  try {
    page = /** @type {TimerPage} */ (await getExactJson(createPath(['streams', name, 'timers'], { limit: PAGE_SIZE })));
  } catch (error) {
    // An upgrade is unfinished.
    if (error instanceof ApiError && [404, 409].includes(error.status)) {
      return createPanel('Timers', createElement('p', 'muted', error.message));
    }
    throw error;
  }
  const timers = page.timers.toSorted((first, second) => Date.parse(first.due_at) - Date.parse(second.due_at));
  const notice = `The first that are due among ${formatCount(timers.length)}. "surety timers list" shows all of them.`;
  const rows = timers
    .slice(0, ROW_COUNT)
    .map((timer) => [
      createName(timer.name),
      timer.processor,
      timer.due_at.replace('T', ' '),
      timer.unconfirmed ? createBadge('unconfirmed', 'warning') : null,
      createJson(timer.data ?? undefined),
    ]);
  return createPanel(
    'Timers',
    createTable(['Name', 'Processor', 'Due', '', 'Data'], rows, 'No timer is pending.'),
    page.next_page_token === null && timers.length <= ROW_COUNT ? null : createElement('p', 'muted', notice),
    discardedCount === 0
      ? null
      : createElement(
          'p',
          '',
          createBadge(`${formatCount(discardedCount)} not set by an import`, 'warning'),
          ' "surety timers list --discarded" shows them.',
        ),
  );
}
