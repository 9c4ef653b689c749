// The newest erasures, and how far each is.

import { createPath, getJson } from './api.js';
import { createBadge, createElement, createName, createTable, createTime, formatCount } from './dom.js';

/** @import { Erasure } from "./types.js" */

const ID_LENGTH = 16;

export async function renderErasures() {
  const { erasures } = /** @type {{erasures: Erasure[]}} */ (await getJson(createPath(['erasures'])));
  const rows = erasures.map((erasure) => [
    erasure.erasure_id.slice(0, ID_LENGTH),
    createTime(erasure.erased_at),
    createName(erasure.operator),
    formatCount(erasure.record_count),
    createBadge(erasure.state, erasure.state === 'complete' ? 'good' : 'warning'),
    erasure.pending_nodes.join(', '),
    erasure.archive_state,
    erasure.archive_expires_at ? createTime(erasure.archive_expires_at) : '',
  ]);
  const headings = ['Erasure', 'Erased at', 'Operator', 'Records', 'State', 'Pending nodes', 'Archive', 'Until'];
  return [
    createElement('h1', '', 'Erasures'),
    createElement(
      'section',
      'panel',
      createElement('p', 'muted', 'The newest 100. No name is stored: find one with surety streams erasure STREAM.'),
      createTable(headings, rows, 'No stream was erased.'),
    ),
  ];
}
