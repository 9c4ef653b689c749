#!/usr/bin/env python3
"""One cut link between two of three nodes stops the rate-limited effects of a third of the streams, and they expire.

1. Three nodes and a worker run. The provider has `rate_limit: 200/s` and answers every call.
2. The link between the metadata leader and another node is cut. The third node reaches both, so every group keeps its
   leader and a majority.
3. Through the third node, each of 30 streams gets an event whose obligation has a TTL of 40 s.

Expected: 30 obligations are fulfilled.
Without the trigger, the link is cut between the two nodes that do not lead the metadata group.
"""
import collections
import sys
import time

sys.dont_write_bytecode = True
from core_support import PeerLinks
from replication_support import HAS_TRIGGER, create_cluster, finish_check, require_precondition, support, wait_until

STREAMS = [f"project-{index}" for index in range(30)]


def count_outcomes() -> dict[str, int]:
    pages = [entry_node.request_json(f"/v1/streams/{stream}/obligations?state=all") for stream in STREAMS]
    return dict(collections.Counter(item.get("outcome") or "open" for page in pages for item in page["obligations"]))


with create_cluster(node_count=3, partition_count=6) as cluster:
    provider = support.ScriptedProvider()
    cluster.write_providers({"payments": provider.get_configuration(rate_limit="200/s")})
    links = PeerLinks(cluster)
    cluster.start_nodes()
    cluster.start_worker()
    time.sleep(15)  # The leaders become balanced.
    issuer_name = cluster.nodes[0].request_json("/v1/cluster")["metadata_leader"]
    issuer, first, second = sorted(cluster.nodes, key=lambda node: node.name != issuer_name)
    entry_node, far_node = (second, issuer) if HAS_TRIGGER else (issuer, second)
    links.cut_link(first, far_node)
    time.sleep(5)
    for stream in STREAMS:
        effect = {"provider": "payments", "target": stream, "ttl_ms": 40_000}
        entry_node.append_event(stream, "invoice", {"effects": [effect]}, "effect.requested")
    wait_until(lambda: sum(count for name, count in count_outcomes().items() if name != "open") == len(STREAMS), 60)
    outcomes = count_outcomes()
    require_precondition(sum(outcomes.values()) == len(STREAMS), f"every event is processed, actual {outcomes}")
    status = entry_node.request_json("/v1/cluster")
    print(
        "metadata leader:",
        status["metadata_leader"],
        "partition leaders:",
        [item["leader"] for item in status["partitions"]],
        "sick reasons:",
        [item.get("sick_reason") for item in status["nodes"]],
    )
expected = {"fulfilled": len(STREAMS)}
finish_check(str(expected), f"{outcomes}, {len(provider.effects)} effects", outcomes == expected)
