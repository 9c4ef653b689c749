#!/usr/bin/env python3
"""In the test kit, one event records 1,200 obligations, and the provider declines the last one. The Java, Python and
TypeScript kits share this code, so the script uses the Python kit.

Expected: `find_settled_outcomes` returns all outcomes, as `get_outcomes` does, or raises.
Without the trigger, the event records 900 obligations.
"""
import pathlib

import sdks_support
import support

SOURCE = """
import asyncio, os
from surety import Failed, processor
from surety.testing import Applied, Declined, ProcessorTestKit

COUNT = int(os.environ["COUNT"])

@processor(id="payroll", start="earliest")
async def payroll(event, context):
    for index in range(COUNT):
        context.record_obligation(provider="payments", target="bank", payload=index)

async def main():
    async with ProcessorTestKit([payroll]) as kit:
        provider = await kit.add_provider("payments")
        await provider.enqueue_replies(*[Applied()] * (COUNT - 1), Declined("closed account"))
        offset = await kit.append("project-1", "payroll.due")
        assert len(await kit.get_outcomes("project-1")) == COUNT
        try:
            outcomes = await kit.find_settled_outcomes("project-1", offset)
            print(f"{len(outcomes)} outcomes, {sum(isinstance(it, Failed) for it in outcomes)} failed")
        except ValueError:
            print("refused")

asyncio.run(main())
"""
COUNT = 1200 if sdks_support.HAS_TRIGGER else 900
EXPECTED = f"{COUNT} outcomes, 1 failed"

with sdks_support.create_cluster(0) as cluster:
    result = sdks_support.Project(cluster, "python", SOURCE).run_program(
        COUNT=str(COUNT), SURETY_HOME=str(pathlib.Path(support.get_distribution_directory()).resolve())
    )
support.require_precondition(result.returncode == 0, f"the test runs: {result.stderr}")
actual = result.stdout.strip()
sdks_support.finish_check(actual in (EXPECTED, "refused"), f"expected {EXPECTED}, actual {actual}")
