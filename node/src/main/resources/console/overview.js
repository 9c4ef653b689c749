// Cluster health, and live charts of each provider.

import { createPauseAction } from './actions.js';
import { createPath, getJson } from './api.js';
import { createChart, formatDuration, HISTORY_MS } from './chart.js';
import {
  createBadge,
  createElement,
  createLink,
  createPanel,
  createSentence,
  createTable,
  formatCount,
  formatPartialCount,
} from './dom.js';
import { createRolloutPanels } from './rollouts.js';
import { createSentEventPanel } from './sent-events.js';
import { createPlacementWarnings, createZonePanel } from './zones.js';

/** @import { Cluster, Figure, Provider, Providers } from "./types.js" */

const DISK_WARNING =
  'Every provider is paused, because most disks cannot be told from old images after a reboot. ' +
  'If they are current, resume the providers. If they are images, start empty nodes with --restore-from if the cluster had an archive, and otherwise restart these with --restore.';

/** @type {(Providers & {timeMs: number})[]} */
let samples = [];

export async function renderOverview() {
  const [cluster, latest] = /** @type {[Cluster, Providers]} */ (
    await Promise.all([getJson(createPath(['cluster'])), getJson(createPath(['providers'], { partial: 'true' }))])
  );
  const timeMs = performance.now();
  samples = [...samples.filter((sample) => timeMs - sample.timeMs < HISTORY_MS), { ...latest, timeMs }];
  const incomplete = 'The counts are incomplete: a partition is unavailable, or is still reading its indexes.';
  return [
    createTiles(cluster, latest),
    cluster.awaits_disk_confirmation ? createElement('p', 'panel warning', DISK_WARNING) : null,
    latest.complete ? null : createElement('p', 'panel warning', incomplete),
    ...createPlacementWarnings(cluster),
    createArchiveLine(cluster),
    createRecoveryPanel(cluster),
    createElement(
      'div',
      'providers',
      ...latest.providers.map((provider) => createProviderPanel(provider, cluster)),
      createSentEventPanel(latest.sent_events),
    ),
    createElement('div', 'providers', createNodePanel(cluster), createProcessorPanel(cluster)),
    createZonePanel(cluster),
    ...createRolloutPanels(cluster),
  ];
}

/**
 * Returns null for a cluster without an archive.
 * @param {Cluster} cluster
 */
function createArchiveLine({ archive }) {
  if (archive?.awaits_confirmation) {
    const text =
      'The cluster was restored from an archive. Nothing is processed or sent until: surety recovery confirm';
    return createElement('p', 'panel warning', text);
  }
  if (archive?.test_copy) {
    return createElement('p', 'panel warning', 'This is a test copy. It calls no provider.');
  }
  if (!archive?.url) {
    return null;
  }
  const lagsMs = archive.groups.flatMap((group) => group.lag_ms ?? []);
  const lag = lagsMs.length < archive.groups.length ? 'unknown' : `${(Math.max(...lagsMs) / 1000).toFixed(1)} s`;
  const state = archive.exact_from ? `a restore is exact from ${archive.exact_from}` : 'starting';
  const errors = [...new Set(archive.errors.map((error) => error.message))]
    .map((message) => {
      const nodes = archive.errors.filter((error) => error.message === message).map((error) => error.node);
      return ` ${nodes.join(', ')}: ${message}`;
    })
    .join('');
  return createElement(
    'p',
    errors ? 'panel warning' : 'panel',
    `Archive ${archive.url}: ${state}. Lag: ${lag}.${errors}`,
  );
}

/**
 * Returns null unless something waits for an operator after a recovery.
 * @param {Cluster} cluster
 */
function createRecoveryPanel({ withheld_count, denied_count, unconfirmed_timer_count }) {
  if (!withheld_count && !denied_count && !unconfirmed_timer_count) return null;
  /** @param {number | null} count */
  const formatFigure = (count) => (count === null ? 'unknown' : formatCount(count));
  const rows = [
    [
      createLink('Withheld, without a finding', 'obligations', { state: 'withheld' }),
      formatFigure(withheld_count),
      'surety obligations resolve',
    ],
    [
      createLink('Denied, not resubmitted', 'obligations', { state: 'denied' }),
      formatFigure(denied_count),
      'surety obligations resubmit',
    ],
    ['Unconfirmed timers', formatFigure(unconfirmed_timer_count), 'surety recovery confirm-timers'],
  ];
  return createPanel('After a recovery', createTable(['Work', 'Count', 'Next step'], rows, ''));
}

/**
 * @param {Cluster} cluster
 * @param {Providers} latest
 */
