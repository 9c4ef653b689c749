"""The lifecycle workload's producers and readers."""
import asyncio
import collections
import itertools
import secrets
import time
import urllib.parse

from lifecycle.sdks import SdkPrograms, format_json
from lifecycle.steps import UNPROVABLE_PROVIDERS, WORK_PROVIDERS
from recording.client import PROGRESS_TIMEOUT_S, quote
from recording.record import parse_time

RETRYABLE = (0, 429, 503)
KEPT_STREAMS = [f"kept-{index}/ü %" for index in range(12)]
TRIMMED_STREAMS = [f"trimmed-{index}" for index in range(12)]
POOL_STREAMS = [f"pool-{index}" for index in range(6)]
# Numbers that a double cannot hold, and text that needs escapes.
AMOUNTS = [
    0,
    7,
    -(2**53) - 1,
    10**30,
    "float:19.99",
    "float:1234567890123456.78",
    'ü\u2028\U0001f600"\\',
    [{"a": None}],
]


class Clients(SdkPrograms):
    def __init__(self, options, directory, links):
        super().__init__(options, directory, links)
        self.step_numbers = itertools.count()
        self.events = collections.defaultdict(list)
        self.acknowledgement_times, self.deferred_ids, self.open_tails = {}, {}, {}
        self.can_send_events = not options.upgrade_from

    def create_step(self, stream, step_id, depth=0):
        chance, choice = self.random.random, self.random.choice
        data = {"id": step_id, "amount": choice(AMOUNTS)}
        if chance() < 0.6:
            providers = [*WORK_PROVIDERS, *["repeatable"] * self.can_send_events]
            # An outcome_unknown stops trims and erasures, so only a few streams can get one.
            if not stream.startswith(("kept", "trimmed-1")):
                providers = [name for name in providers if name not in UNPROVABLE_PROVIDERS]
            reply = choice(["decline", "pending", "pending_decline"]) if chance() < 0.1 else ""
            data["work"] = {"provider": choice(providers), "target": choice("ab"), "reply": reply}
            if chance() < 0.3:
                data["work"]["ttl_ms"] = choice([100, 1000, 5000])
        if depth < 2 and chance() < 0.1:
            data["emit"] = self.create_step(stream, f"{step_id}/emitted", depth + 1)
        if depth < 2 and chance() < 0.1 and not stream.startswith("erased"):
            data["delay_ms"] = choice([0, 500, 3000, 8000])
            data["timer"] = self.create_step(stream, f"{step_id}/timer", depth + 1)
        return data

    def create_event(self, stream, target=None):
        event_id = f"event-{next(self.step_numbers)}"
        event = {"id": event_id, "type": "usage", "data": self.create_step(stream, event_id)}
        if target:
            event["data"].update(to=target, send=self.create_step(target, f"{event_id}/sent", 1))
        elif self.random.random() < 0.1 and not stream.startswith("erased"):
            event.update(type="deferred", data={"id": event_id, "after_ms": int(time.time() * 1000) + 1000})
        self.events[stream].append(event)
        self.write_entry("event", t0=time.time(), stream=stream, type=event["type"], data=event["data"])
        return event

    async def append_events(self, stream, events, client="http", wait=None, traceparent=None):
        """Repeats the append until it is answered. Without wait, an SDK's client gets one call for each event."""
        deadline = time.monotonic() + 2 * PROGRESS_TIMEOUT_S
        for attempt in itertools.count():
            if client == "http":
                path = f"/v1/streams/{quote(stream)}/events" + (f"?wait={wait}&timeout=3s" if wait else "")
                headers = {"traceparent": traceparent} if traceparent else {}
                entry, reply = await self.send_request("POST", path, format_json(events).encode(), headers)
            else:
                entry = {"t0": time.time()}
                call = {"stream": stream, "events": events, **({"wait": wait} if wait else {})}
                reply = await asyncio.wait_for(self.start_sdk_call(client, **call).get(), PROGRESS_TIMEOUT_S)
                entry.update(t1=reply["t1"], status=reply["status"], detail=reply.get("detail"))
            entry.update(offsets=reply.get("offsets"), wait_status=reply.get("wait_status"))
            ids = [event["id"] for event in events]
            fields = {"stream": stream, "ids": ids, "client": client, "attempt": attempt, "traceparent": traceparent}
            self.write_entry("append", **entry, **fields)
            if entry["status"] not in RETRYABLE or time.monotonic() > deadline:
                break
            await asyncio.sleep(0.3)
        for event, offset in zip(events, entry["offsets"] or []):
            self.acknowledgement_times[event["id"]] = entry["t1"]
            if event["type"] == "deferred":
                self.deferred_ids[stream, offset] = event["data"]
        return entry

    def select_stream(self):
        """A brief stream is new, so that its first trim coincides with rebuilds and reruns."""
        brief_streams = [f"brief-{int(time.time()) % 10000 - age}" for age in range(3)]
        return self.random.choice(self.random.choice([KEPT_STREAMS, TRIMMED_STREAMS, brief_streams]))

    async def produce_events(self):
        stream, chance, choice = self.select_stream(), self.random.random, self.random.choice
        acknowledged = [event for event in self.events[stream] if event["id"] in self.acknowledgement_times]
        if acknowledged and chance() < 0.1:
            events = [choice(acknowledged)]
        else:
            target = choice(POOL_STREAMS) if self.can_send_events and chance() < 0.3 else None
            events = [self.create_event(stream, target) for _ in range(choice([1, 1, 1, 1, 3]))]
        wait = choice([None, "processed", "settled"]) if self.can_send_events else None
        traceparent = f"00-{secrets.token_hex(16)}-{secrets.token_hex(8)}-01" if chance() < 0.5 else None
        client = choice(["http", *self.sdk_clients])
        entry = await self.append_events(stream, events, client, wait, traceparent if client == "http" else None)
        if entry["status"] == 200 and self.can_send_events:
            is_processed = entry["wait_status"] in ("processed", "settled")
            await self.read_state(stream, max(entry["offsets"]), entry["t0"], is_processed)

    async def read_state(self, stream, min_offset, append_time, is_processed):
        query = "" if is_processed else f"?min_offset={min_offset}&timeout=1s"
        entry, reply = await self.send_request("GET", f"/v1/streams/{quote(stream)}/processors/pool/state{query}")
        fields = {"head": (reply.get("state") or {}).get("head"), "next_offset": reply.get("next_offset")}
        self.write_entry("state", **entry, **fields, stream=stream, min_offset=min_offset, append_time=append_time)

    async def read_records(self):
        stream = self.select_stream()
        query = self.random.choice(["", "&from=0", "&from=-5"])
        entry, reply = await self.send_request("GET", f"/v1/streams/{quote(stream)}/events?limit=20{query}")
        records = [[item["offset"], item["event"]["id"], item["committed_at"]] for item in reply.get("records", [])]
        offsets = {name: reply.get(name) for name in ("first_offset", "end_offset")}
        self.write_entry("read", **entry, **offsets, stream=stream, query=query, records=records)

    async def repeat_appends(self, restore):
        """Repeats the appends from a minute before the archive's end, as the procedure after a disaster says."""
        since = min(parse_time(item["ends_at"]) for item in restore["groups"] if item["group"] != "metadata") - 60

        async def repeat_stream(stream):
            if events := [
                event for event in self.events[stream] if self.acknowledgement_times.get(event["id"], 0) > since
            ]:
                await self.append_events(stream, events)

        await asyncio.gather(*map(repeat_stream, list(self.events)))

    async def follow_tail(self, language, stream):
        """After a 409 for a restore, it reads the stream from its start again."""
        next_offset = 0
        while True:
            entry = {"t0": time.time(), "client": language, "stream": stream, "from": next_offset, "records": []}
            replies = self.start_sdk_call(language, stream=stream, tail_from=next_offset)
            self.open_tails[language] = entry
            while "record" in (reply := await replies.get()):
                entry["records"].append(reply["record"])
            self.write_entry("tail", **self.open_tails.pop(language), **reply)
            next_offset = 0
            await asyncio.sleep(1)

    async def follow_feed(self, prefix):
        """Each error ends a sequence of pages. The next one starts without a cursor."""
        query, sequence = {"prefix": prefix, "limit": 200}, 0
        while True:
            is_last_pass = not self.is_following
            entry, reply = await self.send_request("GET", f"/v1/outcomes?{urllib.parse.urlencode(query)}", timeout_s=8)
            names = ("stream", "offset", "idempotency_key", "outcome", "reason", "provider", "entry")
            items = [{name: item.get(name) for name in names} for item in reply.get("outcomes", [])]
            self.write_entry("feed", **entry, prefix=prefix, sequence=sequence, items=items)
            if entry["status"] == 200:
                query["cursor"] = reply["cursor"]
            elif entry["status"] not in RETRYABLE:
                query.pop("cursor", None)
                sequence += 1
            if reply.get("caught_up") and is_last_pass:
                return
            await asyncio.sleep(0.3 if reply.get("caught_up") or entry["status"] != 200 else 0.01)
