// An operator's actions. Each is confirmed in a dialog that says what it does.

import { AmbiguousError, createPath, postJson, SENT_EVENT_PROVIDER } from './api.js';
import { createButton, createElement, createSentence, formatError, setKey } from './dom.js';
import { hasAdminScope } from './token.js';

/** @import { Failure, Obligation, Provider } from "./types.js" */

/** Dispatched on the window after an action has changed the cluster. */
export const CHANGE_EVENT = 'surety-change';

const PENDING_TEXT = 'Waiting for the cluster. Closing this dialog does not cancel the action.';

/** @type {Record<string, object>} */
const FINDINGS = {
  'Fulfilled: the provider observed the effect': { outcome: 'fulfilled' },
  'Expired: it never did, and never will': { outcome: 'expired' },
  'Failed: the provider declined it': { outcome: 'failed', reason: 'declined' },
};

/** @type {Record<string, object>} */
const OPEN_FINDINGS = {
  ...FINDINGS,
  'Unknown: release the lane without an answer': { outcome: 'failed', reason: 'outcome_unknown' },
};

/** The reasons for which a retry rebuilds the state. */
const REBUILD_REASONS = ['higher_state_version', 'unfinished_rebuild', 'state_rebuilt'];

/** @param {Obligation} obligation */
export function createObligationActions(obligation) {
  const { obligation_id, stream, provider, target } = obligation;
  const createSubject = () =>
    createSentence`Obligation ${obligation_id}: ${provider} → ${target}, in stream ${stream}. `;
  /**
   * @param {string} label
   * @param {string} action
   * @param {string} detail
   * @param {ActionOptions} [options]
   */
  const createDecision = (label, action, detail, options) =>
    createAction(
      label,
      createElement('span', '', createSubject(), detail),
      ['obligations', obligation_id, action],
      options,
    );
  const open = obligation.outcome === null;
  const findings = [obligation, ...obligation.notes];
  const unknown = findings.every((item) => item.reason === 'outcome_unknown');
  // The provider's proof overrides an operator's finding.
  const proof = findings.findLast((item) => item.operator === undefined && item.reason !== 'outcome_unknown');
  const tookEffect = (proof ? [proof] : findings).some((item) => item.outcome === 'fulfilled');
  const buttons = [];
  if (obligation.in_doubt || obligation.accepted || obligation.accepts_finding) {
    const scope = obligation.withheld || obligation.requires_denial ? ', and its work under any other key,' : '';
    const detail = `Look up the key ${obligation.idempotency_key}${scope} at the provider, and record what you found.`;
    buttons.push(createDecision('Resolve', 'resolve', detail, { findings: open ? OPEN_FINDINGS : FINDINGS }));
  }
  if (obligation.needs_attention) {
    const isDenied = obligation.withheld && !obligation.requires_denial && !tookEffect;
    const result = isDenied
      ? 'Processors are told that it had no effect.'
      : 'No finding is recorded, and no processor is told.';
    const detail = `It leaves the list of what needs attention. ${result}`;
    buttons.push(createDecision('Dismiss', 'dismiss', detail));
  }
  if (open && obligation.withdrawn === null && provider !== SENT_EVENT_PROVIDER) {
    buttons.push(createDecision('Cancel obligation', 'cancel', 'It expires unless it has already taken effect.'));
  }
  if (
    !open &&
    !tookEffect &&
    !obligation.resubmitted_as &&
    !obligation.replaced_by_rerun &&
    !obligation.requires_denial
  ) {
    const risk = unknown ? ' The first request may have taken effect, so this can duplicate it.' : '';
    const key = obligation.withheld ? 'the same key' : 'a new key';
    buttons.push(createDecision('Resubmit', 'resubmit', `It is recorded again under ${key}.${risk}`));
  }
  return buttons;
}

export function closeDialog() {
  document.querySelector('dialog')?.close();
}

/**
 * @param {string} stream
 * @param {string} processor
 * @param {Failure} failure
 */
