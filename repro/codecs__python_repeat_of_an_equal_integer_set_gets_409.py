#!/usr/bin/env python3
"""A Python producer appends a model with a `set[int]`, and repeats the append after a restart. It has built the equal
set from the same ids in another order, as a query without ORDER BY returns them. The ids 1 and 9 collide in a small
set.

Expected: the repeat returns offset 0. Without the trigger, the ids have the same order.
"""
import sdks_support

SOURCE = """
import asyncio, os, sys
from pydantic import BaseModel
from surety.client import NewEvent, SuretyClient, SuretyError

class Order(BaseModel):
    item_ids: set[int]

async def main():
    order = Order(item_ids={int(it) for it in sys.argv[1:]})
    async with SuretyClient(os.environ["NODES"].split(","), token_file=os.environ["TOKEN_FILE"]) as client:
        try:
            print(await client.append("project-1", NewEvent(id="order-1", type="order.placed", data=order)))
        except SuretyError as error:
            print(f"status {error.status}")

asyncio.run(main())
"""
ITEM_IDS = [("1", "9"), ("9", "1") if sdks_support.HAS_TRIGGER else ("1", "9")]

with sdks_support.create_cluster() as cluster:
    project = sdks_support.Project(cluster, "python", SOURCE)
    results = [project.run_program(*item_ids) for item_ids in ITEM_IDS]
sdks_support.require_precondition(all(it.returncode == 0 for it in results), f"the producer runs: {results}")
answers = [result.stdout.strip() for result in results]
sdks_support.finish_check(answers == ["0", "0"], f"expected offset 0 for both appends, actual {answers}")
