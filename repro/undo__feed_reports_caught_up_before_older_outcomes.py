#!/usr/bin/env python3
"""After a reader has stopped between two pages, the outcome feed reports caught_up although it has omitted outcomes.

Steps, on one node:
1. Each of 60 streams gets one fulfilled obligation.
2. A reader requests one page, saves its cursor and stops, as a command that is killed does. Each limit from 1 to 59 is tried.
3. Each stream gets a second fulfilled obligation.
4. `surety outcomes --cursor-file` continues from the cursor until the feed is caught up, and exits with 0.

Expected: the page and the command together have all 120 outcomes, which were all committed before the command started.
Without the trigger, the reader of step 2 continues until caught_up is true.
"""
import undo_support
from undo_support import support

STREAM_COUNT = 60
PROCESS = 'context.recordObligation(Obligation.of("payments", "customer", Map.of("invoice", event.id())));'

with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    deployment.start_nodes({"payments": provider.get_configuration()})
    undo_support.deploy_version(deployment, undo_support.compile_processor(deployment, 1, ["invoice"], PROCESS), 1)

    def settle_invoices(event_id: str, total_count: int) -> None:
        for index in range(STREAM_COUNT):
            deployment.append_event(f"project-{index}", event_id, "invoice", {})
        support.require_precondition(
            support.wait_until(
                lambda: len(deployment.request_json("/v1/outcomes?limit=1000")["outcomes"]) == total_count, 60
            ),
            f"{total_count} obligations settle",
        )

    settle_invoices("invoice-1", STREAM_COUNT)
    cursors = []
    for limit in range(1, STREAM_COUNT):
        page = deployment.request_json(f"/v1/outcomes?limit={limit}")
        outcomes = page["outcomes"]
        while not undo_support.HAS_TRIGGER and not page["caught_up"]:
            page = deployment.request_json(f"/v1/outcomes?cursor={page['cursor']}")
            outcomes += page["outcomes"]
        cursors.append((len(outcomes), page["cursor"]))
    settle_invoices("invoice-2", 2 * STREAM_COUNT)

    def count_outcomes(read_count: int, cursor: str) -> int:
        while True:
            page = deployment.request_json(f"/v1/outcomes?cursor={cursor}")
            read_count, cursor = read_count + len(page["outcomes"]), page["cursor"]
            if page["caught_up"]:
                return read_count

    counts = [count_outcomes(*saved) for saved in cursors]
    print(
        f"saved cursors that reach caught_up early: {sum(count < 2 * STREAM_COUNT for count in counts)} of {len(counts)}"
    )
    read_count, cursor = cursors[counts.index(min(counts))]
    cursor_file = deployment.directory / "outcomes.cursor"
    cursor_file.write_text(cursor)
    actual = read_count + len(undo_support.run_cli(deployment, "outcomes", "--cursor-file", str(cursor_file)))

support.blackbox.finish(
    actual == 2 * STREAM_COUNT,
    f"outcomes read when the feed reports caught_up: expected {2 * STREAM_COUNT}, actual {actual}",
)
