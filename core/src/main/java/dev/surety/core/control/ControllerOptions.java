package dev.surety.core.control;

import dev.surety.protocol.CreateCluster;
import java.time.Duration;
import java.util.List;

/**
 * The settings of one node's controller.
 *
 * @param peerIds this node and its listed peers, in the same order on every node; empty if it runs
 *     alone
 * @param creation the cluster id and providers of a new cluster, and its partition count or zero
 * @param replaceAfter how long a member is unreachable before its replicas are rebuilt elsewhere
 */
public record ControllerOptions(
    String nodeId, List<String> peerIds, CreateCluster creation, Duration replaceAfter) {}
