"""Indexes the record of a ledger run."""
import bisect
import collections
import math

from recording.record import ACTION, FIRED, NOTE, RECORDED, SETTLED, BaseChecker, compute_digest, parse_time

STATE_VERSIONS = {1: 1, 2: 1, 3: 2, 4: 2}


class RunningMaximum:
    """The highest value that any client had seen by a given time."""

    def __init__(self, observations):
        self.times, self.values = [], []
        for time, value in sorted(observations):
            if not self.values or value > self.values[-1]:
                self.times.append(time)
                self.values.append(value)

    def get_value(self, time):
        index = bisect.bisect_left(self.times, time)
        return self.values[index - 1] if index else 0

    def find_time(self, value):
        index = bisect.bisect_left(self.values, value)
        return self.times[index] if index < len(self.times) else math.inf


class History(BaseChecker):
    def __init__(self, requests, provider_entries, final):
        self.backup_time, self.restore_time = (
            next((entry["t0"] for entry in requests if entry["kind"] == kind), 0) for kind in ("backup", "restore")
        )
        retained_requests = []
        for entry in requests:
            if (
                "t1" in entry
                and "status" in entry
                and entry["t1"] > self.backup_time
                and entry["t0"] < self.restore_time
            ):
                if entry["kind"] not in ("append", "decision", "release", "setting"):
                    continue
                entry.update(status=0, offsets=None)  # The restore may have lost it.
            retained_requests.append(entry)
        super().__init__(retained_requests, provider_entries, final)
        self.records = {stream: item["records"] for stream, item in final["streams"].items()}
        self.digests = {stream: list(map(compute_digest, records)) for stream, records in self.records.items()}
        self.commit_seconds = {
            stream: sorted({int(parse_time(record["committed_at"])) for record in records})
            for stream, records in self.records.items()
        }
        self.obligations = {}
        self.stream_obligations, self.actions = collections.defaultdict(list), collections.defaultdict(list)

    def count_busy_seconds(self, stream, start, end):
        """Counts the seconds in which the stream committed something, and so had a working leader."""
        seconds = self.commit_seconds[stream]
        return bisect.bisect(seconds, end - 1.5) - bisect.bisect(seconds, start + 0.5)

    def get_work_data(self, record):
        event = record["event"]
        return (
            event["data"]
            if event["type"].startswith("work.")
            else event["data"]["data"]
            if event["type"] == FIRED
            else None
        )

    def list_calls(self, item):
        return [
            call
            for call in self.calls[item["idempotency_key"]]
            if not self.backup_time < call["time"] < self.restore_time + 0.5
        ]

    def list_effects(self, item):
        return [entry for entry in self.states[item["idempotency_key"]] if entry["state"] == "applied"]

    def index_streams(self):
        for stream, records in self.records.items():
            self.expect("offset_gap", [record["offset"] for record in records] == list(range(len(records))), stream)
            views = {item["obligation_id"]: item for item in self.final["streams"][stream]["obligations"]}
            for record in records:
                kind, data = record["event"]["type"], record["event"].get("data")
                position = {"offset": record["offset"], "time": parse_time(record["committed_at"]), "stream": stream}
                if kind == RECORDED:
                    item = self.obligations[data["obligation_id"]] = {
                        **data,
                        **position,
                        "settled": None,
                        "notes": [],
                        "view": views.get(data["obligation_id"]),
                    }
                    self.stream_obligations[stream].append(item)
                elif kind == SETTLED:
                    self.expect("second_outcome", not self.obligations[data["obligation_id"]]["settled"], data)
                    self.obligations[data["obligation_id"]]["settled"] = {**data, **position}
                elif kind == NOTE:
                    self.obligations[data["obligation_id"]]["notes"].append({**data, **position})
                elif kind == ACTION:
                    self.actions[data.get("comment")].append({**data, **position})
        observations = collections.defaultdict(list)
        for entry in self.list_answers("append"):
            observations[entry["stream"]].append((entry["t1"], max(entry["offsets"]) + 1))
        for entry in self.list_answers("read"):
            observations[entry["stream"]].append((entry["t1"], entry["end_offset"]))
        for entry in self.list_answers("status"):
            observations[entry["stream"]].append((entry["t1"], entry["reply"]["next_offset"]))
        for entry in self.requests["tail"]:
            observations[entry["stream"]] += [(record[3], record[0] + 1) for record in entry["records"]]
        for entry in (
            self.list_answers("obligation")
            + self.list_answers("decision")
            + self.list_answers("feed")
            + self.list_answers("listing")
        ):
            for item in entry.get("items", [entry.get("item")]):
                known = self.obligations.get(item["obligation_id"])
                if known:
                    last = known["settled"] if item["state"] == "settled" and known["settled"] else known
                    observations[known["stream"]].append((entry["t1"], last["offset"] + 1))
        for item in self.obligations.values():
            observations[item["stream"]] += [(call["time"], item["offset"] + 1) for call in self.list_calls(item)[:1]]
        self.lengths = {stream: RunningMaximum(observations[stream]) for stream in self.records}