function createTiles(cluster, { providers, sent_events, complete }) {
  const exact = complete && cluster.complete;
  /** @param {Figure} count */
  const formatTotal = (count) => formatPartialCount(count, exact);
  /** @param {"open_count" | "outcome_unknown_count"} field */
  const sumField = (field) => [...providers, sent_events].reduce((sum, provider) => sum + (provider[field] ?? 0), 0);
  const attentionCount = sumField('outcome_unknown_count') + (cluster.parked_host_count ?? 0);
  const attention = createElement('span', attentionCount > 0 || !exact ? 'bad' : 'good', formatTotal(attentionCount));
  const tiles = {
    'Nodes ready': createFraction(cluster.nodes.map((node) => node.ready)),
    'Partitions available': createFraction(cluster.partitions.map((partition) => partition.available)),
    Replicas: String(cluster.replica_count ?? 3),
    Workers: createElement(
      'span',
      cluster.workers.length > 0 ? '' : 'bad',
      formatPartialCount(cluster.workers.length, cluster.workers_complete !== false),
    ),
    'Hosts behind': formatTotal(cluster.behind_host_count),
    'Open obligations': createLink(formatTotal(sumField('open_count')), 'obligations'),
    'Needs attention': createLink(attention, 'attention'),
  };
  return createElement(
    'div',
    'tiles',
    ...Object.entries(tiles).map(([title, value]) =>
      createElement('div', 'panel muted', title, createElement('div', 'figure', value)),
    ),
  );
}

/** @param {number} durationMs */
function formatDurationMs(durationMs) {
  return formatDuration(durationMs / 1000);
}

/** @param {boolean[]} flags */
function createFraction(flags) {
  const count = flags.filter(Boolean).length;
  return createElement('span', count === flags.length ? 'good' : 'bad', `${String(count)} of ${String(flags.length)}`);
}

/**
 * @param {Provider} provider
 * @param {Cluster} cluster
 */
function createProviderPanel(provider, cluster) {
  const totals = [
    ...Object.entries({
      fulfilled: provider.fulfilled_count,
      expired: provider.expired_count,
      failed: provider.failed_count,
      'unknown outcomes': provider.outcome_unknown_count,
      withheld: provider.withheld_count,
    }).map(([label, count]) =>
      count || provider.complete ? `${formatPartialCount(count, provider.complete)} ${label}` : `${label}: unknown`,
    ),
    ...((provider.oldest_open_age_ms ?? 0) < 1000
      ? []
      : [`oldest open: ${formatPartialCount(provider.oldest_open_age_ms, provider.complete, formatDurationMs)}`]),
    `charts: last ${formatDuration(((samples.at(-1)?.timeMs ?? 0) - (samples[0]?.timeMs ?? 0)) / 1000)}`,
  ];
  return createElement(
    'section',
    'panel',
    createElement(
      'div',
      'row',
      createElement('h2', '', provider.name),
      ...createConditions(provider, cluster),
      provider.account_count > 0
        ? createLink(`accounts: ${formatCount(provider.account_count)}`, 'accounts', { provider: provider.name })
        : null,
      createElement('span', 'end', createPauseAction(provider)),
    ),
    provider.credentials_error ? createElement('p', 'bad', `Credentials: ${provider.credentials_error}`) : null,
    createElement('div', 'charts', ...createCharts(provider)),
    createElement('div', 'row totals muted small', ...totals.map((total) => createElement('span', '', total))),
  );
}

/** @param {Provider} provider */
function createCharts(provider) {
  /** @param {(sample: Provider) => number | null} getValue */
  const listPoints = (getValue) =>
    samples.map(({ timeMs, providers, complete }) => {
      const sample = providers.find(({ name }) => name === provider.name);
      return { timeMs, value: sample && complete ? getValue(sample) : null };
    });
  /**
   * @param {Figure} count
   * @param {string} state
   */
  const linkCount = (count, state) =>
    createLink(formatPartialCount(count, provider.complete), 'obligations', { provider: provider.name, state });
  const drainTime = provider.drain_seconds === null ? 'no calls' : formatDuration(provider.drain_seconds);
  return [
    createChart({
      title: 'Backlog',
      current: linkCount(provider.open_count, 'open'),
      points: listPoints((sample) => sample.open_count),
      formatValue: formatCount,
    }),
    createChart({
      title: provider.limit.rate === null ? 'Calls/s, no limit' : `Calls/s, limit ${provider.limit.rate}`,
      current: formatPartialCount(provider.calls_per_second, true),
      points: listPoints((sample) => sample.calls_per_second),
      limits: listPoints((sample) => sample.effective_limit_per_second ?? sample.limit.per_second),
      formatValue: formatCount,
    }),
    createChart({
      title: 'In doubt',
      current: linkCount(provider.in_doubt_count, 'in_doubt'),
      points: listPoints((sample) => sample.in_doubt_count),
      formatValue: formatCount,
    }),
    createChart({
      title: 'Time to drain',
      current: provider.complete && provider.calls_per_second !== null ? drainTime : 'unknown',
      points: listPoints((sample) => sample.drain_seconds),
      formatValue: formatDuration,
    }),
  ];
}

