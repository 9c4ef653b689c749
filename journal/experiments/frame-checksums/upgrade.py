"""Upgrades and downgrades three real nodes one at a time, behind a proxy that can corrupt events.

Usage: upgrade.py PREVIOUS_DISTRIBUTION CURRENT_DISTRIBUTION NEW_OUTPUT_DIRECTORY
"""

import asyncio
import json
import os
import subprocess
import sys
import threading
import time
import urllib.request

PREVIOUS, CURRENT, OUTPUT_DIRECTORY = map(os.path.abspath, sys.argv[1:])
API_PORT, PEER_PORT, PROXY_PORT = 10500, 10510, 10520
TOKEN = os.urandom(32).hex()
STREAM_COUNT = 48
PEERS = ",".join(f"n{index}=127.0.0.1:{PROXY_PORT + index}" for index in range(3))
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
processes = {}
expected_ids = [[] for _ in range(STREAM_COUNT)]
is_corruption_pending = False
corruption_count = 0


async def copy_bytes(reader, writer):
    global is_corruption_pending, corruption_count
    try:
        while data := await reader.read(65536):
            if is_corruption_pending and b'"cents":1000' in data:
                is_corruption_pending = False
                corruption_count += 1
                data = data.replace(b'"cents":1000', b'"cents":9000', 1)  # One bit.
            writer.write(data)
            await writer.drain()
    finally:
        writer.close()


async def forward_connection(reader, writer):
    port = writer.get_extra_info("sockname")[1] - PROXY_PORT + PEER_PORT
    try:
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy_bytes(reader, target_writer), copy_bytes(target_reader, writer))
    except OSError:
        writer.close()


async def run_proxy():
    for index in range(3):
        await asyncio.start_server(forward_connection, "127.0.0.1", PROXY_PORT + index)
    await asyncio.Event().wait()


def send_request(node_index, path, body=None):
    headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}
    request = urllib.request.Request(f"http://127.0.0.1:{API_PORT + node_index}{path}", body, headers)
    deadline = time.monotonic() + 90
    while True:
        try:
            return OPENER.open(request, timeout=15).read()
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def start_node(index, distribution):
    command = [f"{distribution}/bin/surety", "node", "--id", f"n{index}", "--data", f"n{index}"]
    command += ["--token-file", "token", "--peers", PEERS, "--listen", f"127.0.0.1:{API_PORT + index}"]
    command += ["--peer-listen", f"127.0.0.1:{PEER_PORT + index}"]
    with open(f"n{index}.log", "a") as log:
        processes[index] = subprocess.Popen(command, stdout=log, stderr=log)


def restart_node(index, distribution):
    processes[index].terminate()
    assert processes[index].wait() == 0
    start_node(index, distribution)
    send_request(index, "/health/ready")


def append_events(is_corrupting=False):
    global is_corruption_pending
    for node_index in range(3):
        for stream, ids in enumerate(expected_ids):
            is_corruption_pending = is_corrupting and stream % 4 == node_index
            ids.append(str(len(ids)))
            body = '{"id":"%s","type":"charge","data":{"cents":1000}}' % ids[-1]
            send_request(node_index, f"/v1/streams/s{stream}/events", body.encode())
    is_corruption_pending = False


def verify_events(description):
    wrong_count = 0
    for stream, ids in enumerate(expected_ids):
        records = json.loads(send_request(stream % 3, f"/v1/streams/s{stream}/events"))["records"]
        assert [record["event"]["id"] for record in records] == ids
        wrong_count += sum(record["event"]["data"] != {"cents": 1000} for record in records)
    event_count = sum(map(len, expected_ids))
    print(f"{description}: events={event_count} flipped_bits={corruption_count} wrong={wrong_count}", flush=True)


def replace_nodes(distribution, description):
    for index in range(3):
        restart_node(index, distribution)
        append_events()
        verify_events(f"n{index} {description}")


os.mkdir(OUTPUT_DIRECTORY)
os.chdir(OUTPUT_DIRECTORY)
os.umask(0o077)
with open("token", "w") as token_file:
    token_file.write(TOKEN)
threading.Thread(target=lambda: asyncio.run(run_proxy()), daemon=True).start()
try:
    for index in range(3):
        start_node(index, PREVIOUS)
    for index in range(3):
        send_request(index, "/health/ready")
    append_events()
    replace_nodes(CURRENT, "upgraded")
    append_events(is_corrupting=True)
    verify_events("corruption on the current build")
    replace_nodes(PREVIOUS, "downgraded")
    append_events(is_corrupting=True)
    verify_events("corruption on the previous build")
finally:
    for process in processes.values():
        process.kill()
