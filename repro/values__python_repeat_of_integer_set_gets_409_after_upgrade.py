#!/usr/bin/env python3
"""A Python producer has appended a model with the `set[int]` {1, 2, 10} with release 0.4.0 of the SDK, which wrote
[1,2,10] in every process. It repeats the append with the current SDK, as after a deploy or a disaster.

With PREVIOUS_DISTRIBUTION, the first append has the SDK of that distribution. Otherwise it writes the same JSON
through a `list[int]`.

Expected: the repeat returns offset 0. Without the trigger, the set is {1, 2, 3}.
"""
import os

import sdks_support

SOURCE = """
import asyncio, os
from pydantic import BaseModel
from surety.client import NewEvent, SuretyClient, SuretyError

class Order(BaseModel):
    item_ids: list[int] if os.environ.get("USES_LIST") else set[int]

async def main():
    order = Order(item_ids=[1, 2, int(os.environ["LAST_ID"])])
    async with SuretyClient(os.environ["NODES"].split(","), token_file=os.environ["TOKEN_FILE"]) as client:
        try:
            print(await client.append("project-1", NewEvent(id="order-1", type="order.placed", data=order)))
        except SuretyError as error:
            print(f"status {error.status}")

asyncio.run(main())
"""
LAST_ID = "10" if sdks_support.HAS_TRIGGER else "3"
PREVIOUS_DIRECTORY = os.environ.get("PREVIOUS_DISTRIBUTION")
PREVIOUS_VARIABLES = (
    {"PYTHONPATH": f"{PREVIOUS_DIRECTORY}/sdks/python/examples/lib"} if PREVIOUS_DIRECTORY else {"USES_LIST": "true"}
)

with sdks_support.create_cluster() as cluster:
    project = sdks_support.Project(cluster, "python", SOURCE)
    results = [project.run_program(LAST_ID=LAST_ID, **variables) for variables in (PREVIOUS_VARIABLES, {})]
sdks_support.require_precondition(all(it.returncode == 0 for it in results), f"the producer runs: {results}")
answers = [result.stdout.strip() for result in results]
sdks_support.finish_check(answers == ["0", "0"], f"expected offset 0 for both appends, actual {answers}")
