"""The worker and the client on real nodes. The tests share one cluster, and the last one kills a node."""

import asyncio
import contextlib
import os
import signal
from datetime import timedelta
from decimal import Decimal
from typing import Any

import pytest
from conftest import TIMEOUT_SECONDS, wait_until_passes
from scenarios import DATA, SCENARIOS, Amount

from surety import Processor, StateKey, Worker, WorkerRefusedError, processor
from surety.client import NewEvent, SuretyClient, SuretyError
from surety.testing import Contract, ProcessorTestKit

SHORT_WAIT = timedelta(milliseconds=100)
LONG_WAIT = timedelta(seconds=60)


async def list_events(client, stream):
    return [event async for event in client.list_events(stream)]


def describe_event(event):
    """Omits what depends on the clock, the cluster's id or the stack."""
    data = event.data
    if event.type.startswith("surety."):
        data = {name: value for name, value in data.items() if name not in ("idempotency_key", "due_at", "expires_at")}
        data["error"] = str(data.get("error")).partition("\n")[0]
    return event.offset, event.type, data


def format_java_command(cluster, jar):
    return [cluster.home / "bin/surety", "worker", *cluster.format_worker_options(), "--processors", cluster.home / jar]


# It is the first test, because a processor without a worker that declares outcomes would delay the wait.
async def test_an_append_waits_for_its_outcome_and_a_state_read_for_its_event(cluster, client):
    key = StateKey("subject/é f", str)

    @processor(id="waits", start="earliest", event_types=["waits.pay"])
    async def waits(event, context):
        context.set(key, event.attributes["subject"])
        context.send_event("receipts", "receipt.requested", DATA)

    events = [NewEvent(id="first", type="waits.pay", attributes={"subject": "invoice"})]
    async with Worker([waits], **cluster.connection):
        pass
    assert (await client.append_and_wait("waits", events, until="processed", timeout=SHORT_WAIT)).status != "processed"
    with pytest.raises(SuretyError) as failure:
        await client.get_state("waits", "waits", key, min_offset=0, timeout=SHORT_WAIT)
    assert failure.value.status == 412

    async with Worker([waits], **cluster.connection):
        assert await client.get_state("waits", "waits", key, min_offset=0, timeout=LONG_WAIT) == "invoice"
        result = await client.append_and_wait("waits", events, until="settled", timeout=LONG_WAIT)
    assert (result.offsets, result.status, result.outcome_count) == ([0], "settled", 1)
    assert (await client.get_obligation(result.outcomes[0]["obligation_id"]))["outcome"] == "fulfilled"
    (receipt,) = await list_events(client, "receipts")
    assert (receipt.source_stream, receipt.type, receipt.parse_data(Amount)) == ("waits", "receipt.requested", DATA)


async def compare_scenario(scenario, cluster, client):
    stream = scenario.id
    async with ProcessorTestKit([scenario.steps[0]]) as kit, contextlib.AsyncExitStack() as workers:

        async def check_agreement():
            expected_events = list(map(describe_event, await kit.get_events(stream)))
            assert list(map(describe_event, await list_events(client, stream))) == expected_events
            for key in scenario.expected_state:
                assert await client.get_state(stream, stream, key) == await kit.get_state(stream, stream, key)

        await kit.allow_failures()
        provider = await kit.add_provider("payments", Contract(key_retention=timedelta(hours=24)))
        for index, step in enumerate(scenario.steps):
            if isinstance(step, Processor):
                await kit.deploy([step])
                await workers.aclose()
                await workers.enter_async_context(Worker([step], **cluster.connection, build_id=f"{stream}-{index}"))
            else:
                if step.reply:
                    await provider.enqueue_replies(step.reply)
                event = NewEvent(id=str(index), type=f"{stream}.{step.name}", data=step.data)
                offset = await kit.append(stream, event.type, event.data, event_id=event.id)
                assert await client.append(stream, event) == offset
            await kit.advance_time(timedelta(minutes=1))
            await wait_until_passes(check_agreement)
        assert " ".join(it.type.rpartition(".")[2] for it in await kit.get_events(stream)) == scenario.expected_types
        assert {
            it: await kit.get_state(stream, stream, it) for it in scenario.expected_state
        } == scenario.expected_state
        return [effect.payload for effect in await provider.get_effects()]


