// The backlog of the built-in provider, which makes no calls and cannot be paused.

import { formatDuration } from './chart.js';
import { createFields, createLink, createPanel, formatPartialCount } from './dom.js';

/** @import { ObligationCounts } from "./types.js" */

/**
 * Returns null while no sent event is open.
 * @param {ObligationCounts} counts
 */
export function createSentEventPanel({
  name,
  open_count,
  oldest_open_age_ms,
  fulfilled_count,
  failed_count,
  complete,
}) {
  if (!open_count) return null;
  return createPanel(
    name,
    createFields({
      'Events on their way to other streams': createLink(formatPartialCount(open_count, complete), 'obligations', {
        provider: name,
      }),
      'Oldest open': formatPartialCount(oldest_open_age_ms, complete, (ageMs) => formatDuration(ageMs / 1000)),
      Fulfilled: formatPartialCount(fulfilled_count, complete),
      Failed: formatPartialCount(failed_count, complete),
    }),
  );
}
