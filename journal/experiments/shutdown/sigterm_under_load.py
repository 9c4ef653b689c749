"""Sends SIGTERM to a node under load, and counts the stack traces in its log. See journal/bugs/node.md.

usage: sigterm_under_load.py PORT ROUND_COUNT DISTRIBUTION...
"""
import http.client
import pathlib
import secrets
import subprocess
import sys
import tempfile
import threading
import time

CLIENT_COUNT = 64
WARM_UP_APPEND_COUNT = 1000
TIMEOUT_SECONDS = 60
TOKEN = secrets.token_hex(24)


def append_events(port: int, stop_event: threading.Event, acknowledged_ids: list[str]) -> None:
    """Reconnects without a delay after a closed connection, as a client with queued requests does."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    headers = {"authorization": f"Bearer {TOKEN}", "content-type": "application/json"}
    while not stop_event.is_set():
        event_id = secrets.token_hex(8)
        body = f'{{"id":"{event_id}","type":"load"}}'
        try:
            connection.request("POST", f"/v1/streams/{event_id[:2]}/events", body, headers)
            response = connection.getresponse()
            response.read()
            if response.status == 200:
                acknowledged_ids.append(event_id)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            if isinstance(error, ConnectionRefusedError):
                time.sleep(0.1)


def measure_shutdown(distribution: pathlib.Path, port: int, directory: pathlib.Path) -> None:
    (directory / "token").write_text(TOKEN)
    command = [f"{distribution}/bin/surety", "node", "--id=node-1", "--data=data", "--token-file=token"]
    command += [f"--listen=127.0.0.1:{port}", "--partitions=4", "--threads=2"]
    with open(directory / "log", "w") as log_file:
        node = subprocess.Popen(command, cwd=directory, stdout=log_file, stderr=log_file)
    stop_event = threading.Event()
    acknowledged_ids: list[str] = []
    try:
        for _ in range(CLIENT_COUNT):
            threading.Thread(target=append_events, args=(port, stop_event, acknowledged_ids)).start()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while len(acknowledged_ids) < WARM_UP_APPEND_COUNT:
            if node.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"warm-up failed: {(directory / 'log').read_text()}")
            time.sleep(0.05)
        start = time.monotonic()
        node.terminate()
        exit_status = node.wait(TIMEOUT_SECONDS)
        duration_ms = round((time.monotonic() - start) * 1000)
    finally:
        stop_event.set()
        node.kill()
    log = (directory / "log").read_text()
    failure_count, frame_count = log.count("Failed to register an accepted channel"), log.count("\tat ")
    print(f"{distribution} {exit_status=} {duration_ms=} {failure_count=} {frame_count=}", flush=True)
    if frame_count:
        print(log, file=sys.stderr)


if __name__ == "__main__":
    for path in sys.argv[3:] * int(sys.argv[2]):
        with tempfile.TemporaryDirectory() as directory_name:
            measure_shutdown(pathlib.Path(path).resolve(), int(sys.argv[1]), pathlib.Path(directory_name))
