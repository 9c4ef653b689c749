"""The ledger workload's producers and readers."""
import asyncio
import collections
import datetime
import itertools
import secrets
import time
import urllib.parse

from recording.client import parse_json, quote
from recording.faults import FaultInjector
from recording.providers import PROVIDERS
from recording.record import RECORDED, compute_digest


class Clients(FaultInjector):
    def __init__(self, options, directory, links):
        super().__init__(options, directory, links)
        self.streams = [f"hot/{index}" for index in range(4)]
        self.streams += [f"project {index}/ü+%" for index in range(options.streams)]
        weights = [(index + 1) ** -0.2 for index in range(options.streams)]
        self.weights = list(itertools.accumulate([0.16 * sum(weights) / (index + 1) for index in range(4)] + weights))
        self.lengths, self.sent_events, self.obligation_ids = collections.Counter(), [], []
        self.event_count = 0

    def select_stream(self):
        return self.random.choices(self.streams, cum_weights=self.weights)[0]

    def create_data(self, stream, depth=0):
        chance, choice = self.random.random, self.random.choice
        self.event_count += 1
        data = {"serial": self.event_count, "effects": []}
        for _ in range(choice([0, 1, 1, 1, 2])):
            effect = {"provider": choice(list(PROVIDERS)), "target": choice(["a", "a", "b", "c", "d", "e"])}
            if effect["provider"] == "limited":
                effect["account"] = choice(["one", "one", "two", "three"])
            if chance() < 0.4:
                effect["ttl_ms"] = choice([30, 300, 1000, 3000, 10000])
            if chance() < 0.06:
                effect["delay_ms"] = choice([100, 500, 2000])
            if chance() < 0.2:
                effect["supersede"] = choice("kl")
            if chance() < 0.08:
                effect["reply"] = choice(["decline", "decline", "invalid", "pending", "pending", "pending_decline"])
            if chance() < 0.02 and effect["provider"] != "keyed":
                effect["wait"] = True
            data["effects"].append(effect)
        if chance() < 0.05:
            data["cancel"] = choice("kl")
        if chance() < 0.05:
            data["cancel_timer"] = choice("tuv")
        if chance() < 0.3:
            data.update(slot=choice("pqrs"), slot_bytes=choice([-1, 10, 10, 100, 9000]))
        if depth < 2 and chance() < 0.12:
            data["timer"] = {
                "name": choice("tuv"),
                "delay_ms": choice([0, 50, 500, 2000, 6000]),
                "data": self.create_data(stream, depth + 1),
            }
        if depth < 2 and chance() < 0.08:
            data["emit"] = self.create_data(stream, depth + 1)
        if depth == 0 and chance() < 0.03:
            data["sleep_ms"] = choice([5, 30] if stream.startswith("hot") else [50, 300, 1500])
        if depth == 0 and chance() < 0.004 and not stream.startswith("hot"):
            data["poison"] = choice([0, 300, 5000])
        if depth == 0 and chance() < 0.1:
            data["text"] = choice(["ü\u2028\U0001f600", 'a"b\\', "y" * 3000])
        if depth == 0 and chance() < self.options.large_share:
            data.update(text="z" * self.options.large_bytes, slot=choice("wxyz"), slot_bytes=self.options.large_bytes)
        return data

    def create_event(self, stream):
        data = self.create_data(stream)
        return {
            "id": f"event-{data['serial']}",
            "type": "extra" if self.random.random() < 0.05 else "work.requested",
            "data": data,
        }

    async def send_append(self, stream, events, query="", mode="json", node=None, expectation="store"):
        headers, body = {}, events
        if mode == "single":
            body = events[0]
        elif mode == "structured":
            headers, body = {"Content-Type": "application/cloudevents-batch+json"}, [
                {"specversion": "1.0", "source": f"/v1/streams/{quote(stream)}", **event} for event in events
            ]
        elif mode == "binary":
            headers, body = {
                "ce-specversion": "1.0",
                "ce-id": events[0]["id"],
                "ce-type": events[0]["type"],
                "ce-source": quote(f"/v1/streams/{quote(stream)}"),
            }, events[0]["data"]
        trace_id = secrets.token_hex(16)
        entry, reply = await self.send_request(
            "POST",
            f"/v1/streams/{quote(stream)}/events{query}",
            body,
            {**headers, "traceparent": f"00-{trace_id}-00f067aa0ba902b7-01"},
            node,
        )
        self.record_append(
            entry,
            stream,
            events,
            reply.get("offsets"),
            query=query,
            mode=mode,
            expectation=expectation,
            trace_id=trace_id,
        )
        return entry["status"]

    def record_append(self, entry, stream, events, offsets, **fields):
        self.write_entry(
            "append",
            **entry,
            stream=stream,
            offsets=offsets,
            **fields,
            events=[[event["id"], compute_digest(event["data"])] for event in events],
        )
        if offsets:
            self.lengths[stream] = max(self.lengths[stream], max(offsets) + 1)
            if fields.get("expectation") == "store":
                self.sent_events.append((stream, events))

    async def append_events(self):
        stream, kind = self.select_stream(), self.random.random()
        events = [
            self.create_event(stream)
            for _ in range(200 if self.random.random() < 0.002 else self.random.choice([1, 1, 1, 1, 2, 4]))
        ]
        mode = self.random.choice(["json", "structured"] + ["single", "binary"] * (len(events) == 1))
        query = ""
        if kind < 0.06:
            appends = [
                {"stream": name, "events": [self.create_event(name) for _ in range(self.random.choice([1, 2]))]}
                for name in {self.select_stream() for _ in range(self.random.randint(1, 6))}
            ]
            for append in appends:
                if self.random.random() < 0.2:
                    append["expected_offset"] = self.lengths[append["stream"]]
            entry, reply = await self.send_request("POST", "/v1/appends", appends)
            for append, result in zip(appends, reply.get("results") or [{}] * len(appends), strict=True):
                self.record_append(
                    {**entry, **{name: result[name] for name in ("status", "detail") if name in result}},
                    append["stream"],
                    append["events"],
                    result.get("offsets"),
                    mode="multi",
                    expectation="store",
                    query=f"?expected_offset={append['expected_offset']}" if "expected_offset" in append else "",
                )
            return
        if kind < 0.16 and self.sent_events:
            stream, repeated = self.random.choice(self.sent_events[-500:] if kind < 0.13 else self.sent_events)
            if self.random.random() < 0.3:
                await self.send_append(
                    stream, [self.create_event(stream), {**repeated[0], "data": {"other": 1}}], expectation="conflict"
                )
            else:
                await self.send_append(
                    stream,
                    repeated,
                    self.random.choice(["", "?expected_offset=0", "?import=true"]),
                    expectation="repeat",
                )
            return
        if kind < 0.17:
            await self.send_append(
                stream, events + [{"id": "bad", "type": "surety.bad", "data": 1}], expectation="invalid"
            )
            return
        if kind < 0.30:
            await self.read_status(stream)
            query = f"?expected_offset={self.lengths[stream] + self.random.choice([0, 0, 0, 0, 1, 3])}"
        elif kind < 0.32:
            query = "?import=true"
        elif kind < 0.38:
            self.start_task(self.send_append(stream, events, query, "json"))
        for _ in range(self.random.choice([1, 8, 8])):
            if await self.send_append(stream, events, query, mode) not in (0, 429, 503):
                break
            await asyncio.sleep(0.1)

    def observe_records(self, stream, records):
        for record in records:
            self.lengths[stream] = max(self.lengths[stream], record["offset"] + 1)
            if record["event"]["type"] == RECORDED:
                self.obligation_ids.append(record["event"]["data"]["obligation_id"])
        return [[record["offset"], compute_digest(record)] for record in records]

    async def read_status(self, stream):
        entry, reply = await self.send_request("GET", f"/v1/streams/{quote(stream)}")
        self.write_entry("status", **entry, stream=stream, reply=reply)
        self.lengths[stream] = max(self.lengths[stream], reply.get("next_offset", 0))

    @staticmethod
    def summarize_obligation(item):
        return {
            name: item.get(name)
            for name in (
                "obligation_id",
                "stream",
                "offset",
                "state",
                "outcome",
                "cause",
                "reason",
                "waiting_reason",
                "blocked_by",
                "in_doubt",
                "withdrawn",
                "attempt_count",
                "settled_at",
                "resubmitted_as",
            )
        }

    async def read_anything(self):
        stream, kind = self.select_stream(), self.random.random()
        if kind < 0.45:
            start = self.random.choice(
                [
                    -1,
                    -5,
                    -20,
                    max(0, self.lengths[stream] - 10),
                    self.random.randint(0, self.lengths[stream]),
                    self.lengths[stream] + 2,
                ]
            )
            limit = self.random.choice([1, 10, 40])
            entry, reply = await self.send_request(
                "GET", f"/v1/streams/{quote(stream)}/events?from={start}&limit={limit}"
            )
            self.write_entry(
                "read",
                **entry,
                stream=stream,
                start=start,
                limit=limit,
                records=self.observe_records(stream, reply.get("records", [])),
                next_offset=reply.get("next_offset"),
                end_offset=reply.get("end_offset"),
            )
        elif kind < 0.55:
            await self.read_status(stream)
        elif kind < 0.78:
            processor = self.random.choice(["ledger", "ledger", "observer"])
            entry, reply = await self.send_request("GET", f"/v1/streams/{quote(stream)}/processors/{processor}/state")
            self.write_entry("state", **entry, stream=stream, processor=processor, state=self.summarize_state(reply))
        elif kind < 0.93 and self.obligation_ids:
            obligation_id = self.random.choice(self.obligation_ids[-100:])
            entry, reply = await self.send_request("GET", f"/v1/obligations/{obligation_id}")
            self.write_entry("obligation", **entry, obligation_id=obligation_id, item=self.summarize_obligation(reply))
        elif kind < 0.996:
            state = self.random.choice(
                ["open", "open", "in_doubt"] + ["all", "settled"] * (not stream.startswith("hot"))
            )
            entry, items = await self.list_items(
                f"/v1/streams/{quote(stream)}/obligations?state={state}&", "obligations", self.random.choice([7, 100])
            )
            self.write_entry(
                "listing", **entry, stream=stream, state=state, items=list(map(self.summarize_obligation, items))
            )
        elif kind < 0.998:
            entry, items = await self.list_items(
                "/v1/obligations?state=open&", "obligations", self.random.choice([37, 300])
            )
            self.write_entry(
                "listing", **entry, stream=None, state="open", items=list(map(self.summarize_obligation, items))
            )
        else:
            entry, items = await self.list_items("/v1/streams?", "streams", self.random.choice([11, 100]))
            self.write_entry("stream_listing", **entry, items=items)

    @staticmethod
    def summarize_state(reply):
        return {
            name: value if name == "head" else [int(value.split(":")[0]), len(value.split(":")[1])]
            for name, value in (reply.get("state") or {}).items()
        }

    async def follow_tail(self, name, stream):
        last_offset = last_id = None
        while self.is_following:
            node, writer, start = self.random.choice(self.node_indexes), None, time.time()
            entry = {"name": name, "stream": stream, "node": node, "t0": start, "after": last_offset, "status": 0}
            records, end_time, buffer = [], start + self.random.choice([2, 10, 40]), b""
            try:
                async with asyncio.timeout(12):
                    reader, writer, entry["status"], _ = await self.open_request(
                        self.ports.api + node,
                        "GET",
                        f"/v1/streams/{quote(stream)}/events",
                        b"",
                        {
                            "Accept": "text/event-stream",
                            **({} if last_offset is None else {"Last-Event-ID": last_id}),
                        },
                    )
                while entry["status"] == 200 and time.time() < end_time and self.is_following:
                    async with asyncio.timeout(12):
                        chunk = await self.read_chunk(reader)
                    if not chunk:
                        entry["end"] = "closed"
                        break
                    *messages, buffer = (buffer + chunk).split(b"\n\n")
                    for message in messages:
                        fields = dict(line.split(b":", 1) for line in message.split(b"\n") if b":" in line)
                        if b"data" in fields:
                            last_id = fields[b"id"].decode().strip()
                            last_offset = int(last_id.partition("-")[0])
                            records.append(
                                [
                                    *self.observe_records(stream, [parse_json(fields[b"data"])])[0],
                                    last_offset,
                                    time.time(),
                                ]
                            )
            except (OSError, EOFError, TimeoutError) as error:
                entry["end"] = type(error).__name__
            if writer:
                writer.transport.abort()
            self.write_entry("tail", **entry, t1=time.time(), records=records)
            await asyncio.sleep(0.05)

    async def follow_feed(self, name, filters, limits):
        cursor = None
        while True:
            is_last_pass = not self.is_following
            query = urllib.parse.urlencode(
                {**filters, "limit": self.random.choice(limits), **({"cursor": cursor} if cursor else {})}
            )
            entry, reply = await self.send_request("GET", f"/v1/outcomes?{query}", timeout_s=self.random.choice([1, 8]))
            self.write_entry(
                "feed",
                **entry,
                name=name,
                filters=filters,
                caught_up=reply.get("caught_up"),
                items=[
                    self.summarize_obligation(item)
                    for item in reply.get("outcomes", [])
                    if item.get("entry") != "finding"
                ],
            )
            cursor = reply.get("cursor", cursor)
            if reply.get("caught_up") and is_last_pass:
                return
            await asyncio.sleep(0.2 if reply.get("caught_up") or entry["status"] != 200 else 0.01)

    async def query_feed(self, since):
        until = (
            datetime.datetime.fromisoformat(since) + datetime.timedelta(seconds=self.random.choice([0.001, 1, 8]))
        ).isoformat()
        filters = {
            "since": since,
            "until": until,
            "prefix": self.random.choice(["hot", "project", "project 1"]),
            **self.random.choice([{}, {}, {"reason": "deadline"}]),
        }
        page, items = {}, []
        while not page.get("caught_up"):
            page = await self.repeat_request(
                "GET",
                "/v1/outcomes?" + urllib.parse.urlencode({**filters, **({"cursor": page["cursor"]} if page else {})}),
            )
            items += [item["obligation_id"] for item in page["outcomes"] if item.get("entry") != "finding"]
        self.write_entry("feed_query", filters=filters, items=items)
