/**
 * Decides membership, placement and leadership. {@link ClusterController} is the entry point, and
 * the constants of each class below have the thresholds.
 *
 * <p>An unhealthy node loses the leadership of every group that has a healthy replica, and keeps
 * its replicas. A node is unhealthy in these cases:
 *
 * <ul>
 *   <li>Its response time is at least 100 ms and four times that of the others ({@code
 *       SymptomFinder}). An event loop that is only busy adds nothing to that time. Nor does a wait
 *       for a core, if the node gets half of the others' CPU time and they have none to spare.
 *   <li>Waits for a core slow its event loops four times as much as those of the others.
 *   <li>Even its shortest round trips take 25 ms and four times those of the others ({@code
 *       LinkDelays}), and they were shorter before or its commits are slow too.
 *   <li>Its uploads to the archive have failed for 3 s, while those of another node succeeded.
 *   <li>Only its heartbeats have reached its followers for 3 s, as when large packets are lost.
 *   <li>Its calls with one account fail or hang while those of another node succeed ({@code
 *       ProviderReach}). If no other node calls that account, the failure counts as the provider's.
 *   <li>It has not reached the metadata leader for 3 s, or has for 2 s lacked a worker that another
 *       node has.
 *   <li>Its disk is full, or its clock is an outlier.
 * </ul>
 *
 * <p>A node that is healthy again gets one leader a second. Nodes lead equally many partitions
 * ({@code LeaderPlanner}), except that a hot partition counts as several ({@code LoadTracker}) and
 * a slower machine gets fewer ({@code LeaderPenalty}).
 *
 * <p>{@code MovePlanner} first repairs groups with a missing or dead replica. It then drains nodes,
 * corrects the replica count, and evens out zones and nodes. A destination needs twice the
 * replica's size in free space. A group with an unreachable voter gives up no running one, and gets
 * no additional one, which would raise its quorum.
 */
package dev.surety.core.control;
