// One obligation, from its source event through attempts and evidence to its outcome.

import { createObligationActions } from './actions.js';
import { createPath, getExactJson, isGone, SENT_EVENT_PROVIDER } from './api.js';
import {
  createBadge,
  createElement,
  createFields,
  createJson,
  createLink,
  createName,
  createPanel,
  createSentence,
  createTime,
  formatName,
} from './dom.js';

/** @import { Child } from "./dom.js" */
/** @import { Obligation, Outcome, RecordPage, StreamRecord } from "./types.js" */
/** @typedef {{time: string, title: Child, detail: Child}} Step */

/** @param {URLSearchParams} parameters */
export async function renderObligation(parameters) {
  const path = createPath(['obligations', parameters.get('id') ?? '']);
  const obligation = /** @type {Obligation} */ (await getExactJson(path));
  const sourceRecords = await readSourceRecords(obligation);
  const steps = listSteps(obligation, sourceRecords).map(({ time, title, detail }) =>
    createElement('li', '', createElement('div', 'row', createTime(time), createElement('strong', '', title)), detail),
  );
  return [
    createElement('h1', '', `Obligation ${obligation.obligation_id}`),
    createElement(
      'section',
      'panel',
      createElement(
        'div',
        'row',
        createObligationState(obligation),
        obligation.waiting_detail,
        createElement('div', 'row end', ...createObligationActions(obligation)),
      ),
      createSummary(obligation),
    ),
    createPanel(
      'History',
      sourceRecords.length === 0 ? createElement('p', 'muted', 'Its source event is trimmed.') : null,
      createElement('ol', 'story', ...steps),
    ),
  ];
}

/**
 * Returns the source event's record, or none if it is trimmed.
 * @param {Obligation} obligation
 */
async function readSourceRecords({ stream, source_offset }) {
  const path = createPath(['streams', stream, 'events'], { from: String(source_offset), limit: '1' });
  try {
    return /** @type {RecordPage} */ (await getExactJson(path)).records;
  } catch (error) {
    if (isGone(error)) return [];
    throw error;
  }
}

/**
 * Shows a later finding first, and then the recorded outcome.
 * @param {Obligation} obligation
 */
export function createObligationState(obligation) {
  const { finding, outcome, reason, cause } = obligation;
  if (!finding) {
    return createStateBadge(obligation);
  }
  const source = finding.operator === undefined ? 'proved by the provider' : `found by ${finding.operator}`;
  const detail = ` ${source}; recorded as ${formatName(reason ?? cause ?? outcome ?? '')}`;
  return createElement('span', '', createStateBadge(finding), createElement('span', 'muted small', detail));
}

/** @param {Outcome & {in_doubt?: boolean}} state */
export function createStateBadge({ outcome, reason, cause, late, in_doubt, operator }) {
  if (outcome === null) {
    return in_doubt ? createBadge('in doubt', 'warning') : createBadge('open', 'muted');
  }
  if (outcome === 'expired' && operator) {
    return createBadge('expired, by an operator', 'warning');
  }
  const detail = reason ?? cause ?? (late ? 'late' : null);
  const severity = /** @type {const} */ ({ fulfilled: 'good', expired: 'warning', failed: 'bad' })[outcome];
  return createBadge(detail === null ? outcome : `${outcome}: ${formatName(detail)}`, severity);
}

/** @param {Obligation} obligation */
function createSummary(obligation) {
  /** @param {string | null} id */
  const linkObligation = (id) => (id === null ? null : createLink(id, 'obligation', { id }));
  return createFields({
    Stream: createLink(createName(obligation.stream), 'stream', {
      name: obligation.stream,
      offset: String(obligation.source_offset),
    }),
    Provider: obligation.provider,
    Account: obligation.account === null ? null : createName(obligation.account),
    Target:
      obligation.provider === SENT_EVENT_PROVIDER
        ? createLink(createName(obligation.target), 'stream', { name: obligation.target })
        : createName(obligation.target),
    Operation: obligation.operation ? createName(obligation.operation) : null,
    'Idempotency key': obligation.idempotency_key,
    Attempts: String(obligation.attempt_count),
    Expires: obligation.expires_at === null ? 'never' : createTime(obligation.expires_at),
    Withdrawn: obligation.withdrawn,
    'Blocked by': linkObligation(obligation.blocked_by),
    'Resubmitted from': linkObligation(obligation.resubmitted_from),
    'Resubmitted as': linkObligation(obligation.resubmitted_as),
  });
}

/**
 * @param {Obligation} obligation
 * @param {StreamRecord[]} sourceRecords
 * @returns {Step[]}
 */
function listSteps(obligation, sourceRecords) {
  const laterSteps = [
    ...obligation.attempts.map((attempt) => ({
      time: attempt.started_at,
      title: `Attempt ${String(attempt.number)} from ${attempt.node}`,
      detail: attempt.open && obligation.outcome === null ? 'Its request may have taken effect.' : null,
    })),
    ...obligation.evidence.map((evidence) => ({
      time: evidence.time,
      title: `Evidence from ${evidence.attempt === null ? evidence.call : `attempt ${String(evidence.attempt)}`}: ${formatName(evidence.kind)}`,
      detail: evidence.message,
    })),
    ...obligation.decisions.map(({ time, action, operator, comment }) => ({
      time,
      title: `Decision by ${operator}: ${action}`,
      detail: comment,
    })),
    ...(obligation.settled_at === null ? [] : [createOutcomeStep('Outcome', obligation.settled_at, obligation)]),
    ...obligation.notes.map((note) => createOutcomeStep('Later finding', note.time, note)),
  ].sort((first, second) => Date.parse(first.time) - Date.parse(second.time));
  return [
    ...sourceRecords.map(({ committed_at, offset, event }) => ({
      time: committed_at,
      title: createSentence`Event ${event.type} at offset ${String(offset)}`,
      detail: createJson(event.data),
    })),
    {
      time: obligation.recorded_at,
      title: `Recorded by ${obligation.processor}`,
      detail: createJson(obligation.payload, 2),
    },
    ...laterSteps,
  ];
}

/**
 * @param {string} label
 * @param {string} time
 * @param {Outcome} outcome
 */
function createOutcomeStep(label, time, outcome) {
  const author = outcome.operator === undefined ? '' : `, decided by ${outcome.operator}`;
  const result = outcome.abridged_result ?? outcome.result;
  const notice = outcome.abridged_result
    ? createElement('p', '', 'The result was too large or unreadable. Only these fields of it are stored:')
    : null;
  const code = outcome.code === undefined ? null : createElement('p', '', `Code: ${outcome.code}`);
  return {
    time,
    title: createElement('span', '', `${label}${author} `, createStateBadge(outcome)),
    detail: createElement('div', '', outcome.message ?? null, code, notice, createJson(result ?? undefined, 2)),
  };
}
