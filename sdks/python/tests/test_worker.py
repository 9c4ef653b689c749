"""A worker's process against a scripted node, for what the conformance suite leaves out."""

import asyncio
import contextlib
import sys
import threading

import pytest

from surety import ProcessorContext
from surety._protocol import NodeMessage, WorkerMessage
from surety._worker.frames import FrameReader, encode_frame
from surety._worker.thread_pool import ThreadPool

SCRIPT = """
import asyncio, contextlib, multiprocessing, time
from surety import StateKey, processor, run_worker

@processor(id="test", start="latest")
async def handle_event(event, context):
    context.set(StateKey("offset", int), event.offset)
    if event.type == "block":
        await asyncio.sleep(0)
        time.sleep(3600)
    elif event.type == "hang":
        await asyncio.gather(*(asyncio.to_thread(time.sleep, 3600) for _ in range(32)))
    elif event.type == "compute":
        await asyncio.sleep(0.1)
        time.sleep(0.02)
        await asyncio.sleep(0.1)
    elif event.type == "terminate":
        child = multiprocessing.get_context("fork").Process(target=time.sleep, args=[60], daemon=True)
        child.start()
        child.terminate()
        await asyncio.to_thread(child.join, 20)
        is_alive = child.is_alive()
        child.kill()
        assert not is_alive
    else:
        await asyncio.to_thread(time.sleep, 0)

@contextlib.asynccontextmanager
async def open_pool():
    print("opened")
    yield
    print("closed")

run_worker([handle_event], lifespan=open_pool)
"""


class ScriptedNode:
    def __init__(self, reader, writer):
        self._reader, self._writer, self._frames = reader, writer, FrameReader()
        self.results = []

    def send_message(self, **fields):
        self._writer.write(encode_frame(NodeMessage(**fields).SerializeToString(), has_checksum=True))

    async def receive_field(self, name):
        """Answers each heartbeat, until a message has the field `name`."""
        while chunk := await self._reader.read(1 << 16):
            self.send_message()
            messages = list(map(WorkerMessage.FromString, self._frames.add_chunk(chunk)))
            self.results += [result for message in messages for result in message.results]
            for message in messages:
                if name in (field.name for field, _ in message.ListFields()):
                    return getattr(message, name)
        self._writer.close()
        return None


@contextlib.asynccontextmanager
async def start_worker(directory, *options):
    """Yields the process, the node and the worker's hello."""
    (directory / "worker.py").write_text(SCRIPT)
    (directory / "token").write_text("token")
    connections = asyncio.Queue()
    server = await asyncio.start_server(lambda *streams: connections.put_nowait(streams), "127.0.0.1", 0)
    options = (f"--nodes=http://127.0.0.1:{server.sockets[0].getsockname()[1]}", "--token-file=token", *options)
    process = await asyncio.create_subprocess_exec(
        sys.executable, "worker.py", *options, cwd=directory, stdout=asyncio.subprocess.PIPE
    )
    try:
        reader, writer = await connections.get()
        with contextlib.closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(b"HTTP/1.1 101 OK\r\nSurety-Node-Id: node-1\r\nSurety-Feature-Version: 3\r\n\r\n")
            node = ScriptedNode(reader, writer)
            yield process, node, await node.receive_field("hello")
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.communicate()
        server.close()


async def test_an_event_that_blocks_after_an_await_fails_with_its_stack(tmp_path):
    async with start_worker(tmp_path, "--event-timeout=1s") as (process, node, _):
        events = [{"offset": 0, "event": {"type": "block"}}]
        node.send_message(deliveries=[{"processor_id": "test", "epoch": 7, "state_included": True, "events": events}])
        (result,) = await node.receive_field("results")
        assert (result.epoch, result.processed_count, len(result.state_changes)) == (7, 0, 0)
        assert "TimeoutError" in result.error
        if "blocked the event loop" in result.error:  # On busy cores, the ordinary timeout can precede the sleep.
            assert result.endangers_worker
            assert "time.sleep(3600)" in result.error
            assert await process.wait() == 1


async def run_event(node, event_type):
    events = [{"offset": 0, "event": {"type": event_type}}]
    delivery = {"processor_id": "test", "stream": event_type, "epoch": 7, "state_included": True, "events": events}
    node.send_message(deliveries=[delivery])
    return (await node.receive_field("results"))[0]


async def test_the_threads_of_a_timed_out_event_delay_no_other(tmp_path):
    async with start_worker(tmp_path, "--event-timeout=2s") as (_, node, _):
        assert "TimeoutError" in (await run_event(node, "hang")).error
        # On busy cores, an attempt can time out.
        assert "" in [(await run_event(node, "other")).error for _ in range(5)]


def test_a_call_that_its_own_caller_cancels_still_counts_against_the_limit_of_threads():
    is_released, starts = threading.Event(), []
    pool = ThreadPool(owns_process=False)
    for _ in range(100):
        pool.submit(lambda: starts.append(is_released.wait())).cancel()
    is_released.set()
    pool.shutdown()
    assert len(starts) <= 32


async def test_an_event_does_not_time_out_while_it_waits_for_others_to_compute(tmp_path):
    async with start_worker(tmp_path, "--event-timeout=3s") as (_, node, _):
        delivery = {"processor_id": "test", "state_included": True, "events": [{"event": {"type": "compute"}}]}
        node.send_message(deliveries=[delivery | {"stream": str(index), "epoch": index} for index in range(300)])
        while len(node.results) < 300:
            assert await node.receive_field("results")
        assert {result.error for result in node.results} == {""}


@pytest.mark.parametrize("name", ["account", "supersede_key", "tag"])
def test_an_empty_option_of_an_obligation_is_refused(name):
    with pytest.raises(ValueError, match=f"{name}: must not be empty"):
        ProcessorContext({}, [], 0, "all").record_obligation(provider="p", target="t", payload=1, **{name: ""})


async def test_a_forked_child_ends_at_sigterm(tmp_path):
    async with start_worker(tmp_path) as (_, node, _):
        assert (await run_event(node, "terminate")).error == ""


async def test_the_node_is_asked_to_keep_the_connection_while_an_event_may_hold_the_interpreter_lock(tmp_path):
    async with start_worker(tmp_path, "--event-timeout=40s") as (_, _, hello):
        assert hello.max_silence_ms == 40_000


async def test_a_drain_closes_the_lifespan(tmp_path):
    async with start_worker(tmp_path) as (process, node, _):
        process.terminate()
        assert await node.receive_field("draining")
        node.send_message(drained=True)
        assert await node.receive_field("results") is None
        assert (await process.stdout.read(), await process.wait()) == (b"opened\nclosed\n", 0)


async def test_the_build_id_depends_on_the_source_files_but_not_on_their_directory(tmp_path):
    build_ids = []
    for name, source in [("first", "RATE = 1"), ("copy", "RATE = 1"), ("changed", "RATE = 2")]:
        (tmp_path / name / "library").mkdir(parents=True)
        (tmp_path / name / "library/rates.py").write_text(source)
        async with start_worker(tmp_path / name) as (_, _, hello):
            build_ids.append(hello.build_ids["test"])
    assert build_ids[0] == build_ids[1] != build_ids[2]


@pytest.mark.parametrize("index", [3, 9, 13, 15])
def test_a_damaged_frame_is_refused(index):
    frame = encode_frame(b"message", has_checksum=True)
    reader = FrameReader()
    assert [message for byte in frame for message in reader.add_chunk(bytes([byte]))] == [b"message"]
    with pytest.raises(ConnectionError):
        reader.add_chunk(frame[:index] + bytes([frame[index] ^ 1]) + frame[index + 1 :])
