/**
 * Decides whether a replica's disk may be trusted. Like the consensus core, it has no I/O, threads
 * or clocks.
 *
 * <p>docs/internals/replication.md describes the common cases. These are the rare ones:
 *
 * <ul>
 *   <li>Two of five disks are lost together with an uncommitted entry: the group continues with the
 *       newest log ({@code StoredFloors}).
 *   <li>Running nodes discard most logs of a group as damaged: each reports where its log ended.
 *       They catch up if a remaining log is at least as new, and otherwise count as damaged.
 *   <li>A disk is a copy from when its node was the only voter: before it opens a sole replica, the
 *       node hears from every node in --peers and every metadata voter. If --peers names no other
 *       node, it starts as a restore, provided that its witness shows that the cluster has not
 *       grown, or that it has neither a witness nor --peers. Otherwise it waits for a peer or for
 *       --restore. If it has run alone and then meets its cluster, it exits and keeps its data.
 *   <li>A disk is of another cluster: reports name their cluster, so neither side accepts the
 *       other's.
 *   <li>Two disks went through different recoveries: each recovery has a random id, and their
 *       replicas ignore each other. A node exits if most of its metadata voters have the other
 *       history, or if that history's last recovery is the later one and most of its own voters
 *       have not left it.
 *   <li>The copies of a backup precede and follow a move of replicas: see {@code PlacementVerdict}.
 * </ul>
 */
package dev.surety.raft.trust;
