"""Appends 9 MB at once, beside a tail that is idle for 70 s."""
import asyncio
import os

from surety.client import NewEvent, SuretyClient


async def main() -> None:
    async with SuretyClient([os.environ["SURETY_NODES"]], token_file=os.environ["SURETY_TOKEN_FILE"]) as client:
        first = asyncio.ensure_future(anext(client.tail("python/idle", from_offset=0)))
        events = [NewEvent(id=str(index), type="t", data="x" * 30_000) for index in range(300)]
        await asyncio.gather(*(client.append(f"python/{index % 3}", event) for index, event in enumerate(events)))
        await asyncio.sleep(70)
        await client.append("python/idle", NewEvent(id="last", type="t", data=1))
        print("tail:", (await first).id)


asyncio.run(main())