export function createParkedActions(stream, processor, { event_offset, failure_id, reason }) {
  const path = ['streams', stream, 'processors', processor];
  const options = { body: { event_offset, failure_id } };
  const index = String(event_offset);
  const retry = [...path, 'retry'];
  const skip = [...path, 'skip'];
  const actions = [];
  if (REBUILD_REASONS.includes(reason)) {
    const detail = createSentence`${processor} discards its state in ${stream}, and rebuilds it from the events.`;
    actions.push(createAction('Rebuild', detail, retry, options));
  } else if (reason === 'history_trimmed') {
    const detail = createSentence`${processor} builds its state in ${stream} from the remaining records only. Any earlier state is discarded.`;
    actions.push(createAction('Use remaining history', detail, skip, options));
  } else if (reason !== 'lower_state_version') {
    const retried = createSentence`${processor} runs the event at offset ${index} of ${stream} again.`;
    const skipped = createSentence`${processor} never processes the event at offset ${index} of ${stream}.`;
    actions.push(createAction('Retry', retried, retry, options), createAction('Skip', skipped, skip, options));
  }
  if (reason === 'state_rebuilt') {
    const detail = createSentence`${processor} continues the rebuilt state in ${stream}. No event is skipped.`;
    actions.push(createAction('Keep state', detail, skip, options));
  }
  return createElement('div', 'row', ...actions);
}

/** @param {Provider} provider */
export function createPauseAction({ name, paused }) {
  const options = { recorded: false };
  return paused
    ? createAction(
        'Resume',
        createSentence`Calls to ${name} start again, within its limits.`,
        ['providers', name, 'resume'],
        options,
      )
    : createAction(
        'Pause',
        createSentence`Calls to ${name} stop. Its obligations stay open, and can expire.`,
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
 * Returns null for a token that may not take actions.
 * @param {string} label
 * @param {HTMLElement} detail
 * @param {string[]} segments
 * @param {ActionOptions} options
 */
function createAction(label, detail, segments, options = {}) {
  if (!hasAdminScope()) return null;
  const button = createButton(label, () => {
    openDialog(label, detail, segments, options);
  });
  button.title = detail.textContent ?? '';
  return setKey(button, button.title);
}

/**
 * @param {string} label
 * @param {HTMLElement} detail
 * @param {string[]} segments
 * @param {ActionOptions} options
 */
function openDialog(label, detail, segments, { body = {}, findings, recorded = true }) {
  const comment = createElement('input');
  const choices = ['', ...Object.keys(findings ?? {})].map((text) => new Option(text, text));
  const finding = Object.assign(createElement('select', '', ...choices), { required: true });
  const status = Object.assign(createElement('p'), { role: 'status' });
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
    status,
    createElement('div', 'row', submit, dismiss),
  );
  const dialog = createElement('dialog', '', form);
  form.onsubmit = async (event) => {
    event.preventDefault();
    submit.disabled = true;
    submit.textContent = 'Sending…';
    status.replaceChildren(createElement('span', 'warning', PENDING_TEXT));
    const banner = showActionBanner(label, detail);
    try {
      await postJson(createPath(segments), { ...body, ...findings?.[finding.value], comment: comment.value });
      if (dialog.open) {
        banner.remove();
      } else {
        banner.firstChild?.replaceWith(createElement('strong', 'good', `${label} has taken effect. `));
        banner.append(
          ' ',
          createButton('OK', () => {
            banner.remove();
          }),
        );
      }
      dialog.close();
      dispatchEvent(new Event(CHANGE_EVENT));
    } catch (failure) {
      banner.remove();
      status.replaceChildren(createElement('span', 'bad', formatError(failure)));
      submit.textContent = 'Confirm';
      submit.disabled = failure instanceof AmbiguousError;
      if (!dialog.open) {
        showDialog(dialog);
      }
    }
  };
  dialog.onclose = () => {
    // The event is queued, so a failure may have opened the dialog again.
    if (!dialog.open) {
      dialog.remove();
    }
  };
  showDialog(dialog);
}

/**
 * Keeps an action in view after its dialog is closed, or the page has changed.
 * @param {string} label
 * @param {HTMLElement} detail
 */
function showActionBanner(label, detail) {
  const state = createElement('strong', 'warning', `${label} is waiting for the cluster. `);
  const banner = createElement('p', '', state, detail.cloneNode(true));
  document.getElementById('actions')?.append(banner);
  return banner;
}

/** @param {HTMLDialogElement} dialog */
function showDialog(dialog) {
  document.body.append(dialog);
  dialog.showModal();
}
