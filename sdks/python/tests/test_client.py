"""The client against scripted servers."""

import asyncio
import contextlib
import sys
from datetime import timedelta

import google_crc32c
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from surety.client import NewEvent, SuretyClient, SuretyError

EVENT = NewEvent(id="1", type="note")


@contextlib.asynccontextmanager
async def connect_client(handle_request, **options):
    async with RawTestServer(handle_request) as server, SuretyClient([str(server.make_url(""))], **options) as client:
        yield client


def create_problem(status):
    return web.json_response({"detail": "refused"}, status=status, content_type="application/problem+json")


async def test_concurrent_appends_share_a_request_that_has_a_checksum_and_is_repeated_unchanged():
    bodies = []

    async def handle_request(request):
        bodies.append(await request.read())
        assert int(request.headers["Surety-Checksum"], 16) == google_crc32c.value(b"/v1/appends" + bodies[-1])
        results = [{"status": 200, "offsets": [5, 6, 7]}]
        return create_problem(503) if len(bodies) == 1 else web.json_response({"results": results})

    async with connect_client(handle_request, token="token") as client:
        assert await asyncio.gather(*(client.append("stream", EVENT) for _ in range(3))) == [5, 6, 7]
    assert bodies == [bodies[0]] * 2


async def test_a_failure_also_fails_the_later_appends_of_its_stream():
    is_received, is_released = asyncio.Event(), asyncio.Event()

    async def handle_request(request):
        is_received.set()
        await is_released.wait()
        return web.Response(status=404, text="a proxy's page")

    async with connect_client(handle_request, token="token", retry_timeout=timedelta(0)) as client:
        first = asyncio.create_task(client.append("stream", EVENT))
        await is_received.wait()
        second = asyncio.create_task(client.append("stream", EVENT))
        is_released.set()
        errors = await asyncio.gather(first, second, return_exceptions=True)
    assert [(error.status, error.may_have_taken_effect) for error in errors] == [(404, True), (404, False)]


async def test_a_refused_token_is_read_again(tmp_path):
    token_file = tmp_path / "token"
    token_file.write_text("old\n")

    async def handle_request(request):
        is_valid = request.headers["Authorization"] == "Bearer new"
        return web.json_response({"state": "open"}) if is_valid else create_problem(401)

    async with connect_client(handle_request, token_file=token_file) as client:
        with pytest.raises(SuretyError, match="refused"):
            await client.get_obligation("id")
        token_file.write_text("new\n")
        assert await client.get_obligation("id") == {"state": "open"}


async def test_a_tail_discards_a_truncated_event_and_resumes_after_the_last_whole_one():
    def format_message(offset):
        record = '{"offset":%d,"committed_at":"2030-01-01T00:00:00Z","event":{"id":"a","type":"note"}}'
        return f"id: {offset}-x\ndata: {record % offset}\n\n"

    async def handle_request(request):
        bodies = {None: ":\n\n" + format_message(0) + format_message(1)[:-1], "0-x": format_message(1)}
        return web.Response(text=bodies[request.headers.get("Last-Event-ID")])

    async with connect_client(handle_request, token="token") as client:
        tail = client.tail("stream")
        assert [(await anext(tail)).offset for _ in range(2)] == [0, 1]
        await tail.aclose()


@pytest.mark.parametrize(("statuses", "sent_count"), [([401], 1), ([403], 1), ([503, 409, 409], 3)])
async def test_no_append_overtakes_one_that_was_not_refused_for_its_content(statuses, sent_count):
    requests = []

    async def handle_request(request):
        requests.append(request)
        if len(requests) <= len(statuses):
            return create_problem(statuses[len(requests) - 1])
        return web.json_response({"results": [{"status": 200, "offsets": [0]}]})

    async with connect_client(handle_request, token="token") as client:
        results = await asyncio.gather(*(client.append("stream", EVENT) for _ in range(3)), return_exceptions=True)
    assert [type(it) for it in results] == [SuretyError] * 3
    assert len(requests) == sent_count


async def test_a_malformed_result_fails_the_append():
    async def handle_request(request):
        return web.json_response({"results": [{}]})

    async with asyncio.timeout(60), connect_client(handle_request, token="token") as client:
        with pytest.raises(SuretyError) as raised:
            await client.append("stream", EVENT)
    assert raised.value.may_have_taken_effect


OWNER_SCRIPT = """
import asyncio, os, sys
from surety.client import NewEvent, SuretyClient

client, loop = SuretyClient([sys.argv[1]], token="token"), asyncio.new_event_loop()

def append_event(run):
    try:
        print(run(asyncio.wait_for(client.append("stream", NewEvent(id="1", type="note")), 10)), flush=True)
    except RuntimeError as error:
        print(error, flush=True)

append_event(loop.run_until_complete)
if sys.argv[2] == "another event loop":
    append_event(asyncio.run)
elif child_id := os.fork():
    os.waitpid(child_id, 0)
else:
    append_event(loop.run_until_complete)
    loop.run_until_complete(client.close())
    os._exit(0)
append_event(loop.run_until_complete)
loop.run_until_complete(client.close())
"""


@pytest.mark.parametrize("cause", ["a fork", "another event loop"])
async def test_a_client_refuses_another_process_or_event_loop_and_still_serves_its_own(cause):
    async def handle_request(request):
        return web.json_response({"results": [{"status": 200, "offsets": [5]}]})

    async with RawTestServer(handle_request) as server:
        arguments = ("-c", OWNER_SCRIPT, str(server.make_url("")), cause)
        process = await asyncio.create_subprocess_exec(sys.executable, *arguments, stdout=asyncio.subprocess.PIPE)
        first, second, third = (await process.communicate())[0].decode().splitlines()
    assert (first, third) == ("5", "5")
    assert cause in second


async def test_a_page_is_readable_whatever_one_of_its_events_holds():
    async def handle_request(request):
        record = '{"offset":0,"committed_at":"2030-01-01T00:00:00Z","event":{"id":"a","type":"note","data":%s}}'
        records = ",".join(record % data for data in (r'"\ud83d"', "1e99999999999999999999"))
        return web.Response(text=f'{{"records":[{records}],"next_offset":2,"end_offset":2}}')

    async with connect_client(handle_request, token="token") as client:
        text, number = (await client.read("stream")).events
    assert (text.data, number.data_bytes) == ("\ud83d", b"1e99999999999999999999")


@pytest.mark.parametrize(("restored_ids", "is_whole"), [("ab", True), ("cd", False), ("a", False)])
async def test_a_listing_fails_if_a_restore_has_removed_its_records(restored_ids, is_whole):
    histories = ["ab"]

    async def handle_request(request):
        ids, offset = histories.pop() if histories else restored_ids, int(request.query.get("from", 0))
        record = {"offset": offset, "committed_at": "2030-01-01T00:00:00Z"}
        records = [record | {"event": {"id": it, "type": "note"}} for it in ids[offset : offset + 1]]
        return web.json_response({"records": records, "next_offset": offset + len(records), "end_offset": len(ids)})

    async with connect_client(handle_request, token="token") as client:
        with contextlib.nullcontext() if is_whole else pytest.raises(SuretyError, match="a restore"):
            assert [event.id async for event in client.list_events("stream")] == ["a", "b"]
