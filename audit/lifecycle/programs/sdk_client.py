"""Makes the calls of lifecycle/sdks.py with the Python client. Takes the nodes, the token's file and a CA's file."""
import asyncio
import sys
from datetime import timedelta

from surety import format_json, parse_json
from surety.client import NewEvent, SuretyClient, SuretyError


def print_reply(call, **fields):
    text = format_json({"number": call["number"], **fields})
    print(text.decode() if isinstance(text, bytes) else text, flush=True)


async def execute_call(client, call):
    stream, events = call["stream"], [NewEvent(**event) for event in call.get("events", [])]
    try:
        if "tail_from" in call:
            async for event in client.tail(stream, from_offset=call["tail_from"]):
                print_reply(call, record=[event.offset, event.id])
        elif "wait" in call:
            result = await client.append_and_wait(stream, events, until=call["wait"], timeout=timedelta(seconds=3))
            print_reply(call, status=200, offsets=result.offsets, wait_status=result.status)
        else:
            print_reply(call, status=200, offsets=await asyncio.gather(*(client.append(stream, it) for it in events)))
    except SuretyError as error:
        print_reply(call, status=error.status, detail=str(error))


async def main():
    nodes, token_file, ca_file = sys.argv[1:]
    async with SuretyClient(nodes.split(","), token_file=token_file, ca_file=ca_file or None) as client:
        async with asyncio.TaskGroup() as tasks:
            while line := await asyncio.to_thread(sys.stdin.readline):
                tasks.create_task(execute_call(client, parse_json(line)))


asyncio.run(main())
