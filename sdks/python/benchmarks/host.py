"""Prints the CPU time of the handlers' thread for one delivery. Run it with PYTHONPATH=src:examples."""

import asyncio
import base64
import random
import statistics
import time

from worker import workspace

from surety import format_json
from surety._host.runner import HostRunner
from surety._host.state_cache import StateCache
from surety._protocol import Delivery


def create_delivery(file_count: int) -> Delivery:
    def create_text() -> str:
        return base64.urlsafe_b64encode(random.randbytes(24)).decode()

    files = [{"digest": create_text(), "path": create_text(), "size_bytes": 123_456} for _ in range(file_count)]
    data = format_json({"effects": [{"provider": "instant", "target": "a", "payload": {"a": 1}}], "block_ms": 0})
    return Delivery(
        processor_id="workspace",
        state_included=True,
        state=[{"key": "workspace", "value_json": format_json({"revision": 1, "files": files})}],
        events=[{"event": {"id": "1", "type": "workspace.changed", "data": data}}],
    )


async def main() -> None:
    runner = HostRunner([workspace], StateCache(0), 30)
    for file_count, repeat_count in [(2, 2000), (23, 2000), (580, 100), (8300, 10)]:
        delivery, times, results = create_delivery(file_count), [], []
        for _ in range(3):
            start_time = time.process_time()
            for _ in range(repeat_count):
                await asyncio.create_task(runner.run_delivery(delivery, results.append))
                result = results.pop()
                if result.processed_count != 1:
                    raise RuntimeError(result.error)
            times.append((time.process_time() - start_time) / repeat_count * 1e6)
        print(f"{len(delivery.state[0].value_json)} B: {statistics.median(times):.0f} µs")


asyncio.run(main())
