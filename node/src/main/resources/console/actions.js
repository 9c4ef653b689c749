// An operator's actions. Each is confirmed in a dialog that says what it does.

import { createPath, postJson } from './api.js';
import { createButton, createElement, formatError } from './dom.js';

/** @import { Obligation, Provider } from "./types.js" */

/** Dispatched on the window after an action has changed the cluster. */
export const CHANGE_EVENT = 'surety-change';

/** @type {Record<string, object>} */
const FINDINGS = {
  'Fulfilled: the provider observed the effect': { outcome: 'fulfilled' },
  'Expired: it never did, and never will': { outcome: 'expired' },
  'Failed: the provider declined it': { outcome: 'failed', reason: 'declined' },
  'Unknown: release the lane without an answer': { outcome: 'failed', reason: 'outcome_unknown' },
};

/** @param {Obligation} obligation */
export function createObligationActions(obligation) {
  /** @param {string} action */
  const toPath = (action) => ['obligations', obligation.obligation_id, action];
  const open = obligation.outcome === null;
  const unresolved = obligation.reason === 'outcome_unknown' && obligation.notes.length === 0;
  const findings = [obligation, ...obligation.notes];
  const unknown = findings.every((item) => item.reason === 'outcome_unknown');
  const tookEffect = findings.some((item) => item.outcome === 'fulfilled');
  const buttons = [];
  if (obligation.in_doubt || obligation.accepted || (unresolved && !obligation.resubmitted_as)) {
    const detail = `Look up the key ${obligation.idempotency_key} at the provider, and record what you found.`;
    buttons.push(createAction('Resolve', detail, toPath('resolve'), { findings: FINDINGS }));
  }
  if (open && obligation.withdrawn === null) {
    buttons.push(createAction('Cancel obligation', 'It expires unless it has already taken effect.', toPath('cancel')));
  }
  if (!open && !tookEffect && !obligation.resubmitted_as) {
    const risk = unknown ? ' The first request may have taken effect, so this can duplicate it.' : '';
    buttons.push(createAction('Resubmit', `It is recorded again under a new key.${risk}`, toPath('resubmit')));
  }
  return buttons;
}

/**
 * @param {string} stream
 * @param {string} processor
 * @param {number} offset
 */
export function createParkedActions(stream, processor, offset) {
  const path = ['streams', stream, 'processors', processor];
  const options = { body: { event_offset: offset } };
  const subject = `the event at offset ${String(offset)} of ${stream}`;
  return createElement(
    'div',
    'row',
    createAction('Retry', `${processor} runs ${subject} again.`, [...path, 'retry'], options),
    createAction('Skip', `${processor} never processes ${subject}.`, [...path, 'skip'], options),
  );
}

/** @param {Provider} provider */
export function createPauseAction({ name, paused }) {
  const options = { recorded: false };
  return paused
    ? createAction('Resume', `Calls to ${name} start again, within its limits.`, ['providers', name, 'resume'], options)
    : createAction(
        'Pause',
        `Calls to ${name} stop. Its obligations stay open, and can expire.`,
        ['providers', name, 'pause'],
        options,
      );
}

/**
 * @typedef {object} ActionOptions
 * @property {object} [body]
 * @property {Record<string, object>} [findings] the operator picks one, which joins the body
 * @property {boolean} [recorded] whether the stream records the action with a comment
 */

/**
 * @param {string} label
 * @param {string} detail
 * @param {string[]} segments
 * @param {ActionOptions} options
 */
function createAction(label, detail, segments, options = {}) {
  const button = createButton(label, () => {
    openDialog(label, detail, segments, options);
  });
  button.title = detail;
  return button;
}

/**
 * @param {string} label
 * @param {string} detail
 * @param {string[]} segments
 * @param {ActionOptions} options
 */
function openDialog(label, detail, segments, { body = {}, findings, recorded = true }) {
  const comment = createElement('input');
  const choices = ['', ...Object.keys(findings ?? {})].map((text) => new Option(text, text));
  const finding = Object.assign(createElement('select', '', ...choices), { required: true });
  const error = createElement('p', 'bad');
  const submit = createElement('button', 'primary', 'Confirm');
  const dismiss = createButton('Close', () => {
    dialog.close();
  });
  const form = createElement(
    'form',
    '',
    createElement('h2', '', label),
    createElement('p', '', detail),
    findings ? createElement('label', '', 'Finding', finding) : null,
    recorded ? createElement('label', '', 'Comment, recorded in the stream', comment) : null,
    error,
    createElement('div', 'row', submit, dismiss),
  );
  const dialog = createElement('dialog', '', form);
  form.onsubmit = async (event) => {
    event.preventDefault();
    submit.disabled = true;
    try {
      await postJson(createPath(segments), { ...body, ...findings?.[finding.value], comment: comment.value });
      dialog.close();
      dispatchEvent(new Event(CHANGE_EVENT));
    } catch (failure) {
      error.textContent = formatError(failure);
      submit.disabled = false;
    }
  };
  dialog.onclose = () => {
    dialog.remove();
  };
  document.body.append(dialog);
  dialog.showModal();
}
