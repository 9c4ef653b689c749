// Retention rules, and disk use by stream prefix.

import { createPath, getJson } from './api.js';
import {
  createElement,
  createFields,
  createLink,
  createName,
  createPanel,
  createTable,
  formatCount,
  formatPartialCount,
} from './dom.js';

/** @import { Retention, RetentionPeriods, Storage } from "./types.js" */

const UNIT_SECONDS = { d: 86_400, h: 3600, min: 60 };
const BYTE_UNITS = ['B', 'KiB', 'MiB', 'GiB', 'TiB'];

export async function renderStorage() {
  const [retention, storage] = /** @type {[Retention, Storage]} */ (
    await Promise.all([getJson(createPath(['retention'])), getJson(createPath(['storage']))])
  );
  return [createElement('h1', '', 'Storage'), createRetentionPanel(retention), createPrefixPanel(storage)];
}

/** @param {Retention} retention */
function createRetentionPanel(retention) {
  const rows = retention.rules.map((rule) => [createPrefix(rule.prefix, 'All streams'), ...formatPeriods(rule)]);
  return createPanel(
    'Retention',
    retention.complete ? null : createElement('p', 'warning', 'The counts are incomplete: a partition did not report.'),
    createTable(
      ['Prefix', 'History is kept', 'Event ids are kept'],
      rows,
      'Nothing is deleted. To set a rule: surety streams retention AGE',
    ),
    createFields({
      'Trimmed records': formatPartialCount(retention.trimmed_record_count, retention.complete),
      'Streams that are kept longer': formatPartialCount(retention.blocked_stream_count, retention.complete),
      'Partitions that are catching up': formatPartialCount(retention.pending_partition_count, retention.complete),
    }),
  );
}

/** @param {Storage} storage */
function createPrefixPanel({ prefixes, complete }) {
  const totalBytes = prefixes.reduce((sum, item) => sum + item.estimated_bytes, 0);
  const rows = prefixes.map((item) => [
    createPrefix(item.prefix, 'Other streams'),
    formatCount(item.stream_count),
    formatCount(item.record_count),
    formatBytes(item.estimated_bytes),
    `${((100 * item.estimated_bytes) / Math.max(1, totalBytes)).toFixed(1)}%`,
    formatPeriod(item.retention_seconds),
  ]);
  return createPanel(
    'Disk use by prefix',
    createElement('p', 'muted', 'Estimated for one replica, before compression.'),
    complete ? null : createElement('p', 'warning', 'The figures are incomplete: a partition is still counting.'),
    createTable(
      ['Prefix', 'Streams', 'Records', 'Size', 'Share', 'History is kept'],
      rows,
      complete ? 'No streams.' : 'None so far.',
    ),
  );
}

/**
 * @param {string} prefix
 * @param {string} emptyText
 */
function createPrefix(prefix, emptyText) {
  return prefix ? createLink(createName(prefix), 'streams', { prefix }) : createElement('span', 'muted', emptyText);
}

/** @param {RetentionPeriods} periods */
function formatPeriods({ retention_seconds, deduplication_seconds }) {
  return [retention_seconds, deduplication_seconds].map(formatPeriod);
}

/** @param {number | null} seconds */
function formatPeriod(seconds) {
  if (seconds === null) {
    return 'forever';
  }
  const [unit, unitSeconds] = Object.entries(UNIT_SECONDS).find(([, size]) => seconds % size === 0) ?? ['s', 1];
  return `${String(seconds / unitSeconds)} ${unit}`;
}

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const index = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** index).toFixed(index === 0 ? 0 : 1)} ${BYTE_UNITS[index] ?? ''}`;
}
