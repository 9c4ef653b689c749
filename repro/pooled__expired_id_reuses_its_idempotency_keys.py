#!/usr/bin/env python3
"""An id that is used again after its deduplication period is a new event, so its effect and sent event must happen."""
import pooled_support
from pooled_support import create_usage, require_precondition, scenario, wait_until

scenario.prepare_check()
with pooled_support.create_deployment() as deployment:
    deployment.start_application(1, has_archive=False)
    rule = {"prefix": "project", "retention_seconds": 1, "deduplication_seconds": 1}
    require_precondition(deployment.call_api("PUT", "/v1/retention", rule)[0] == 200, "the rule is set")
    event = create_usage("first", to="organization")
    deployment.append_events("project", [event])
    if scenario.HAS_TRIGGER:
        is_new = wait_until(lambda: deployment.request_json("/v1/streams/project/events", event)["offsets"][0], 60)
        require_precondition(is_new, "the id expires within 60 s")
    else:
        deployment.append_events("project", [create_usage("second", to="organization")])
    wait_until(lambda: len(deployment.provider.effects) >= 4, 30)
    counts = [len(deployment.list_effects(stream)) for stream in ("project", "organization")]
scenario.finish_check(counts == [2, 2], f"effect_counts={counts} (expected [2, 2])", {})