/**
 * @param {Provider} provider
 * @param {Cluster} cluster
 */
function createConditions(provider, { archive }) {
  const limit = provider.effective_limit_per_second ?? Infinity;
  const badges = [
    provider.removed && createBadge('removed', 'muted'),
    provider.paused && createBadge('paused', 'warning'),
    Boolean(archive?.url && archive.errors.length) && createBadge('archive failing', 'bad'),
    provider.breaker_state === 'open' && createBadge('circuit open', 'bad'),
    provider.breaker_state === null && createBadge('circuit unknown', 'warning'),
    !provider.complete && createBadge('counts incomplete', 'warning'),
    ...Object.entries({
      'failing targets': provider.failing_target_count,
      refused: provider.refused_count,
      'outdated settings': provider.outdated_settings_count,
      unanswered: provider.unanswered_count,
      'failing cleanups': provider.failing_cleanup_count,
    }).map(
      ([label, count]) =>
        Boolean(count) && createBadge(`${label}: ${formatPartialCount(count, provider.complete)}`, 'bad'),
    ),
    Boolean(provider.awaiting_credentials_count) &&
      createBadge(
        `awaiting credentials: ${formatPartialCount(provider.awaiting_credentials_count, provider.complete)}`,
        'warning',
      ),
    Boolean(provider.credentials_error) && createBadge('resolver failing', 'bad'),
    Boolean(provider.in_doubt_count) &&
      createBadge(`in doubt: ${formatPartialCount(provider.in_doubt_count, provider.complete)}`, 'warning'),
    provider.retry_after_ms !== null &&
      provider.retry_after_ms > 0 &&
      createBadge(`Retry-After: ${formatCount(Math.ceil(provider.retry_after_ms / 1000))} s`, 'warning'),
    limit < 0.99 * (provider.limit.per_second ?? Infinity) &&
      createBadge(`throttled to ${formatCount(limit)}/s`, 'warning'),
    ...provider.paused_accounts.map((account) => createBadge(createSentence`${account} paused`, 'warning')),
    ...provider.misconfigured_accounts.map((account) => createBadge(createSentence`${account} misconfigured`, 'bad')),
  ].filter((badge) => badge !== false);
  return badges.length > 0 ? badges : [createBadge('ok', 'good')];
}

/**
 * @param {Cluster} cluster
 * @param {Cluster['nodes'][number]} node
 */
function describeHealth(cluster, node) {
  const damaged = cluster.partitions.some(({ replicas }) =>
    replicas.some((replica) => replica.node === node.id && replica.damage !== null),
  );
  const problems = [
    !node.ready && (node.not_ready_reason ?? 'unreachable'),
    node.sick_reason,
    node.disk_full && 'disk full',
    damaged && 'damaged replica',
  ].filter(Boolean);
  return problems.length === 0 ? createBadge('ready', 'good') : createElement('span', 'bad', problems.join(', '));
}

/** @param {Cluster['nodes'][number]} node */
function describeClock(node) {
  if ((node.clock_uncertainty_ms ?? 0) > 1000) return createBadge('clocks disagree', 'bad');
  const offset = node.clock_offset_ms === null ? 'unknown' : `${String(node.clock_offset_ms)} ms`;
  return node.clock_outlier ? createBadge(offset, 'warning') : offset;
}

/** @param {Cluster} cluster */
function createNodePanel(cluster) {
  const rows = cluster.nodes.map((node) => [
    node.id,
    describeHealth(cluster, node),
    node.state,
    node.url,
    node.reachable ? `${String(node.leader_count)} of ${String(node.replica_count)}` : 'unknown',
    formatPartialCount(node.stored_bytes, node.reachable, (byteCount) => `${formatCount(byteCount / 2 ** 20)} MiB`),
    describeClock(node),
  ]);
  return createPanel('Nodes', createTable(['Node', 'Health', 'State', 'URL', 'Leads', 'Stored', 'Clock'], rows, ''));
}

/** @param {Cluster} cluster */
function createProcessorPanel(cluster) {
  const workersComplete = cluster.workers_complete !== false;
  const rows = cluster.processors.map((processor) => [
    processor.id,
    String(processor.version),
    createBadge(processor.state, processor.state === 'active' ? 'good' : 'warning'),
    processor.worker_count
      ? formatPartialCount(processor.worker_count, workersComplete)
      : createBadge(workersComplete ? 'no worker' : 'unknown', 'bad'),
    formatPartialCount(processor.lag_ms, cluster.complete, formatDurationMs),
  ]);
  return createPanel(
    'Processors',
    createTable(['Processor', 'Version', 'State', 'Workers', 'Lag'], rows, 'No worker has registered a processor.'),
  );
}
