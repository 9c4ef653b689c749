// Builds elements. Every string becomes a text node, and nothing is parsed as HTML.

import { restoreKey, STRING_PATTERN } from './api.js';
import { escapeControls, escapeName, hasRightToLeftText } from './text.js';

/** @typedef {Node | string | null} Child */
/** @typedef {"good" | "warning" | "bad" | "muted"} Severity */

const MAX_JSON_LENGTH = 20_000;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {Child[]} children
 */
export function createElement(tag, className = '', ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(
    ...children
      .filter((child) => child !== null)
      .map((child) => (typeof child === 'string' ? escapeControls(child) : child)),
  );
  return element;
}

/** @param {string} name a stream, target or other name that a user chose */
export function createName(name) {
  return createElement('bdi', '', escapeName(name));
}

/**
 * A template tag that isolates the direction of each inserted name.
 * @param {TemplateStringsArray} parts
 * @param {string[]} names
 */
export function createSentence(parts, ...names) {
  const children = parts.flatMap((part, index) => [part, index < names.length ? createName(names[index] ?? '') : null]);
  return createElement('span', '', ...children);
}

/**
 * @param {string} view
 * @param {Record<string, string>} parameters
 */
export function createHash(view, parameters = {}) {
  return `#/${view}?${new URLSearchParams(parameters).toString()}`;
}

/**
 * @param {Child} content
 * @param {string} view
 * @param {Record<string, string>} parameters
 */
export function createLink(content, view, parameters = {}) {
  const href = createHash(view, parameters);
  return setKey(Object.assign(createElement('a', '', content), { href }), href);
}

/**
 * Identifies `element` across refreshes. It keeps its first event handlers, so `key` must determine what they do.
 * @template {HTMLElement} T
 * @param {T} element
 * @param {string} key
 */
export function setKey(element, key) {
  element.dataset.key = key;
  return element;
}

/**
 * Returns a form that opens `view` with the entered parameters.
 * @param {string} view
 * @param {Record<string, string>} fixedParameters
 * @param {Record<string, string>} fields the initial value of each parameter that has an input
 */
export function createFilterForm(view, fixedParameters, fields) {
  const inputs = Object.entries(fields).map(([name, defaultValue]) =>
    Object.assign(createElement('input'), { name, defaultValue, size: 14 }),
  );
  const labels = inputs.map((input) => createElement('label', 'muted', input.name, input));
  const form = createElement('form', 'row filter', ...labels, createElement('button', '', 'Show'));
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = createHash(view, {
      ...fixedParameters,
      ...Object.fromEntries(inputs.map(({ name, value }) => [name, value])),
    });
  };
  return form;
}

/**
 * @param {string} label
 * @param {() => void} onClick
 */
export function createButton(label, onClick) {
  return Object.assign(createElement('button', '', label), { type: 'button', onclick: onClick });
}

/**
 * @param {Child} text
 * @param {Severity} severity
 */
export function createBadge(text, severity) {
  return createElement('span', `badge ${severity}`, text);
}

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function createPanel(title, ...children) {
  return setKey(createElement('section', 'panel', createElement('h2', '', title), ...children), title);
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 * @param {string} emptyText
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) {
    return createElement('p', 'muted', emptyText);
  }
  const head = createElement('tr', '', ...headings.map((text) => createElement('th', '', text)));
  const body = rows.map((cells) =>
    createElement('tr', '', ...cells.map((cell, index) => createCell(cell, headings[index] ?? ''))),
  );
  for (const row of body) {
    setKey(row, row.firstChild?.textContent ?? '');
  }
  return createElement('table', '', createElement('thead', '', head), createElement('tbody', '', ...body));
}

/**
 * @param {Child} content
 * @param {string} heading shown beside the content on a narrow screen, which has no columns
 */
function createCell(content, heading) {
  const cell = createElement('td', '', content === '' ? null : content);
  cell.dataset.heading = heading;
  return cell;
}

/**
 * Omits the entries whose value is null.
 * @param {Record<string, Child>} fields
 */
export function createFields(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value !== null);
  return createElement(
    'dl',
    '',
    ...entries.flatMap(([name, value]) => [createElement('dt', '', name), createElement('dd', '', value)]),
  );
}

/**
 * @param {unknown} value
 * @param {number} indent
 */
export function createJson(value, indent = 0) {
  const text = value === undefined ? '' : JSON.stringify(value, null, indent);
  const omittedLength = text.length - MAX_JSON_LENGTH;
  const suffix = omittedLength > 0 ? `… and ${formatCount(omittedLength)} more characters` : '';
  // The odd parts are strings. Two that run from right to left would otherwise swap places.
  const parts = text.slice(0, MAX_JSON_LENGTH).split(new RegExp(`(${STRING_PATTERN})`));
  const children = parts.map((part, index) => {
    if (index % 2 === 0) {
      return part;
    }
    const string = parts[index + 1]?.startsWith(':') ? restoreKey(part) : part;
    return hasRightToLeftText(string) ? createElement('bdi', '', string) : string;
  });
  const element = createElement('pre', '', ...children, suffix);
  element.normalize();
  return element;
}

/** @param {string} timestamp */
export function createTime(timestamp) {
  return createElement('time', 'muted', new Date(timestamp).toISOString().replace('T', ' '));
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString('en-US', { maximumFractionDigits: count < 10 ? 1 : 0 });
}

/** @param {string} name such as outcome_unknown */
export function formatName(name) {
  return name.replaceAll('_', ' ');
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * @param {number | null} count
 * @param {boolean} complete whether every partition or node is counted
 */
export function formatPartialCount(count, complete, formatValue = formatCount) {
  if (count === null || (count === 0 && !complete)) return 'unknown';
  return complete ? formatValue(count) : `at least ${formatValue(count)}`;
}

export function scrollToEnd() {
  scrollTo(scrollX, document.documentElement.scrollHeight);
}