async def test_the_kit_agrees_with_the_cluster(cluster, client):
    payloads = await asyncio.gather(*(compare_scenario(scenario, cluster, client) for scenario in SCENARIOS))
    assert payloads == [[DATA.model_dump()], [], [], [], []]
    assert cluster.list_payloads("customer") == payloads[0]


async def test_a_processor_changes_language_without_repeating_an_effect(cluster, client):
    commands = [
        format_java_command(cluster, "examples/surety-examples.jar"),
        [cluster.home / "sdks/python/examples/worker", *cluster.format_worker_options()],
    ]
    files = [{"digest": "é😀", "path": f'"{index}"\n', "size_bytes": index} for index in range(400)]
    data = {"effects": [{"provider": "payments", "target": "switch", "payload": 2**64}], "block_ms": 20}
    count = 40
    for round_index, command in enumerate(commands * 2):
        events = [
            NewEvent(id=str(index), type="workspace.changed", data=data if index else data | {"files": files})
            for index in range(round_index * count, (round_index + 1) * count)
        ]
        await client.append_batch("switch", events)
        worker = cluster.start_process(command)

        # Each worker but the last is killed with work in progress.
        async def check_progress(minimum=4 * count if round_index == 3 else round_index * count + count // 4):
            assert len(cluster.list_payloads("switch")) >= minimum

        await wait_until_passes(check_progress)
        worker.kill()
    expected = [{"event_id": str(index), "event_count": index + 1, "payload": 2**64} for index in range(4 * count)]
    assert cluster.list_payloads("switch") == expected
    state = await client.get_state("switch", "workspace", StateKey("workspace", Any))
    assert state == {"revision": 4 * count, "files": files}


async def test_each_language_reads_the_numbers_that_the_other_has_stored(cluster, client):
    environment = {
        "SURETY_NODES": cluster.connection["nodes"][0],
        "SURETY_TOKEN_FILE": cluster.connection["token_file"],
        "SURETY_EVENT_TIMEOUT_MS": "30000",
        "SURETY_CONFORMANCE_VERSION": "1",
        "SSL_CERT_FILE": cluster.connection["ca_file"],
    }
    java = format_java_command(cluster, "examples/conformance/version-1.jar")
    price = Decimal("1234567890123456.780000000001")
    for index, command in enumerate([java, [cluster.home / "sdks/python/examples/conformance-worker"], java]):
        worker = cluster.start_process(command, environment)
        store = {"op": "copy", "from": str(index - 1)} if index else {"op": "set", "value": price}
        operations = [{"op": "add", "key": "count", "amount": 2**53 + 1}, store | {"key": str(index)}]
        await client.append("numbers", NewEvent(id=str(index), type="conformance.run", data=operations))

        async def check_count(expected=(index + 1) * (2**53 + 1)):
            assert await client.get_state("numbers", "conformance", StateKey("count", int)) == expected

        await wait_until_passes(check_count)
        assert await client.get_state("numbers", "conformance", StateKey(str(index), Decimal)) == price
        worker.kill()


async def test_a_worker_reports_an_invalid_declaration_and_a_wrong_token(cluster):
    @processor(id="x" * 2000, start="latest")
    async def invalid(event, context):
        pass

    with pytest.raises(WorkerRefusedError, match="refuses this worker"):
        await Worker([invalid], **cluster.connection).run()
    with pytest.raises(WorkerRefusedError, match="refuses the token"):
        async with Worker([invalid], **cluster.connection | {"token_file": None, "token": "wrong"}):
            pass


async def test_neither_the_client_nor_a_worker_trusts_another_authority(cluster, caplog):
    connection = cluster.connection | {"ca_file": None}
    timeouts = {"retry_timeout": timedelta(0), "request_timeout": timedelta(seconds=TIMEOUT_SECONDS)}
    async with SuretyClient(**connection, **timeouts) as client:
        with pytest.raises(SuretyError, match="certificate"):
            await client.read("stream")

    async def check_log():
        assert "CERTIFICATE_VERIFY_FAILED" in caplog.text

    worker = Worker([SCENARIOS[0].steps[0]], **connection)
    running = asyncio.create_task(worker.run())
    await wait_until_passes(check_log)
    worker.start_draining()
    await running


async def test_a_refused_event_fails_only_its_own_call(client):
    await client.append("refusals", NewEvent(id="stored", type="note", data=1))
    results = await asyncio.gather(
        client.append("refusals", NewEvent(id="first", type="note")),
        client.append("refusals", NewEvent(id="stored", type="note", data=2)),
        client.append("refusals", NewEvent(id="reserved", type="surety.note")),
        client.append("refusals", NewEvent(id="large", type="note", data="x" * (2 << 20))),
        client.append_batch("refusals", [NewEvent(id="early", type="note")], expected_offset=1),
        client.append_batch("refusals", [NewEvent(id="second", type="note")], expected_offset=2),
        client.append("refusals", NewEvent(id="stored", type="note", data=1)),
        client.append("other", NewEvent(id="first", type="note")),
        return_exceptions=True,
    )
    assert [it.status if isinstance(it, SuretyError) else it for it in results] == [1, 409, 400, 413, 409, [2], 0, 0]


@pytest.mark.parametrize("stream", ["..", "a/b?c=d&e+f %é😀"])
async def test_names_attributes_and_bytes_come_back_unchanged(client, stream):
    attributes = {"subject": "é", "datacontenttype": "application/octet-stream"}
    events = [
        NewEvent(id="1", type="note", source="urn:test", attributes=attributes, data=b"\0\xff"),
        NewEvent(id="2", type="note", attributes={"datacontenttype": "text/plain"}, data='"é"'.encode()),
        NewEvent(id="3", type="note", data="line\n\u2028"),
    ]
    await client.append_batch(stream, events)
    binary, text, json = await list_events(client, stream)
    assert (binary.source, binary.attributes, binary.data_bytes) == ("urn:test", {"subject": "é"}, b"\0\xff")
    assert (text.data_bytes, json.data) == ('"é"'.encode(), "line\n\u2028")


async def test_closing_the_client_ends_a_tail(client):
    await client.append("closed", NewEvent(id="1", type="note", data="x" * 500_000))
    tail = client.tail("closed", from_offset=0)
    assert (await anext(tail)).data == "x" * 500_000
    waiting = asyncio.ensure_future(anext(tail, None))
    await asyncio.sleep(0)
    await client.close()
    assert await waiting is None


async def test_appends_keep_their_order_and_tails_miss_nothing_while_a_node_is_killed(cluster, client):
    streams = [f"ordered-{index}" for index in range(12)]
    ids = list(map(str, range(300)))

    async def read_tail(stream):
        async with contextlib.aclosing(client.tail(stream, from_offset=0)) as tail:
            return [(await anext(tail)).id for _ in ids]

    tails = asyncio.gather(*map(read_tail, streams))
    appends = []
    for event_id in ids:
        appends += [asyncio.create_task(client.append(it, NewEvent(id=event_id, type="note"))) for it in streams]
        if event_id == "100":
            await appends[-1]
        if event_id == "150":
            os.kill(cluster.node_pids[0], signal.SIGKILL)
        await asyncio.sleep(0)
    assert await asyncio.gather(*appends) == [int(event_id) for event_id in ids for _ in streams]
    assert await tails == [ids] * len(streams)
