// The zones, and the warnings about the placement of replicas.

import { createBadge, createElement, createPanel, createTable } from './dom.js';

/** @import { Cluster } from "./types.js" */

/** @param {Cluster} cluster */
export function createPlacementWarnings({ warnings = [] }) {
  return warnings.map((warning) => createElement('p', 'panel warning', warning));
}

/**
 * Returns null for a cluster without zones.
 * @param {Cluster} cluster
 */
export function createZonePanel({ zones = [] }) {
  if (zones.length === 0) return null;
  const rows = zones.map((zone) => [
    zone.name,
    zone.nodes.join(', '),
    createBadge(
      `${String(zone.reachable_node_count)} of ${String(zone.nodes.length)}`,
      zone.reachable_node_count === zone.nodes.length ? 'good' : 'bad',
    ),
    zone.leader_count === null ? 'unknown' : `${String(zone.leader_count)} of ${String(zone.replica_count)}`,
    zone.majority_group_count === 0 ? 'none' : createBadge(String(zone.majority_group_count), 'warning'),
  ]);
  return createPanel('Zones', createTable(['Zone', 'Nodes', 'Reachable', 'Leads', 'Groups with a majority'], rows, ''));
}
