// The versions of each rollout, side by side.

import { createElement, createPanel, createTable, formatPartialCount } from './dom.js';

/** @import { Cluster, VersionFigures } from "./types.js" */

/** @type {[string, Exclude<keyof VersionFigures, 'version'>][]} */
const COLUMNS = [
  ['Events', 'event_count'],
  ['Failures', 'failure_count'],
  ['Parks', 'park_count'],
  ['Lost deliveries', 'lost_delivery_count'],
  ['Fulfilled', 'fulfilled_count'],
  ['Expired', 'expired_count'],
  ['Failed', 'failed_count'],
  ['Unknown', 'unknown_count'],
];

/**
 * Returns one panel for each processor that has a rollout.
 * @param {Cluster} cluster
 */
export function createRolloutPanels(cluster) {
  return cluster.processors.flatMap(({ id, rollout }) => {
    if (!rollout) {
      return [];
    }
    const rows = rollout.versions.map((figures) => [
      String(figures.version),
      `${figures.version === rollout.version ? rollout.percent : 100 - rollout.percent}%`,
      formatPartialCount(figures.worker_count, cluster.workers_complete !== false),
      ...COLUMNS.map(([, field]) => formatPartialCount(figures[field], cluster.complete)),
    ]);
    const headings = ['Version', 'Share', 'Workers', ...COLUMNS.map(([heading]) => heading)];
    const notices = rollout.standby_reason ? [createElement('p', '', `On standby: ${rollout.standby_reason}`)] : [];
    const canary = rollout.versions.find(({ version }) => version === rollout.version);
    if (canary?.worker_count === 0 && cluster.workers_complete !== false) {
      const text = `Version ${String(rollout.version)} has no worker, so the registered version runs its share.`;
      notices.push(createElement('p', 'warning', text));
    }
    return [createPanel(`Rollout of ${id}`, ...notices, createTable(headings, rows, ''))];
  });
}
