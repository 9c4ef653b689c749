#!/usr/bin/env python3
"""Two streams have 100 events at a backup, and 10,100 afterwards. A Python and a TypeScript client start to list each
one, and stop after the first event. The node is restored from the backup, and one stream gets 10,000 other events.
Then the listings continue.

Expected: each listing throws with status 409, as Java's `listRecords` does, or returns the events of one history.
Without the trigger, the node only restarts.
"""
import pathlib
import shutil
import subprocess

import sdks_support
import support

SOURCES = {
    "python": """
import asyncio, os, sys
from surety.client import SuretyClient, SuretyError

async def main():
    histories = []
    async with SuretyClient([os.environ["NODES"]], token_file=os.environ["TOKEN_FILE"]) as client:
        try:
            async for event in client.list_events(sys.argv[1]):
                if not histories:
                    print("started", flush=True)
                    input()
                histories.append(event.type)
        except SuretyError as error:
            return print(f"status {error.status}")
    print(f"{len(histories)} events of {' and '.join(dict.fromkeys(histories))}")

asyncio.run(main())
""",
    "typescript": """
import { once } from 'node:events';
import { SuretyClient } from '@surety/sdk/client';

const client = new SuretyClient({ nodes: [process.env.NODES], tokenFile: process.env.TOKEN_FILE });
const histories = [];
try {
  for await (const event of client.listEvents(process.argv[2])) {
    if (histories.length === 0) {
      console.log('started');
      await once(process.stdin, 'data');
    }
    histories.push(event.type);
  }
  console.log(`${histories.length} events of ${[...new Set(histories)].join(' and ')}`);
} catch (error) {
  console.log(`status ${error.status}`);
}
process.exit();
""",
}
STREAMS = ("shorter", "regrown")
ALLOWED_RESULTS = ("status 409", "10100 events of backup and lost")


def append_events(stream: str, event_type: str, count: int) -> None:
    events = [{"id": f"{event_type}-{index}", "type": event_type} for index in range(count)]
    deployment.request_json(f"/v1/streams/{stream}/events", events)


def restart_node(*options: str) -> None:
    node["child"] = deployment.start_command([*node["arguments"], *options])
    support.require_precondition(deployment.wait_until_ready(60), "the node is ready within 60 s")


with sdks_support.create_cluster() as cluster:
    deployment = cluster.deployment
    node = deployment.nodes[0]
    data_directory = pathlib.Path(node["arguments"][node["arguments"].index("--data") + 1])
    for stream in STREAMS:
        append_events(stream, "backup", 100)
    support.stop_process(node["child"])
    backup_directory = shutil.copytree(data_directory, deployment.directory / "backup")
    restart_node()
    readers = {}
    for stream in STREAMS:
        append_events(stream, "lost", 10_000)
        for language, source in SOURCES.items():
            project = sdks_support.Project(cluster, language, source)
            environment = {**project.environment, "NODES": node["url"], "TOKEN_FILE": str(deployment.token_file)}
            reader = readers[f"{language}, {stream}"] = subprocess.Popen(
                [*project.command, stream], env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
            deployment.children.append(reader)
            support.require_precondition(reader.stdout.readline() == "started\n", f"the {language} listing starts")
    support.stop_process(node["child"])
    if sdks_support.HAS_TRIGGER:
        shutil.rmtree(data_directory)
        shutil.move(backup_directory, data_directory)
        restart_node("--restore")
        append_events("regrown", "new", 10_000)
    else:
        restart_node()
    problems = {}
    for name, reader in readers.items():
        try:
            result = reader.communicate("\n", timeout=15)[0].strip()
        except subprocess.TimeoutExpired:
            result = "no end in 15 s"
            reader.kill()
        if result not in ALLOWED_RESULTS:
            problems[name] = result
sdks_support.finish_check(not problems, f"expected status 409 or one whole history, actual deviations {problems}")
