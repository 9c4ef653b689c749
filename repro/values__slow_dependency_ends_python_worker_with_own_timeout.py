#!/usr/bin/env python3
"""A Python handler asks a blocking service for a discount with `asyncio.to_thread`, gives up after 0.1 s with
`asyncio.wait_for`, and then charges without one. The service is down, so each call ends only after its own 30 s. No
event comes near the event timeout. 40 streams have 30 events each. The worker is embedded in an application.

Expected: all 1,200 events commit, and the application keeps running. Without the trigger, the service answers at once.
"""
import sdks_support

SOURCE = """
import asyncio, os, sys, time
from surety import StateKey, Worker, processor

COUNT = StateKey("count", int)

@processor(id="billing", start="earliest", event_types=["order.placed"])
async def billing(event, context):
    try:
        await asyncio.wait_for(asyncio.to_thread(time.sleep, float(os.environ["CALL_SECONDS"])), 0.1)
    except TimeoutError:
        pass
    context.set(COUNT, context.get(COUNT, 0) + 1)

async def main():
    async with Worker([billing], nodes=os.environ["NODES"].split(","), token_file=os.environ["TOKEN_FILE"]):
        print("Connected to the cluster", flush=True)
        await asyncio.Event().wait()

asyncio.run(main())
"""
STREAMS = [f"project-{index}" for index in range(40)]

with sdks_support.create_cluster() as cluster:
    for stream in STREAMS * 30:
        cluster.append_event(stream, "order.placed")
    application = sdks_support.Project(cluster, "python", SOURCE).start_worker(
        CALL_SECONDS="30" if sdks_support.HAS_TRIGGER else "0",
        NODES=cluster.deployment.nodes[0]["url"],
        TOKEN_FILE=str(cluster.deployment.token_file),
    )

    def get_lag() -> int:
        return sum(cluster.get_progress(stream, "billing")["lag"] for stream in STREAMS)

    sdks_support.wait_until(lambda: application.poll() is not None or not get_lag(), 45)
    lag, exit_code = get_lag(), application.poll()
    print(application.log_file.read_text()[-500:])
    application.kill()
sdks_support.finish_check(
    lag == 0 and exit_code is None, f"expected lag 0 and a running application, actual lag {lag}, exit code {exit_code}"
)
