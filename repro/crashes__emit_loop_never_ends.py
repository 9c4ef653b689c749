#!/usr/bin/env python3
"""A processor that emits two events for each of its events fills the disk until an operator pauses it.

Expected: the stream is parked, or stops growing, within 15 s.
Without the trigger, the processor emits only for the first event.
"""
import time

import crashes_support
from crashes_support import support

with support.create_deployment() as deployment:
    crashes_support.start_nodes(deployment, {})
    crashes_support.start_processor(
        deployment,
        f"""
        if ({"true" if crashes_support.HAS_TRIGGER else "event.offset() == 0"}) {{
          context.emitEvent("work.requested", 1);
          context.emitEvent("work.requested", 2);
        }}""",
    )
    deployment.append_event("project-1", "first", "work.requested", 0)
    time.sleep(15)
    count = deployment.request_json("/v1/streams/project-1")["next_offset"]
    grew = support.wait_until(lambda: deployment.request_json("/v1/streams/project-1")["next_offset"] > count, 10)

support.blackbox.finish(not grew, f"expected the stream to stop growing; actual: {count} records, growing: {grew}")
